//! The files of one `submit`. All are checked before any is sent, so packing only takes the cores that checking leaves.
//!
//! The largest are checked first, so that no core ends long after the others. The longest jobs are packed first, and so begin first.

use crate::input::Input;
use crate::layers::Opened;
use crate::solving::text_with_start;
use anyhow::{Context, Result};
use api::Upload;
use peer::loader::Loaded;
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use steiner::{Assurance, Settings};
use tokio::sync::oneshot;

/// Of the files that wait to be packed. Those beyond it are packed as they are checked.
const TEXT_HELD: u64 = 512 << 20;

/// A lone file of this size is left to the peer's check, which is the same. Two in a row would cost seconds.
const LARGE_FILE_BYTES: usize = 16 << 20;

/// For each edge, a map with groups or prizes takes about so many times as long as a plain one.
const SLOWNESS_OF_SITES: usize = 8;

/// A file that has passed its check.
pub struct Submission {
    pub name: String,
    /// Of its text.
    pub bytes: usize,
    pub packed: oneshot::Receiver<Result<Upload, api::Error>>,
}

type Step = Box<dyn FnOnce(&Mutex<Steps>) + Send>;

/// Those that are left. The last of each list is next.
#[derive(Default)]
struct Steps {
    checks: Vec<Step>,
    /// By how long their jobs may take, and then in the order of the files.
    packings: BTreeMap<(usize, Reverse<usize>), Step>,
}

impl Steps {
    fn next(&mut self) -> Option<Step> {
        self.checks.pop().or_else(|| Some(self.packings.pop_last()?.1))
    }
}

/// Each file or its fault, in their order. Packing goes on after this has returned.
pub fn check(
    paths: &[PathBuf],
    settings: Settings,
    start: Option<Opened>,
) -> Result<Vec<Result<Submission, String>>> {
    // To verify, an instance keeps a copy of its text. No file is refused for that.
    let is_verified = settings.assurance == Assurance::Verify;
    let settings = if is_verified { settings.with_assurance(Assurance::Plain) } else { settings };
    let (start, mut checks, mut outcomes) = (start.map(Arc::new), Vec::new(), Vec::new());
    let sizes = Vec::from_iter(paths.iter().map(|path| std::fs::metadata(path).map_or(0, |file| file.len())));
    for (index, may_wait) in in_order(&sizes) {
        let ((on_checked, checked), (on_packed, packed)) = (oneshot::channel(), oneshot::channel());
        let (path, start, is_alone) = (paths[index].clone(), start.clone(), paths.len() == 1);
        let check: Step = Box::new(move |steps| match read(&path, start.as_deref(), settings, is_alone) {
            Ok((text, length)) => {
                _ = on_checked.send(Ok(text.len()));
                let pack: Step = Box::new(move |_| _ = on_packed.send(Upload::new(&text)));
                match may_wait {
                    true => _ = steps.lock().map(|mut it| it.packings.insert((length, Reverse(index)), pack)),
                    false => pack(steps),
                }
            }
            Err(fault) => _ = on_checked.send(Err(fault)),
        });
        checks.insert(0, check);
        outcomes.push((index, checked, packed));
    }
    on_all_cores(Steps { checks, ..Steps::default() })?;
    outcomes.sort_by_key(|outcome| outcome.0);
    let outcomes = outcomes.into_iter().map(|(index, checked, packed)| {
        let name = Input::name_of(&paths[index]);
        let checked = checked.blocking_recv().with_context(|| format!("{name} could not be checked"))?;
        Ok(checked.map(|bytes| Submission { name, bytes, packed }))
    });
    outcomes.collect()
}

/// A sound file's text, and a guess at the length of its job.
fn read(
    path: &Path,
    start: Option<&Opened>,
    settings: Settings,
    is_alone: bool,
) -> Result<(Vec<u8>, usize), String> {
    let text = text_with_start(path, start).map_err(|error| format!("{error:#}"))?;
    if is_alone && text.len() >= LARGE_FILE_BYTES {
        return Ok((text, 0));
    }
    let loaded = Loaded::parse(&text, settings).and_then(|loaded| loaded.check_for_fleet().map(|()| loaded));
    let loaded = loaded.map_err(|fault| format!("{}: {fault}", path.display()))?;
    Ok((text, length_of_job(&loaded)))
}

/// By edges, since most of an imported file's bytes are its legend.
fn length_of_job(loaded: &Loaded) -> usize {
    let slowness = |file: &steiner::Instance| if file.is_plain() { 1 } else { SLOWNESS_OF_SITES };
    loaded.file().map_or(0, |file| file.graph().edges().len() * slowness(file))
}

/// The files of these sizes, each with whether its text may be held until all have been checked.
fn in_order(sizes: &[u64]) -> Vec<(usize, bool)> {
    let (mut order, mut held) = (Vec::from_iter(0..sizes.len()), 0);
    order.sort_by_key(|&index| Reverse(sizes[index]));
    let hold = |index: usize| {
        let fits = held + sizes[index] <= TEXT_HELD;
        held += u64::from(fits) * sizes[index];
        (index, fits)
    };
    order.into_iter().map(hold).collect()
}

/// Not on rayon's threads: one of those that waits within a step may take up the next, which waits for it.
fn on_all_cores(steps: Steps) -> Result<()> {
    let threads = std::thread::available_parallelism().map_or(1, usize::from).min(steps.checks.len());
    let steps = Arc::new(Mutex::new(steps));
    for thread in 0..threads {
        let steps = steps.clone();
        let work = move || std::iter::from_fn(|| steps.lock().ok()?.next()).for_each(|step| step(&steps));
        if let (Err(error), 0) = (std::thread::Builder::new().spawn(work), thread) {
            return Err(error).context("cannot start a thread");
        }
    }
    Ok(())
}

#[test]
fn the_largest_go_first_and_packing_waits_only_for_what_may_be_held() {
    assert_eq!(
        in_order(&[1, TEXT_HELD + 1, TEXT_HELD - 2, 2]),
        [(1, false), (2, true), (3, true), (0, false)]
    );
}

#[test]
fn groups_in_disguise_go_before_a_larger_plain_map() {
    let length = |edges: &[(u32, u32, u32)], terminals: &[u32]| {
        let nodes = edges.iter().map(|edge| edge.0.max(edge.1)).max().unwrap();
        let lines = String::from_iter(edges.iter().map(|(from, to, cost)| format!("E {from} {to} {cost}\n")));
        let sites = String::from_iter(terminals.iter().map(|site| format!("T {site}\n")));
        let (edges, terminals) = (edges.len(), terminals.len());
        let text = format!(
            "SECTION Graph\nNodes {nodes}\nEdges {edges}\n{lines}END\nSECTION Terminals\nTerminals {terminals}\n{sites}END\nEOF\n"
        );
        length_of_job(&Loaded::parse(text.as_bytes(), Settings::default()).unwrap())
    };
    let road = |length| Vec::from_iter((1..length).map(|from| (from, from + 1, 1)));
    let drops = (1..9).flat_map(|site| [site, site + 1].map(|tap| (tap, 10 + site, 10_000)));
    let with_drops = Vec::from_iter(road(10).into_iter().chain(drops));
    assert!(length(&with_drops, &Vec::from_iter((11..19).chain([1]))) > length(&road(100), &[1, 100]));
}
