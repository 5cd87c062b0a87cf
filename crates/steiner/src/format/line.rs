//! The words of one line.

use super::Fault;
use super::decimal::{BadDecimal, Decimal, MAX_PLACES, digits_value};

/// An error quotes no more of a word than this.
const QUOTED_BYTES: usize = 32;

pub(super) struct Line<'a> {
    rest: &'a [u8],
}

impl<'a> Line<'a> {
    pub fn new(text: &'a [u8]) -> Self {
        Self { rest: text }
    }

    /// `None` at the end of the line, or where a `#` comment starts.
    pub fn word(&mut self) -> Option<&'a [u8]> {
        let text = self.rest.trim_ascii_start();
        let length = text.iter().position(|&byte| byte.is_ascii_whitespace() || byte == b'#');
        let (word, rest) = text.split_at(length.unwrap_or(text.len()));
        self.rest = rest;
        (!word.is_empty()).then_some(word)
    }

    /// The rest of the line, without its quotes or any control characters.
    pub fn text(&self) -> String {
        let text = String::from_utf8_lossy(self.rest.trim_ascii());
        text.trim_matches(['"', '\'']).chars().filter(|letter| !letter.is_control()).collect()
    }

    /// A number that overflows reads as `u64::MAX`, which is beyond every limit.
    pub fn integer(&mut self, expected: &'static str) -> Result<u64, Fault> {
        match self.word() {
            Some(word) if word.iter().all(u8::is_ascii_digit) => {
                Ok(digits_value(word.iter()).unwrap_or(u64::MAX))
            }
            other => Err(unexpected(expected, other)),
        }
    }

    pub fn cost(&mut self) -> Result<Decimal<'a>, Fault> {
        let word = self.word();
        Decimal::parse(word.unwrap_or_default()).map_err(|bad| match bad {
            BadDecimal::Malformed => unexpected("a cost", word),
            BadDecimal::Negative => Fault::NegativeCost,
            BadDecimal::TooLong => {
                Fault::TooLarge { what: "digits on one side of a cost's point", limit: MAX_PLACES.into() }
            }
        })
    }

    pub fn coordinate(&mut self) -> Result<f64, Fault> {
        let word = self.word();
        let number = word.and_then(|word| std::str::from_utf8(word).ok()?.parse::<f64>().ok());
        number.filter(|number| number.is_finite()).ok_or_else(|| unexpected("a coordinate", word))
    }

    pub fn end(&mut self) -> Result<(), Fault> {
        self.word().map_or(Ok(()), |word| Err(unexpected("the end of the line", Some(word))))
    }
}

pub(super) fn unexpected(expected: &'static str, word: Option<&[u8]>) -> Fault {
    let found = match word {
        Some(word) => format!("`{}`", word[..word.len().min(QUOTED_BYTES)].escape_ascii()),
        None => "the end of the line".to_owned(),
    };
    Fault::Unexpected { expected, found }
}
