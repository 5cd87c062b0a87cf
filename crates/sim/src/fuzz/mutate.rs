//! Turns a good input into a nearly good one.

use crate::dice::Dice;

/// Lengths and numbers at the edges of their types, as the wire writes them.
pub(super) const VARINTS: &[&[u8]] = &[
    &[0],
    &[1],
    &[0x7f],
    &[0xff, 0x01],
    &[0xff, 0xff, 0x03],
    &[0xff, 0xff, 0xff, 0xff, 0x07],
    &[0xff, 0xff, 0xff, 0xff, 0x0f],
    &[0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0x7f],
    &[0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0x01],
];

/// Makes one to four changes. They may draw on `other`, a second good input, and on `words`.
pub(super) fn mutate(input: &[u8], other: &[u8], words: &[&[u8]], dice: &mut Dice) -> Vec<u8> {
    let mut bytes = input.to_vec();
    for _ in 0..dice.pick(&[1, 1, 1, 2, 2, 4]) {
        let at = dice.within(0..=bytes.len());
        let (one, some) = (at..bytes.len().min(at + 1), at..bytes.len().min(at + dice.within(1..=24)));
        match dice.below(12) {
            0 | 1 => bytes[one].iter_mut().for_each(|byte| *byte ^= 1 << dice.below(8)),
            2 => bytes[one].iter_mut().for_each(|byte| *byte = byte.wrapping_add(dice.pick(&[1, u8::MAX]))),
            3 => bytes[one].fill(dice.number() as u8),
            4 | 5 => drop(bytes.splice(one, dice.pick(words).iter().copied())),
            6 | 7 => drop(bytes.splice(token_at(&bytes, at), dice.pick(words).iter().copied())),
            8 => drop(bytes.drain(some)),
            9 => drop(bytes.splice(at..at, bytes[some].repeat(dice.pick(&[1, 1, 2, 3000])))),
            10 => bytes.truncate(at),
            _ => {
                let from = if dice.percent(50) { at.min(other.len()) } else { dice.within(0..=other.len()) };
                bytes.splice(at.., other[from..].iter().copied());
            }
        }
    }
    bytes
}

/// The word of text, or else the varint, that starts at or spans this place.
fn token_at(bytes: &[u8], at: usize) -> std::ops::Range<usize> {
    let is_part = |byte: &&u8| byte.is_ascii_alphanumeric() || **byte == b'.';
    if bytes.get(at).is_some_and(|byte| is_part(&byte)) {
        at - bytes[..at].iter().rev().take_while(is_part).count()
            ..at + bytes[at..].iter().take_while(is_part).count()
    } else {
        at..bytes.len().min(at + 1 + bytes[at..].iter().take_while(|&&byte| byte >= 0x80).count())
    }
}
