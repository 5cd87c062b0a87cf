//! A legend names edges by their places in the file. One that is deleted by hand would give every later one its neighbour's
//! course and class. So a comment has a digest of their ends, whatever they cost.

use super::form::Form;
use super::legend::{self, Entry, Stretch};
use super::{stamp, text};
use crate::ImportError;
use crate::hashing::HashSet;
use crate::price::role::Role;
use steiner::Instance;
use steiner::format::start;

const DIGITS: usize = 32;
const PREFIX: &str = "#edges ";

/// For the edges up to the last that the legend names, if it names any. Their ends are in the file's own numbers.
pub fn comment(legend: &[Entry], ends: impl Iterator<Item = [u32; 2]>) -> Option<String> {
    let last = |entry: &Entry| match *entry {
        Entry::Stretch(Stretch((first, count), ..)) => first.saturating_add(count).checked_sub(1),
        Entry::Bends(edge, _) | Entry::Tied(edge, _) => Some(edge),
        Entry::Forced(edge, stub) => Some(edge.max(stub)),
        _ => None,
    };
    legend.iter().filter_map(last).max().map(|count| digest(count, ends))
}

fn digest(count: usize, ends: impl Iterator<Item = [u32; 2]>) -> String {
    let bytes = Vec::from_iter(ends.take(count).flatten().flat_map(u32::to_le_bytes));
    format!("{PREFIX}{count} {}", &blake3::hash(&bytes).to_hex()[..DIGITS])
}

/// `instance` is what `file` was parsed to.
pub fn ensure_legend_fits(file: &[u8], instance: &Instance) -> Result<(), ImportError> {
    if Form::of(file) == Form::Pieces {
        let whole = pieces::File::open(start::split(file).1).and_then(|file| file.ensure_whole());
        return whole.map_err(|error| ImportError(error.to_string()));
    }
    let ends = instance.graph().edges().iter().map(|edge| edge.ends.map(|end| instance.number_of(end)));
    let mut comments = text::lines_that_begin(file, PREFIX).filter_map(|rest| text::lines(rest).next());
    let fits = match comments
        .find(|line| line.rsplit(|&byte| byte == b' ').next().is_some_and(|hash| hash.len() == DIGITS))
    {
        Some(line) => {
            let line = String::from_utf8_lossy(line);
            let count = line.split(' ').nth(1).and_then(|count| count.parse().ok());
            count.is_none_or(|count| line == digest(count, ends))
        }
        None => {
            stamp::fits(file) != Some(false)
                || may_fit(&Vec::from_iter(legend::read(file).flatten()), &Vec::from_iter(ends))
        }
    };
    let fault = "edges of this file were deleted or moved by hand, so its map no longer fits them. \
                 Take a route out with `what-if --ban`, and add an edge after the last";
    if fits { Ok(()) } else { Err(ImportError(fault.into())) }
}

/// A file of 0.4 has no such comment. Its roads must still keep off its sites, and each site's drops be its own.
fn may_fit(legend: &[Entry], edges: &[[u32; 2]]) -> bool {
    let sites: HashSet<_> = legend.iter().filter_map(|entry| entry.site()?.vertex).collect();
    let tips = legend.iter().filter_map(|entry| if let Entry::Tips(all) = entry { Some(all) } else { None });
    let tips: HashSet<_> = tips.flatten().map(|&tip| tip as u32).collect();
    let is_on_the_roads = |end: &u32| !sites.contains(end) && !tips.contains(end);
    legend.iter().all(|entry| {
        let &Entry::Stretch(Stretch((first, count), role, ..)) = entry else { return true };
        let Some(own) = edges.get(first.saturating_sub(1)..).and_then(|rest| rest.get(..count)) else {
            return false;
        };
        let starts: HashSet<_> = own.iter().map(|ends| ends[0]).filter(|end| sites.contains(end)).collect();
        starts.len() <= 1
            && own.iter().all(|ends| ends[usize::from(role == Role::Drop)..].iter().all(is_on_the_roads))
    })
}
