//! How a file of text is written, whatever its format.

use encoding_rs::{Encoding, UTF_8, UTF_16BE, UTF_16LE};

const CTRL_Z: u8 = 0x1a;

/// Its length without a last Ctrl-Z. DOS ended a text so, `copy` still does, and an editor may then end that line.
pub fn length_of_text(bytes: &[u8]) -> usize {
    let tail =
        bytes.iter().enumerate().rev().take_while(|(_, byte)| **byte == CTRL_Z || byte.is_ascii_whitespace());
    tail.filter(|(_, byte)| **byte == CTRL_Z).last().map_or(bytes.len(), |(place, _)| place)
}

/// By its mark, or else by its first letter, which is nearly always one of ASCII.
pub fn utf_16(bytes: &[u8]) -> Option<&'static Encoding> {
    match (Encoding::for_bom(bytes), bytes) {
        (Some((marked, _)), _) => Some(marked).filter(|&own| own != UTF_8),
        (_, [_, 0, ..]) => Some(UTF_16LE),
        (_, [0, _, ..]) => Some(UTF_16BE),
        _ => None,
    }
}

/// JSON in UTF-8 with no mark, however a shell or an editor on Windows saved it. Any other file stays as it is.
pub fn plain_json(bytes: Vec<u8>) -> Vec<u8> {
    let text = Encoding::for_bom(&bytes)
        .and_then(|(own, mark)| own.decode_without_bom_handling_and_without_replacement(&bytes[mark..]));
    text.filter(|text| text.trim_start().starts_with('{'))
        .map(|text| text.into_owned().into())
        .unwrap_or(bytes)
}
