//! The text of a row that a [seal](super::seal) covers. Stored plans rest on its spelling, which is that of `{:?}`. The usual
//! values are spelt by hand, in a fifth of the time.

use crate::earth::{Position, STEPS_PER_DEGREE};
use std::io::Write;

#[derive(Default)]
pub struct Line(Vec<u8>);

impl Line {
    /// It is empty afterwards.
    pub fn digest(&mut self) -> [u8; 32] {
        let digest = blake3::hash(&self.0).into();
        self.0.clear();
        digest
    }

    #[inline]
    pub fn push(&mut self, text: &str) -> &mut Self {
        self.0.extend_from_slice(text.as_bytes());
        self
    }

    #[inline]
    pub fn list<T>(&mut self, items: [T; 3], spell: impl Fn(&mut Self, T)) {
        ["[", ", ", ", "].into_iter().zip(items).for_each(|(mark, item)| spell(self.push(mark), item));
        self.push("]");
    }

    pub fn flag(&mut self, flag: Option<bool>) {
        self.push(flag.map_or("None", |own| if own { "Some(true)" } else { "Some(false)" }));
    }

    pub fn text(&mut self, text: Option<&str>) {
        match text {
            Some(own) if own.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'_') => {
                _ = self.push("Some(\"").push(own).push("\")")
            }
            _ => _ = write!(self.0, "{text:?}"),
        }
    }

    /// As a float, which is how a GeoPackage holds it. One with few digits is its own shortest spelling.
    pub fn number(&mut self, text: Option<&str>) {
        let Some(text) = text else { return self.flag(None) };
        let (whole, fraction) = text.split_once('.').unwrap_or((text, ""));
        let is_usual = (1..=11).contains(&whole.len())
            && fraction.len() <= 4
            && (whole == "0" || !whole.starts_with('0'))
            && whole.bytes().chain(fraction.bytes()).all(|byte| byte.is_ascii_digit());
        if is_usual {
            let fraction = Some(fraction.trim_end_matches('0')).filter(|own| !own.is_empty()).unwrap_or("0");
            self.push("Some(").push(whole).push(".").push(fraction).push(")");
        } else {
            _ = write!(self.0, "{:?}", text.parse::<f64>().ok());
        }
    }

    pub fn place(&mut self, polyline: &[Position]) -> &mut Self {
        for &degrees in polyline.as_flattened() {
            let steps = (degrees * STEPS_PER_DEGREE).abs();
            let mut whole = (steps + 0.5) as u64;
            if steps < 1e12 && (steps - whole as f64).abs() < 0.4 {
                let (mut room, mut start) = ([b','; 16], 15);
                while whole > 0 || start > 6 {
                    start -= 1;
                    (room[start], whole) =
                        if start == 7 { (b'.', whole) } else { (b'0' + (whole % 10) as u8, whole / 10) };
                }
                self.0.extend(degrees.is_sign_negative().then_some(b'-'));
                self.0.extend_from_slice(&room[start..]);
            } else {
                _ = write!(self.0, "{degrees:.7},");
            }
        }
        self
    }
}

#[cfg(test)]
proptest::proptest! {
    #[test]
    fn it_spells_as_the_standard_library_does(
        text in "0|[0-9]{0,13}([.][0-9]{0,6})?|0[.]0{0,4}[1-9]|[a-c_\"'é -]{0,3}|1e-7",
        steps in -1_800_000_000..1_800_000_000i32,
        shift in 0..32,
        degrees in -200.0..200.0f64,
    ) {
        let (mut line, at) = (Line::default(), [f64::from(steps >> shift) / STEPS_PER_DEGREE, degrees]);
        line.number(Some(&text));
        line.place(&[at]).text(Some(&text));
        let expected = format!("{:?}{:.7},{:.7},{:?}", text.parse::<f64>().ok(), at[0], at[1], Some(&text));
        assert_eq!(String::from_utf8_lossy(&line.0), expected);
    }
}
