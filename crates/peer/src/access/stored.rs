//! The revocations on a peer's disk: what it has [missed](super::lateness), and then one signed statement a line.

use super::lateness::Lateness;
use std::io;

/// Of Ed25519, in base 64.
const SIGNATURE_LETTERS: usize = 86;

pub type Save = Box<dyn Fn(&str) -> io::Result<()> + Send + Sync>;

pub struct Stored {
    pub text: String,
    /// Whether that is what this peer saved last.
    pub is_whole: bool,
    /// Blocks until the text is synced.
    pub save: Save,
}

impl Default for Stored {
    fn default() -> Self {
        Self { text: String::new(), is_whole: true, save: Box::new(|_| Ok(())) }
    }
}

/// What a line says, whichever key has signed it.
pub(super) fn unsigned(line: &str) -> Option<&str> {
    let (statement, signature) = line.rsplit_once('.')?;
    (signature.len() == SIGNATURE_LETTERS && !statement.contains(' ')).then_some(statement)
}

/// For a copy, or a file from before 0.5, which has nothing to be held against. Its signatures may be those of earlier keys.
pub fn looks_whole(text: &[u8]) -> bool {
    let is_whole = |line: &str| unsigned(line).is_some() || Lateness::read(line) != Lateness::default();
    str::from_utf8(text)
        .is_ok_and(|text| text.ends_with('\n') && !text.contains('\0') && text.lines().all(is_whole))
}
