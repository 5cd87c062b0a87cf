//! Posts each pass's districts, and shows what they bring as they come in.

use super::division::{Ages, Division};
use super::handover::Handover;
use super::task::{Effort, decode, run_task, task};
use crate::crew::Crew;
use crate::forest::Forest;
use crate::lp::{SavedLp, receipt_of};
use crate::model::Model;
use crate::tuning::{
    DISTRICT_GAPS, DISTRICT_MOVES, DISTRICT_ROUNDS, LEAST_PASS_CLOSING, MOST_DISTRICT_GROWTH, SHOWING_PAUSE,
    WARM_AGE,
};
use rayon::prelude::*;
use search::tasks::Batch;
use search::{Context, Cost, Failure, Receipt};
use std::sync::Arc;
use std::time::Instant;

pub struct Planner {
    model: Arc<Model>,
    /// Its cuts are the pass's, while there is one.
    lp: SavedLp,
    pub plan: Forest,
    /// For the highest bound so far, which the duals may since have left.
    pub receipt: Receipt,
    seed: u64,
    /// That have ended, and the gap after the last.
    passes: (u32, Cost),
    /// Of a district, in links.
    size: usize,
    ages: Ages,
    pass: Option<Pass>,
    /// Showing takes a few walks over the whole map.
    next_showing: Instant,
}

struct Pass {
    handover: Handover,
    effort: Effort,
    posted: usize,
    /// Each with its district.
    open: Vec<(usize, Batch)>,
    has_news: bool,
}

pub enum Progress {
    Working,
    PassEnded,
    /// Districts would now be as large as the map, or have closed the gap.
    Outgrown,
}

impl Planner {
    pub fn new(model: Arc<Model>, plan: Forest, receipt: Receipt, seed: u64) -> Self {
        Self {
            lp: SavedLp::at(&model.network, &plan),
            size: model.district_links,
            model,
            plan,
            receipt,
            seed,
            passes: (0, Cost::MAX),
            ages: Ages::default(),
            pass: None,
            next_showing: Instant::now(),
        }
    }

    /// Only between passes.
    pub fn take_lp(&mut self) -> SavedLp {
        std::mem::take(&mut self.lp)
    }

    pub fn step(&mut self, crew: &Crew, context: &mut dyn Context) -> Result<Progress, Failure> {
        let Some(pass) = &mut self.pass else {
            self.pass = Some(crew.run(|| self.begin_pass()));
            return Ok(Progress::Working);
        };
        let (network, checker) = (&self.model.network, self.model.checker()?);
        if pass.posted < pass.handover.count() {
            let next = pass.posted..pass.handover.count().min(pass.posted + crew.threads());
            let Pass { handover, effort, .. } = &*pass;
            // A pass ends with its slowest district, so none should take much over a thread's share.
            let share = handover.loads().iter().sum::<usize>().div_ceil(crew.threads() + context.helpers());
            let make = |district| {
                let (excerpt, order) =
                    handover.cut_out(district, (network, &checker), (&self.lp, &self.plan), *effort)?;
                let load = handover.loads()[district];
                Ok((district, task(&excerpt, &order, load).wanting((load + share / 2) / share)))
            };
            let tasks =
                crew.run(|| next.clone().into_par_iter().map(make).collect::<Result<Vec<_>, Failure>>())?;
            pass.open.extend(
                tasks.into_iter().map(|(district, task)| (district, context.board().post(vec![task]))),
            );
            pass.posted = next.end;
            return Ok(Progress::Working);
        }
        if let Some((_, batch)) = pass.open.last_mut() {
            batch.advance(run_task, &|| context.interrupted())?;
        }
        self.collect(crew)?;
        let is_over = self.pass.as_ref().is_some_and(|pass| pass.open.is_empty());
        if is_over || Instant::now() >= self.next_showing {
            self.show(crew, context)?;
        }
        Ok(if is_over { self.end_pass() } else { Progress::Working })
    }

    fn begin_pass(&mut self) -> Pass {
        let (network, passes) = (&self.model.network, self.passes.0);
        let division = Division::new(network, &self.plan, self.size, &mut self.ages);
        self.lp.age = if passes == 0 { 0 } else { WARM_AGE + passes };
        let effort = Effort {
            rounds: if passes == 0 { DISTRICT_ROUNDS.0 } else { DISTRICT_ROUNDS.1 + passes / 2 },
            moves: DISTRICT_MOVES * u64::from(passes + 2).min(32) / 2,
            gap: DISTRICT_GAPS * (self.passes.1 as f64 / self.plan.cost(network) as f64).min(0.002),
            seed: search::mix(self.seed) ^ u64::from(passes),
        };
        let handover = Handover::new(network, division, std::mem::take(&mut self.lp.cuts));
        Pass { handover, effort, posted: 0, open: Vec::new(), has_news: false }
    }

    /// Takes in the districts that have ended. Any mixture of old and new ones is a plan, and a bound.
    fn collect(&mut self, crew: &Crew) -> Result<(), Failure> {
        let Some(pass) = &mut self.pass else { return Ok(()) };
        let mut outputs = Vec::new();
        pass.open.retain_mut(|(district, batch)| {
            batch
                .outputs()
                .map(|own| outputs.extend(own.into_iter().map(|output| (*district, output))))
                .is_none()
        });
        for outputs in outputs.chunks(crew.threads()) {
            let shares: Vec<_> = crew.run(|| outputs.par_iter().map(|own| decode(&own.1)).collect());
            for (&(district, _), share) in outputs.iter().zip(shares) {
                pass.handover.put_back(
                    district,
                    &self.model.network,
                    (&mut self.lp, &mut self.plan),
                    share?,
                )?;
                pass.has_news = true;
            }
        }
        Ok(())
    }

    /// Offers the plan, and has the duals checked.
    pub fn show(&mut self, crew: &Crew, context: &mut dyn Context) -> Result<(), Failure> {
        self.collect(crew)?;
        let Some(pass) = self.pass.as_mut().filter(|pass| pass.has_news) else { return Ok(()) };
        let (began, network, checker) = (Instant::now(), &self.model.network, self.model.checker()?);
        let (cuts, mut receipt) = (Vec::from_iter(pass.handover.cuts.iter().flatten()), Ok(Receipt::BLANK));
        crew.beside(
            || receipt = receipt_of((&self.lp.feeds, &cuts), network, &checker),
            || context.offer(self.plan.solution(network)),
        );
        self.receipt = self.receipt.or_higher(receipt?);
        context.raise_bound(self.receipt.bound_at(checker.root()));
        (pass.has_news, self.next_showing) = (false, Instant::now() + SHOWING_PAUSE * began.elapsed());
        Ok(())
    }

    /// Districts grow once a pass gains little.
    fn end_pass(&mut self) -> Progress {
        let Some(Pass { handover, .. }) = self.pass.take() else { return Progress::Working };
        let (network, districts) = (&self.model.network, handover.count());
        self.lp.cuts = handover.cuts.into_iter().flatten().collect();
        let (cost, bound) = (self.plan.cost(network), self.receipt.claim());
        let gap = cost.saturating_sub(bound);
        tracing::debug!(districts, cost, bound, cuts = self.lp.cuts.len(), "a pass");
        if gap as f64 > (1.0 - LEAST_PASS_CLOSING) * self.passes.1 as f64 {
            self.size = (2 * self.size).min(MOST_DISTRICT_GROWTH * self.model.district_links);
        }
        self.passes = (self.passes.0 + 1, gap);
        if gap == 0 || districts == 1 || 2 * self.size > network.links.len() {
            Progress::Outgrown
        } else {
            Progress::PassEnded
        }
    }
}
