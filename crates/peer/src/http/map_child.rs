//! The child's side of [`map_work`](super::map_work): does one task, and exits.

use super::map_task::{Done, Task, from_json};
use super::map_work::{Job, too_large};
use super::watch::{country, plan};
use super::{curve, import, what_if};
use crate::child;
use crate::memory::mebibytes;
use maps::Budget;
use protocol::Mib;
use std::cell::Cell;
use std::io::Write;

/// A budget is asked for the most that any file of such a size could take. A country takes a quarter of that.
const OVERESTIMATE: u64 = 4;

/// If this process was started for a peer's request, it does that work and exits.
pub fn serve_if_child() {
    if std::env::args_os().skip(1).eq([child::ARGUMENT]) {
        child::serve(work)
    }
}

fn work(inputs: Vec<Vec<u8>>, reply: &mut dyn Write) -> Done {
    let mut inputs = inputs.into_iter();
    let (task, most): (Task, Mib) = from_json(&mut inputs)?;
    // What says itself that it cannot fit, as a packed file does, need not fill the memory to find that out.
    let is_hopeless = Cell::new(false);
    let spare = if most >= mebibytes(child::AMPLE_ROOM) { OVERESTIMATE } else { 1 };
    let grant = |bytes| {
        is_hopeless.set(is_hopeless.get() || mebibytes(bytes / spare) > most);
        !is_hopeless.get()
    };
    let budget = &Budget::new(&grant);
    let done = match task {
        Task::Import(delivery) => import::convert(from_json(&mut inputs)?, delivery, budget, reply),
        Task::WhatIf(inherited, delivery) => what_if::vary(
            &from_json(&mut inputs)?,
            Job::read(&mut inputs)?,
            (inherited, delivery),
            budget,
            reply,
        ),
        Task::Plan(format, detail) => plan::write_plan(Job::unread(&mut inputs)?, format, detail, reply),
        Task::Pyramid(detail) => country::write_pyramid(Job::unread(&mut inputs)?, detail, reply),
        Task::PyramidOfSites => country::write_sites(&inputs.next().unwrap_or_default(), reply),
        Task::Curve(asked) => curve::write_curve(asked, inputs, budget, reply),
        Task::Compare => plan::write_changes(inputs, budget, reply),
        Task::Variants => plan::write_variants(inputs, reply),
    };
    if is_hopeless.get() { Err(too_large(most)) } else { done }
}
