//! Between `--rekey` and the restart, the fleet obeys only the old keys. What they revoke then must outlast it.
//!
//! No peer may believe them afterwards, since they may be stolen. So the new keys sign it too, and the old keys have the
//! fleet [store that line](super::Statement::ForNewKeys) unread.

use super::Authority;
use super::statement::Statement;
use anyhow::{Context, Result};
use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

/// Begins the name of the old keys' folder, which is within that of the new.
pub(super) const OLD_KEYS: &str = "before-rekey-";

fn is_old(directory: &Path) -> bool {
    directory.file_name().is_some_and(|name| name.to_string_lossy().starts_with(OLD_KEYS))
}

pub struct NewKeys(PathBuf);

impl NewKeys {
    /// All that have replaced the keys in this directory. The files of any may have been handed out.
    pub fn after(directory: &Path) -> Result<Vec<Self>> {
        let old = directory.canonicalize().with_context(|| directory.display().to_string())?;
        let Some(newest) = old.parent().filter(|_| is_old(&old)) else { return Ok(Vec::new()) };
        let later = Self::replaced_by(newest).into_iter().filter(|one| *one > old).chain([newest.into()]);
        let (id, mut all) = (Authority::read(&old)?.id, Vec::new());
        for new in later.filter(|one| one.join(Authority::FILE).exists()) {
            all.extend((Authority::read(&new)?.id == id).then_some(Self(new)));
        }
        Ok(all)
    }

    /// Where the keys are that came before those in this directory, the oldest first.
    pub fn replaced_by(directory: &Path) -> BTreeSet<PathBuf> {
        let entries = directory.read_dir().into_iter().flatten().flatten();
        entries.map(|entry| entry.path()).filter(|path| is_old(path)).collect()
    }

    /// What the fleet must store beside these `lines`, which the `old` keys have signed.
    pub fn countersign(&self, old: &Authority, lines: &[String]) -> Result<Vec<String>> {
        let (old, new) = (old.signer()?, Authority::read(&self.0)?.signer()?);
        let statements = lines.iter().filter_map(|line| old.verifier().statement(line));
        Ok(statements.map(|it| old.statement(&Statement::ForNewKeys(new.statement(&it)))).collect())
    }

    /// Before the old keys send this line. It may be these that are replaced next.
    pub fn add_unsettled(&self, line: &str) -> Result<()> {
        Authority::change(&self.0, |new| {
            new.unsettled.add(line);
            new.unsettled = new.unsettled.renewed(&new.signer()?);
            Ok(())
        })
    }

    pub fn settle(&self, retirement: &Statement) -> Result<()> {
        Authority::change(&self.0, |new| {
            new.unsettled.settle(retirement);
            Ok(())
        })
    }

    /// Takes in what the old keys have just signed, for its lists and the files that it issues.
    pub fn record(&self, lines: &[String]) -> Result<()> {
        let mut statements = lines.iter().filter_map(|line| Statement::unchecked(line));
        Authority::change(&self.0, |new| statements.try_for_each(|it| new.record(&it).map(drop)))
    }
}
