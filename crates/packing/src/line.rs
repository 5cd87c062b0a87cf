//! The kinds of line. One that is not spelt exactly as it would be written again is just text.

use crate::error::{Error, Result};
use crate::number::{Decimal, take_whole, write_whole};

/// More than a line of numbers takes while it is written, whatever they are.
pub const SLACK: usize = 128;
/// In a tag, beside the kind.
const RETURN: u8 = 8;

#[derive(Clone, Copy)]
pub enum Kind {
    Other,
    Comment,
    Edge,
    Place,
    Terminal,
    Group,
    Prize,
}

const KINDS: [Kind; 7] =
    [Kind::Other, Kind::Comment, Kind::Edge, Kind::Place, Kind::Terminal, Kind::Group, Kind::Prize];

pub enum Line<'a> {
    Edge([i64; 2], Decimal),
    Place(i64, [Decimal; 2]),
    Site(i64),
    Prize(i64, Decimal),
    /// These two have their line feed, unless they end the file without one.
    Comment(&'a [u8]),
    Other(&'a [u8]),
}

/// Takes the first line from the text. Its tag is what the layout keeps of it.
#[inline(always)]
pub fn take<'a>(text: &mut &'a [u8]) -> (Line<'a>, u8) {
    if let Some((line, tag, rest)) = numbers(text) {
        *text = rest;
        return (line, tag);
    }
    match take_text(text) {
        line @ [b'#', ..] => (Line::Comment(line), Kind::Comment as u8),
        line => (Line::Other(line), Kind::Other as u8),
    }
}

fn take_text<'a>(text: &mut &'a [u8]) -> &'a [u8] {
    let line;
    (line, *text) = text.split_at(memchr::memchr(b'\n', text).map_or(text.len(), |end| end + 1));
    line
}

#[inline(always)]
fn numbers(mut text: &[u8]) -> Option<(Line<'static>, u8, &[u8])> {
    #[inline(always)]
    fn vertex(text: &mut &[u8]) -> Option<i64> {
        *text = text.strip_prefix(b" ")?;
        take_whole(text)
    }
    #[inline(always)]
    fn decimal(text: &mut &[u8]) -> Option<Decimal> {
        *text = text.strip_prefix(b" ")?;
        Decimal::take(text).filter(Decimal::is_short)
    }
    let kind = match text {
        [b'E', ..] => Kind::Edge,
        [b'D', b'D', ..] => Kind::Place,
        [b'T', b'P', ..] => Kind::Prize,
        [b'T', ..] => Kind::Terminal,
        [b'G', ..] => Kind::Group,
        _ => return None,
    };
    text = &text[kind.keyword().len()..];
    let first = vertex(&mut text)?;
    let line = match kind {
        Kind::Edge => Line::Edge([first, vertex(&mut text)?], decimal(&mut text)?),
        Kind::Place => Line::Place(first, [decimal(&mut text)?, decimal(&mut text)?]),
        Kind::Prize => Line::Prize(first, decimal(&mut text)?),
        _ => Line::Site(first),
    };
    match text {
        [b'\n', rest @ ..] => Some((line, kind as u8, rest)),
        [b'\r', b'\n', rest @ ..] => Some((line, kind as u8 | RETURN, rest)),
        _ => None,
    }
}

/// The kind, and whether the line has a carriage return.
#[inline(always)]
pub fn untag(tag: u8) -> Result<(Kind, bool)> {
    Ok((*KINDS.get(usize::from(tag & !RETURN)).ok_or(Error::Damaged)?, tag & RETURN != 0))
}

impl Kind {
    #[inline(always)]
    fn keyword(self) -> &'static [u8] {
        match self {
            Self::Other | Self::Comment => b"",
            Self::Edge => b"E",
            Self::Place => b"DD",
            Self::Terminal => b"T",
            Self::Group => b"G",
            Self::Prize => b"TP",
        }
    }
}

impl Line<'_> {
    #[inline(always)]
    pub fn write(self, kind: Kind, has_return: bool, text: &mut Vec<u8>) {
        let first = match self {
            Self::Comment(line) | Self::Other(line) => return text.extend_from_slice(line),
            Self::Edge([first, _], _) | Self::Place(first, _) | Self::Site(first) | Self::Prize(first, _) => {
                first
            }
        };
        kind.keyword().iter().for_each(|&letter| text.push(letter));
        text.push(b' ');
        write_whole(first, text);
        let (second, last) = match self {
            Self::Edge([_, to], cost) => (Some(Decimal { digits: to, places: 0 }), Some(cost)),
            Self::Place(_, [x, y]) => (Some(x), Some(y)),
            Self::Prize(_, prize) => (None, Some(prize)),
            _ => (None, None),
        };
        if let Some(number) = second {
            text.push(b' ');
            number.write(text);
        }
        if let Some(number) = last {
            text.push(b' ');
            number.write(text);
        }
        if has_return {
            text.push(b'\r');
        }
        text.push(b'\n');
    }
}
