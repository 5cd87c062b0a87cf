//! A number with a point for its decimal mark, or a comma.

use super::currency;

/// These only ever stand between thousands.
const SPACES: [char; 6] = [' ', '\u{a0}', '\u{2009}', '\u{202f}', '\'', '’'];

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum DecimalMark {
    Point,
    Comma,
}

impl std::str::FromStr for DecimalMark {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text {
            "point" | "." => Ok(Self::Point),
            "comma" | "," => Ok(Self::Comma),
            _ => Err("expected `point` or `comma`"),
        }
    }
}

impl DecimalMark {
    pub(crate) const BOTH: [Self; 2] = [Self::Point, Self::Comma];

    pub(crate) fn letter(self) -> char {
        ['.', ','][self as usize]
    }

    pub(crate) fn other(self) -> Self {
        Self::BOTH[1 - self as usize]
    }

    /// As a program would write it, if it is a number with this mark.
    pub(crate) fn read(self, text: &str) -> Option<String> {
        let text = currency::split(text).0;
        let (whole, fraction) = text.split_once(self.letter()).map_or((text, None), |(a, b)| (a, Some(b)));
        let is_between = |letter| letter == self.other().letter() || SPACES.contains(&letter);
        let mut groups = whole.trim_start_matches('-').split(is_between);
        let (first, rest): (_, Vec<_>) = (groups.next()?, groups.collect());
        let is_in_lakhs = self == Self::Point
            && first.len() <= 2
            && rest
                .split_last()
                .is_some_and(|(last, others)| last.len() == 3 && others.iter().all(|group| group.len() == 2));
        let is_grouped = (1..=3).contains(&first.len())
            && !first.starts_with('0')
            && (rest.iter().all(|group| group.len() == 3) || is_in_lakhs);
        let plain =
            whole.replace(is_between, "") + &fraction.map_or(String::new(), |digits| format!(".{digits}"));
        ((rest.is_empty() || is_grouped) && plain.parse().is_ok_and(f64::is_finite)).then_some(plain)
    }
}
