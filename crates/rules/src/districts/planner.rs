//! Posts each pass's districts, and shows what they bring as they come in.
//!
//! A pass depends only on what it began with. So that and its outputs are all that a successor needs.

use super::cells::Cells;
use super::handover::{Members, cut_out, members, put_back};
use super::schedule::{District, Schedule};
use super::survey::Survey;
use super::task::{Effort, Outcome, Pace, run_task, sequel, task};
use super::wire::{PackedStatement, decode, encode};
use crate::blueprint::Outset;
use crate::crew::Crew;
use crate::forest::Forest;
use crate::heuristic::crossover;
use crate::model::{Model, rejected};
use crate::network::NONE;
use crate::stored::foreign;
use crate::tuning::{CELLS_IN_DISTRICT, MOST_THREAD_LOAD, MOST_UNSAVED_BYTES, SHOWING_PAUSE, SLICES};
use proof::routes::{Loan, Tally};
use rayon::prelude::*;
use search::tasks::{Batch, Task};
use search::{Context, Failure, Receipt, Solution};
use serde_bytes::ByteBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

pub struct Planner {
    model: Arc<Model>,
    cells: Cells,
    tally: Tally,
    pub plan: Forest,
    /// For the highest bound so far.
    pub receipt: Receipt,
    schedule: Schedule,
    /// The plan and the rest that the pass began with, and the outputs that it has had.
    pub outset: (Solution, Outset),
    /// No draft has its first outset.
    is_new: bool,
    pass: Option<Pass>,
    /// Showing takes a few walks over the whole map.
    next_showing: Instant,
    taken_over: Option<Instant>,
}

struct Pass {
    effort: Effort,
    load: usize,
    /// The heaviest last.
    waiting: Vec<(District, Members)>,
    open: Vec<Open>,
    has_news: bool,
    unsaved_bytes: usize,
}

struct Open {
    members: Members,
    loan: Loan,
    first: Task,
    work: Work,
}

enum Work {
    Posted(Batch),
    /// Its place among the outset's outputs.
    Known(usize),
}

pub enum Progress {
    Working,
    /// Its outset should be saved.
    Marked,
    /// Districts would now be as large as the map, or have closed the gap.
    Outgrown,
}

impl Planner {
    pub fn new(model: Arc<Model>, plan: Forest, receipt: Receipt, seed: u64) -> Result<Self, Failure> {
        let (network, checker) = (&model.network, model.checker()?);
        let cells = Cells::new(network, model.district_links.div_ceil(CELLS_IN_DISTRICT));
        let mut cell_of = vec![NONE; model.file.graph().vertex_count()];
        network.vertices().for_each(|own| cell_of[network.in_file(own) as usize] = cells.of[own as usize]);
        let (tally, schedule) = (Tally::new(checker, cell_of).map_err(rejected)?, Schedule::new(seed));
        let outset = (plan.solution(network), outset(&tally, &schedule));
        let next_showing = Instant::now();
        Ok(Self {
            model,
            cells,
            tally,
            plan,
            receipt,
            schedule,
            outset,
            is_new: true,
            pass: None,
            next_showing,
            taken_over: None,
        })
    }

    /// Goes on from an outset, unless it is further on itself.
    pub fn follow(&mut self, plan: Solution, outset: Outset) -> Result<(), Failure> {
        let progress = |own: &Outset| (own.passes, own.outputs.len());
        if !self.is_new && progress(&outset) <= progress(&self.outset.1) {
            return Ok(());
        }
        let (schedule, saved): (Schedule, PackedStatement) = decode(&outset.state)?;
        let forest = Forest::decode(&self.model.network, &plan.bytes).ok_or_else(foreign)?;
        // Another build may have drawn other cells. Then only the plan and the bound are kept.
        if schedule.fits(&self.cells) && self.tally.restore(saved.unpack().ok_or_else(foreign)?).is_ok() {
            (self.plan, self.schedule, self.outset, self.pass) = (forest, schedule, (plan, outset), None);
            (self.is_new, self.taken_over) = (false, Some(Instant::now()));
        }
        Ok(())
    }

    /// Between passes it takes in what is good in `other`.
    pub fn step(
        &mut self,
        crew: &Crew,
        other: &Forest,
        context: &mut dyn Context,
    ) -> Result<Progress, Failure> {
        let Some(pass) = &self.pass else {
            self.begin(crew.run(|| self.next_pass()));
            return Ok(match self.pass {
                None => Progress::Outgrown,
                Some(_) if std::mem::take(&mut self.is_new) => Progress::Marked,
                Some(_) => Progress::Working,
            });
        };
        if !pass.waiting.is_empty() {
            return self.post(crew, context).map(|()| Progress::Working);
        }
        if let Some(Open { work: Work::Posted(batch), .. }) =
            self.pass.as_mut().and_then(|own| own.open.last_mut())
        {
            batch.advance(run_task, &|| context.interrupted())?;
        }
        self.collect(context)?;
        let Some(pass) = self.pass.as_mut().filter(|pass| !pass.open.is_empty()) else {
            self.end_pass(crew, other, context)?;
            return Ok(Progress::Marked);
        };
        let is_marked = pass.unsaved_bytes > MOST_UNSAVED_BYTES;
        pass.unsaved_bytes *= usize::from(!is_marked);
        if Instant::now() >= self.next_showing {
            self.show(crew, context)?;
        }
        Ok(if is_marked { Progress::Marked } else { Progress::Working })
    }

