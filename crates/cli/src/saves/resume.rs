//! What `--resume` takes from a file's saved runs: all of the furthest that holds here, and the trees of the rest.

use super::directory::{Directory, Usable};
use super::folder::{Folder, Header, Locked};
use crate::logging::say;
use anyhow::{Context, Result, ensure};
use local::Checkpoint;
use protocol::Found;
use search::Instance;
use std::sync::Arc;

#[derive(Default)]
pub struct Resumed {
    /// The run that is continued.
    pub run: Option<(Locked, Header, Checkpoint)>,
    pub others: Vec<Found>,
}

impl Resumed {
    /// A run that `is_checked` takes no bound on a solver's word.
    pub fn furthest(directory: &Directory, instance: &Arc<dyn Instance>, is_checked: bool) -> Result<Self> {
        let (mut resumed, mut faults) = (Self::default(), Vec::new());
        for Usable { folder, header, found, .. } in directory.usable().into_iter().rev() {
            if resumed.run.is_none() {
                match check(directory, &folder, &header, instance) {
                    Ok(()) => {
                        resumed.take_up(directory, folder, is_checked)?;
                        continue;
                    }
                    Err(fault) => faults.push((folder, fault)),
                }
            }
            match directory.is_own(&header) {
                true => resumed.others.push(found),
                false => resumed.others.extend(found.trees_for(&**instance)),
            }
        }
        if resumed.run.is_none() {
            for (folder, fault) in faults.into_iter().chain(directory.unusable()) {
                say(format!("cannot continue {}: {fault:#}", folder.0.display()));
            }
            say(match resumed.others.is_empty() {
                true => "starting afresh, with no saved run to continue",
                false => "starting afresh, from the best saved tree",
            });
        }
        Ok(resumed)
    }

    fn take_up(&mut self, directory: &Directory, folder: Folder, is_checked: bool) -> Result<()> {
        let place = folder.0.display().to_string();
        let own = folder.lock().with_context(|| format!("cannot continue {place}"))?;
        // Again, since its process may have saved once more before it let go.
        let (header, checkpoint, _) = directory.read(&own.folder).context(place)?;
        say(format!("continuing the saved run, which searched {}", extent(&header)));
        self.others.extend((!is_checked).then(|| Found::bound(checkpoint.unchecked_bound)));
        self.run = Some((own, header, checkpoint));
        Ok(())
    }
}

/// An error says why that run's bound and progress do not hold for this one.
fn check(
    directory: &Directory,
    folder: &Folder,
    header: &Header,
    instance: &Arc<dyn Instance>,
) -> Result<()> {
    ensure!(
        directory.has_same_settings(header),
        "it had other settings, such as --no-verify or --certificate"
    );
    if !directory.is_own(header) {
        let (_, checkpoint, _) = directory.read(folder)?;
        checkpoint.check(instance).context("another build of gridwise saved it")?;
    }
    Ok(())
}

/// For a run that was not asked to continue any.
pub fn mention_furthest(directory: &Directory) {
    if let Some(run) = directory.usable().iter().rfind(|run| directory.has_same_settings(&run.header)) {
        let extent = extent(&run.header);
        say(format!("starting afresh. An earlier run searched {extent}: --resume would continue it"));
    }
}

fn extent(header: &Header) -> String {
    format!("{} nodes in {:.0} s", header.nodes, header.elapsed.as_secs_f64())
}
