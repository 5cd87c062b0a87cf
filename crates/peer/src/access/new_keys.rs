//! Between `--rekey` and the restart, the fleet obeys only the old keys. What they revoke then must outlast it.
//!
//! No peer may believe them afterwards, since they may be stolen. So the new keys sign it too, and the old keys have the
//! fleet [store that line](super::Statement::ForNewKeys) unread.

use super::Authority;
use super::statement::Statement;
use anyhow::{Context, Result};
use std::path::{Path, PathBuf};

/// Begins the name of the old keys' folder, which is within that of the new.
pub(super) const OLD_KEYS: &str = "before-rekey-";

pub struct NewKeys(PathBuf);

impl NewKeys {
    /// Those that have replaced the keys in this directory.
    pub fn after(directory: &Path) -> Result<Option<Self>> {
        let old = directory.canonicalize().with_context(|| directory.display().to_string())?;
        let is_old = old.file_name().is_some_and(|name| name.to_string_lossy().starts_with(OLD_KEYS));
        match old.parent().filter(|new| is_old && new.join(Authority::FILE).exists()) {
            Some(new) if Authority::read(new)?.id == Authority::read(&old)?.id => Ok(Some(Self(new.into()))),
            _ => Ok(None),
        }
    }

    /// What the fleet must store beside these `lines`, which the `old` keys have signed.
    pub fn countersign(&self, old: &Authority, lines: &[String]) -> Result<Vec<String>> {
        let (old, new) = (old.signer()?, Authority::read(&self.0)?.signer()?);
        let statements = lines.iter().filter_map(|line| old.verifier().statement(line));
        Ok(statements.map(|it| old.statement(&Statement::ForNewKeys(new.statement(&it)))).collect())
    }

    /// Takes in what the old keys have just signed, for its lists and the files that it issues.
    pub fn record(&self, lines: &[String]) -> Result<()> {
        let mut statements = lines.iter().filter_map(|line| Statement::unchecked(line));
        Authority::change(&self.0, |new| statements.try_for_each(|it| new.record(&it).map(drop)))
    }
}
