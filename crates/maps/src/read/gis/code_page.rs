//! The encoding of a Shapefile's text. Its `.cpg` may name that, or a byte of its `.dbf`, or nothing.

use crate::error::quote;
use encoding_rs::{Encoding, UTF_8, WINDOWS_1252};
use yore::code_pages as dos;

/// Each language byte that stands for the code page. `0x57` says only "that of the writer's Windows".
const LANGUAGES: [(u16, &[u8]); 23] = [
    (437, &[0x01, 0x09, 0x0B, 0x0D, 0x0F, 0x11, 0x15, 0x18, 0x19, 0x1B]),
    (737, &[0x6A, 0x86]),
    (850, &[0x02, 0x0A, 0x0E, 0x10, 0x12, 0x14, 0x16, 0x1A, 0x1D, 0x25, 0x37]),
    (852, &[0x1F, 0x22, 0x23, 0x40, 0x64, 0x87]),
    (857, &[0x6B, 0x88]),
    (860, &[0x24]),
    (861, &[0x67]),
    (863, &[0x1C, 0x6C]),
    (865, &[0x08, 0x17, 0x66]),
    (866, &[0x26, 0x65]),
    (874, &[0x50, 0x7C]),
    (932, &[0x13, 0x7B]),
    (936, &[0x4D, 0x7A]),
    (949, &[0x4E, 0x79]),
    (950, &[0x4F, 0x78]),
    (1250, &[0xC8]),
    (1251, &[0xC9]),
    (1252, &[0x03, 0x58, 0x59]),
    (1253, &[0xCB]),
    (1254, &[0xCA]),
    (1255, &[0x7D]),
    (1256, &[0x7E]),
    (1257, &[0xCC]),
];

#[derive(Clone, Copy)]
pub enum CodePage {
    Common(&'static Encoding),
    Dos(&'static dyn yore::CodePage),
}

impl CodePage {
    /// With whether it is a guess. Text that is valid UTF-8 is hardly ever anything else, and tools leave the byte as it was.
    pub fn of(cpg: Option<&str>, language: u8, is_utf_8: bool) -> Result<(Self, bool), String> {
        let cpg =
            cpg.map(|text| text.trim_matches(['\u{feff}', '\0']).trim()).filter(|text| !text.is_empty());
        let by_byte =
            LANGUAGES.iter().find(|page| page.1.contains(&language)).and_then(|page| Self::numbered(page.0));
        match cpg.and_then(Self::named).or(is_utf_8.then_some(Self::Common(UTF_8))).or(by_byte) {
            Some(page) => Ok((page, false)),
            None => match cpg.filter(|name| !["system", "ansi"].contains(&&*name.to_lowercase())) {
                Some(name) => Err(format!("its .cpg names {}, which is no known code page", quote(name))),
                None => Ok((Self::Common(WINDOWS_1252), true)),
            },
        }
    }

    /// As the web has it, or as ESRI does: `ANSI 1250`, `OEM 850`, `88592`.
    fn named(name: &str) -> Option<Self> {
        let digits: String = name.matches(|letter: char| letter.is_ascii_digit()).collect();
        let label = digits.strip_prefix("8859").map_or(name.into(), |part| format!("iso-8859-{part}"));
        let label = if label.eq_ignore_ascii_case("big-5") { "big5" } else { &label };
        let common =
            Encoding::for_label_no_replacement(label.as_bytes()).filter(|page| page.is_ascii_compatible());
        common.map(Self::Common).or_else(|| Self::numbered(digits.parse().ok()?))
    }

    fn numbered(number: u16) -> Option<Self> {
        Some(Self::Dos(match number {
            437 => &dos::CP437,
            737 => &dos::CP737,
            850 => &dos::CP850,
            852 => &dos::CP852,
            857 => &dos::CP857,
            860 => &dos::CP860,
            861 => &dos::CP861,
            863 => &dos::CP863,
            865 => &dos::CP865,
            _ => {
                return codepage::to_encoding(number)
                    .filter(|page| page.is_ascii_compatible())
                    .map(Self::Common);
            }
        }))
    }

    /// What is not in this code page becomes U+FFFD.
    pub fn decode(self, bytes: &[u8]) -> String {
        match self {
            Self::Common(page) => page.decode_without_bom_handling(bytes).0.into(),
            Self::Dos(page) => page.decode_lossy(bytes).into(),
        }
    }
}
