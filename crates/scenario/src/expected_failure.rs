//! The mark of a scenario that shows a bug which is still open.

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ExpectedFailure {
    /// The bug's page in the journal, from the repository's root.
    pub page: String,
    /// A complaint is this bug's if it has one of these in it. Any other fails the run as ever.
    shows_as: Vec<String>,
    /// The bug rests on a race, so a run without it proves nothing.
    #[serde(default)]
    pub sometimes: bool,
}

impl ExpectedFailure {
    pub fn explains(&self, complaint: &str) -> bool {
        self.shows_as.iter().any(|words| complaint.contains(words))
    }

    pub(crate) fn check(&self) -> Result<()> {
        let is_specific =
            !self.shows_as.is_empty() && self.shows_as.iter().all(|words| !words.trim().is_empty());
        ensure!(is_specific, "`shows_as` needs some words of each complaint that is expected");
        Ok(())
    }
}
