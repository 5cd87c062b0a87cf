//! What makes a whole file unusable.

/// An error quotes no more of a cell than this.
const QUOTED_LETTERS: usize = 40;

/// Names the file, and the row and the column or the feature and the property.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct ImportError(pub(crate) String);

impl ImportError {
    pub(crate) fn in_file(name: &str, fault: impl std::fmt::Display) -> Self {
        Self(format!("{name}: {fault}"))
    }
}

pub fn quote(text: &str) -> String {
    let letters = text.chars().map(|letter| if letter.is_control() { ' ' } else { letter });
    format!("`{}`", letters.take(QUOTED_LETTERS).collect::<String>())
}
