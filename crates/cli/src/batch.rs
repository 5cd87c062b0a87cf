//! The files of one `submit`. All are checked before any is sent, so packing only takes the cores that checking leaves.
//!
//! The largest go first in both. Then no core ends long after the others, and the longest jobs tend to begin first.

use crate::input::Input;
use crate::layers::Opened;
use crate::solving::text_with_start;
use anyhow::{Context, Result};
use api::Upload;
use peer::loader::Loaded;
use std::cmp::Reverse;
use std::path::PathBuf;
use std::sync::{Arc, LazyLock, Mutex};
use steiner::{Assurance, Settings};
use tokio::sync::oneshot;

/// Of the files that wait to be packed. Those beyond it are packed as they are checked.
const TEXT_HELD: u64 = 512 << 20;

/// A lone file of this size is left to the peer's check, which is the same. Two in a row would cost seconds.
const LARGE_FILE_BYTES: usize = 16 << 20;

/// A file that has passed its check.
pub struct Submission {
    pub name: String,
    /// Of its text.
    pub bytes: usize,
    pub packed: oneshot::Receiver<Result<Upload, api::Error>>,
}

type Step = Box<dyn FnOnce() + Send>;

/// Each file or its fault, in their order. Packing goes on after this has returned.
pub fn check(
    paths: &[PathBuf],
    settings: Settings,
    start: Option<Opened>,
) -> Result<Vec<Result<Submission, String>>> {
    // To verify, an instance keeps a copy of its text. No file is refused for that.
    let is_verified = settings.assurance == Assurance::Verify;
    let settings = if is_verified { settings.with_assurance(Assurance::Plain) } else { settings };
    let (start, mut steps, mut outcomes) = (start.map(Arc::new), Vec::new(), Vec::new());
    let is_alone = paths.len() == 1;
    for path in paths {
        let ((on_checked, checked), (on_packed, packed)) = (oneshot::channel(), oneshot::channel());
        let (own_path, shown, start) = (path.clone(), path.display().to_string(), start.clone());
        let read = move || text_with_start(&own_path, start.as_deref()).map_err(|error| format!("{error:#}"));
        let text = Arc::new(LazyLock::new(read));
        let same_text = text.clone();
        let parse = move |text: &Vec<u8>| match is_alone && text.len() >= LARGE_FILE_BYTES {
            true => Ok(text.len()),
            false => Loaded::parse(text, settings)
                .and_then(|loaded| loaded.check_for_fleet())
                .map(|()| text.len())
                .map_err(|fault| format!("{shown}: {fault}")),
        };
        let check: Step =
            Box::new(move || _ = on_checked.send((**text).as_ref().map_err(String::clone).and_then(parse)));
        let pack: Step =
            Box::new(move || _ = (**same_text).as_ref().map(|text| on_packed.send(Upload::new(text))));
        steps.push((std::fs::metadata(path).map_or(0, |file| file.len()), check, pack));
        outcomes.push((Input::name_of(path), checked, packed));
    }
    on_all_cores(in_order(steps))?;
    let outcomes = outcomes.into_iter().map(|(name, checked, packed)| {
        let checked = checked.blocking_recv().with_context(|| format!("{name} could not be checked"))?;
        Ok(checked.map(|bytes| Submission { name, bytes, packed }))
    });
    outcomes.collect()
}

/// From each file's size, check and packing.
fn in_order<T>(mut files: Vec<(u64, T, T)>) -> Vec<T> {
    files.sort_by_key(|&(bytes, ..)| Reverse(bytes));
    let (mut first, mut last, mut held) = (Vec::new(), Vec::new(), 0);
    for (bytes, check, pack) in files {
        first.push(check);
        if held + bytes <= TEXT_HELD {
            held += bytes;
            last.push(pack);
        } else {
            first.push(pack);
        }
    }
    first.into_iter().chain(last).collect()
}

/// Not on rayon's threads: one of those that waits within a step may take up the next, which waits for it.
fn on_all_cores(steps: Vec<Step>) -> Result<()> {
    let threads = std::thread::available_parallelism().map_or(1, usize::from).min(steps.len());
    let queue = Arc::new(Mutex::new(steps.into_iter()));
    for thread in 0..threads {
        let queue = queue.clone();
        let work = move || std::iter::from_fn(|| queue.lock().ok()?.next()).for_each(|step| step());
        if let (Err(error), 0) = (std::thread::Builder::new().spawn(work), thread) {
            return Err(error).context("cannot start a thread");
        }
    }
    Ok(())
}

#[test]
fn the_largest_go_first_and_packing_waits_only_for_what_may_be_held() {
    let files = vec![(1, "a", "A"), (TEXT_HELD + 1, "b", "B"), (TEXT_HELD - 2, "c", "C"), (2, "d", "D")];
    assert_eq!(in_order(files).concat(), "bBcdaACD");
}