    /// With the schedule that follows it.
    fn next_pass(&self) -> Option<(Pass, Schedule)> {
        let (network, cells, mut schedule) = (&self.model.network, &self.cells, self.schedule.clone());
        let survey = Survey::new(network, cells, &self.plan, &self.tally);
        let (districts, effort) = schedule.next(&survey, self.model.district_links)?;
        let (load, members) =
            (districts.iter().map(|own| own.load).sum(), members(&districts, cells, &survey.owners));
        let waiting = districts.into_iter().zip(members).rev().collect();
        Some((Pass { effort, load, waiting, open: Vec::new(), has_news: false, unsaved_bytes: 0 }, schedule))
    }

    fn begin(&mut self, next: Option<(Pass, Schedule)>) {
        self.pass = next.map(|(pass, schedule)| {
            self.schedule = schedule;
            pass
        });
    }

    fn pace(&self, context: &dyn Context) -> Pace {
        let [least, most] = SLICES[usize::from(context.helpers() > 0)];
        let slice = self.taken_over.map_or(most, |since| since.elapsed().clamp(least, most));
        Pace {
            slice: if self.model.is_hasty { Duration::ZERO } else { slice },
            step_moves: self.model.step_moves(),
        }
    }

    /// As many as it has threads.
    fn post(&mut self, crew: &Crew, context: &mut dyn Context) -> Result<(), Failure> {
        let pace = self.pace(context);
        let Self { model, plan, tally, outset, pass: Some(pass), .. } = self else { return Ok(()) };
        let next = pass.waiting.split_off(pass.waiting.len().saturating_sub(crew.threads()));
        // A pass ends with its slowest district, so none should take much over a thread's share.
        let share = pass.load.div_ceil(crew.threads() + context.helpers()).clamp(1, MOST_THREAD_LOAD);
        let make = |(district, members): &(District, Members)| {
            let (order, loan) =
                cut_out((&model.network, plan, tally), members, &district.cells, pass.effort)?;
            Ok((task(&order, district.load, pace).wanting((district.load + share / 2) / share), loan))
        };
        let tasks = crew.run(|| next.par_iter().map(make).collect::<Result<Vec<_>, Failure>>())?;
        for ((_, members), (first, loan)) in next.into_iter().zip(tasks).rev() {
            let known = outset.1.outputs.iter().rposition(|own| own.0 == first.name());
            let work =
                known.map_or_else(|| Work::Posted(context.board().post(vec![first.clone()])), Work::Known);
            pass.open.push(Open { members, loan, first, work });
        }
        Ok(())
    }

    /// Takes in the outputs that have come. Any mixture of old and new districts is a plan, and a bound.
    fn collect(&mut self, context: &dyn Context) -> Result<(), Failure> {
        let pace = self.pace(context);
        let Self { model, plan, tally, outset: (_, Outset { outputs, .. }), pass: Some(pass), .. } = self
        else {
            return Ok(());
        };
        for Open { members, loan, first, work } in &mut pass.open {
            if let Work::Posted(batch) = work
                && let Some([output]) = batch.outputs().as_deref()
            {
                pass.unsaved_bytes += output.len();
                outputs.iter_mut().filter(|own| own.0 == first.name()).for_each(|own| own.1 = ByteBuf::new());
                outputs.push((first.name(), ByteBuf::from(&output[..])));
                *work = Work::Known(outputs.len() - 1);
            }
            if let Work::Known(index) = *work {
                let (output, outcome): (_, Outcome) = (&outputs[index].1, decode(&outputs[index].1)?);
                if outcome.rest.is_some() {
                    *work = Work::Posted(context.board().post(vec![sequel(first, output, pace)]));
                }
                put_back((&model.network, plan, tally), members, loan, outcome)?;
                pass.has_news = true;
            }
        }
        pass.open.retain(|own| matches!(own.work, Work::Posted(_)));
        Ok(())
    }

    /// Offers the plan and the bound.
    pub fn show(&mut self, crew: &Crew, context: &mut dyn Context) -> Result<(), Failure> {
        self.collect(context)?;
        let Some(pass) = self.pass.as_mut().filter(|pass| pass.has_news) else { return Ok(()) };
        let began = Instant::now();
        self.receipt = self.receipt.or_higher(self.tally.receipt());
        context.offer(crew.run(|| self.plan.solution(&self.model.network)));
        context.raise_bound(self.receipt.bound_at(self.model.checker()?.root()));
        (pass.has_news, self.next_showing) = (false, Instant::now() + SHOWING_PAUSE * began.elapsed());
        Ok(())
    }

    /// Every helper waits meanwhile. So the plan is shown, the outset packed and the next pass drawn side by side.
    fn end_pass(&mut self, crew: &Crew, other: &Forest, context: &mut dyn Context) -> Result<(), Failure> {
        let network = &self.model.network;
        let mut solution = crew.run(|| self.plan.solution(network));
        if crew.run(|| other.cost(network)) < solution.cost {
            self.plan = crew.run(|| crossover(network, self.plan.clone(), other.clone()));
            solution = crew.run(|| self.plan.solution(network));
        }
        self.receipt = self.receipt.or_higher(self.tally.receipt());
        let (bound, mut next) = (self.receipt.bound_at(self.model.checker()?.root()), None);
        let prepare =
            || next = Some(rayon::join(|| self.next_pass(), || outset(&self.tally, &self.schedule)));
        crew.beside(prepare, || {
            context.offer(solution.clone());
            context.raise_bound(bound);
        });
        let (pass, outset) = next.expect("a scope passes on its work's panic");
        self.outset = (solution, outset);
        self.begin(pass);
        Ok(())
    }
}

fn outset(tally: &Tally, schedule: &Schedule) -> Outset {
    let state = encode(&(schedule, PackedStatement::new(tally.save())));
    Outset { passes: schedule.passes, state, outputs: Vec::new() }
}
