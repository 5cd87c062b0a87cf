//! Machines' memory. Each worker takes what its subject says, which no peer is told beforehand.

use super::World;
use super::machine::AMPLE_MEMORY;
use crate::workload::Library;
use protocol::{BlobId, Event, Load, LoadResult, Loader, Mib, Request, Spec};
use search::{Failure, Instance};
use std::cell::Cell;
use std::sync::Arc;

/// How often a machine with less has no room to parse a file just now.
const CROWDED_PERCENT: u32 = 20;

struct Counting<'a> {
    library: &'a Library,
    has_room: bool,
    parses: Cell<usize>,
}

impl Loader for Counting<'_> {
    fn load(
        &self,
        file: &[u8],
        settings: &str,
        needs: protocol::Needs,
    ) -> Result<Option<Arc<dyn Instance>>, Failure> {
        self.parses.set(self.parses.get() + usize::from(self.has_room));
        if self.has_room { self.library.load(file, settings, needs) } else { Ok(None) }
    }
}

impl World {
    pub(super) fn note_submission(&mut self, event: &Event) {
        if let Event::Request(_, Request::Submit { ticket, options, file }) = event
            && let Some(subject) =
                options.settings.parse().ok().and_then(|at: usize| self.library.subjects.get(at))
            && subject.worker_memory > 0
        {
            let spec = Spec { ticket: ticket.clone(), options: options.clone(), file: BlobId::of(file) };
            self.worker_memory.insert(spec.id(), subject.worker_memory);
        }
    }

    pub(super) fn run_load(&mut self, machine: usize, load: &Load) -> LoadResult {
        let has_room = self.machines[machine].memory >= AMPLE_MEMORY || !self.dice.percent(CROWDED_PERCENT);
        let loader = Counting { library: &self.library, has_room, parses: Cell::new(0) };
        let done = load.run(&loader);
        self.machines[machine].parses += loader.parses.get();
        done
    }

    pub(super) fn is_short_of_memory(&self, machine: usize) -> bool {
        let machine = &self.machines[machine];
        let running = machine
            .process
            .iter()
            .flat_map(|process| &process.threads)
            .filter(|thread| thread.task.is_some());
        running.filter_map(|thread| self.worker_memory.get(&thread.assignment.as_ref()?.job)).sum::<Mib>()
            + machine.ballast
            > machine.memory
    }
}
