//! Signs that a file was not read whole. Whatever shows a result of such a file says so (rule 12).

pub(super) const NO_EOF: &str =
    "The file has no EOF line. If it was cut short, this is not its whole problem.";
const AFTER_EOF: &str = "The sections after EOF";
const SIGNS: [(&str, &str); 2] =
    [(NO_EOF, "its file may be cut short"), (AFTER_EOF, "its file goes on after EOF")];

pub(super) fn after_eof(line: usize) -> String {
    format!("{AFTER_EOF}, in line {line}, were not read.")
}

/// If a note is such a sign, the same in a few words.
pub fn doubt_in(note: &str) -> Option<&'static str> {
    SIGNS.into_iter().find(|own| note.starts_with(own.0)).map(|own| own.1)
}

/// The same of a whole answer or plan, which has its notes as plain text.
pub fn doubt_within(bytes: &[u8]) -> Option<&'static str> {
    SIGNS.into_iter().find(|own| memchr::memmem::find(bytes, own.0.as_bytes()).is_some()).map(|own| own.1)
}
