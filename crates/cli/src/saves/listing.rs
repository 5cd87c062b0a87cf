//! Saved runs as their user sees them. Nothing but a proof or the user deletes one (rule 11).

use super::folder::Folder;
use anyhow::{Context, Result};
use std::fs;
use std::path::PathBuf;

#[derive(Clone, clap::Args)]
pub struct Place {
    /// Where unfinished runs are saved [default: ~/.local/state/gridwise/solves]
    #[arg(long, value_name = "DIR", env = "GRIDWISE_SAVE_DIR")]
    save_dir: Option<PathBuf>,
}

#[derive(serde::Serialize)]
pub struct SavedRun {
    pub run: String,
    pub file: Option<String>,
    /// These two are unknown if the save is damaged.
    pub nodes: Option<u64>,
    pub seconds: Option<f64>,
    /// With the part of a certificate that it holds.
    pub bytes: u64,
    /// Since it was last saved to.
    pub days_old: u64,
    #[serde(skip)]
    folder: Folder,
}

impl Place {
    pub(super) fn path(&self) -> Option<PathBuf> {
        let default = || Some(crate::home::user_directory("XDG_STATE_HOME", ".local/state")?.join("solves"));
        self.save_dir.clone().or_else(default)
    }

    /// Oldest first. A chosen directory may hold other things too.
    pub fn runs(&self) -> Vec<SavedRun> {
        let is_run = |folder: &Folder| {
            folder.name().split('-').map(str::len).eq([12, 12, 8]) && folder.0.join("lock").exists()
        };
        let mut folders: Vec<_> =
            self.path().iter().flat_map(|path| Folder::all_in(path)).filter(is_run).collect();
        folders.sort_by_cached_key(|folder| std::cmp::Reverse(folder.age()));
        folders.into_iter().map(SavedRun::of).collect()
    }
}

impl SavedRun {
    fn of(folder: Folder) -> Self {
        let header = folder.read().ok().map(|(header, _)| header);
        let files = [folder.0.join("state")].into_iter().chain(folder.fragments());
        Self {
            run: folder.name().to_owned(),
            file: folder.source(),
            nodes: header.map(|header| header.nodes),
            seconds: header.map(|header| header.elapsed.as_secs_f64()),
            bytes: files.filter_map(|file| fs::metadata(file).ok()).map(|file| file.len()).sum(),
            days_old: folder.age().as_secs() / (24 * 3600),
            folder,
        }
    }

    pub fn delete(self) -> Result<()> {
        self.folder.lock().with_context(|| format!("cannot drop {}", self.run))?.remove();
        Ok(())
    }
}
