//! The areas that are being solved. Each goes at its own pace, and none waits for another.

use crate::attempt::Attempt;
use crate::berth::Berth;
use crate::bookmark::Nested;
use crate::codec::encode;
use crate::division::Division;
use crate::forest::Forest;
use crate::map::Vertex;
use crate::pace::{self, Allowance, Pace, Threads};
use crate::partition::{Partition, Shown};
use crate::solver::SavedSolver;
use crate::subtours::Pool;
use crate::task::{self, Hint, Order, Solved};
use crate::tuning::{CATCHING_UP, LONG_ATTEMPT};
use crate::watershed::Area;
use crate::window::{Scene, Window};
use rayon::prelude::*;
use search::Failure;
use search::tasks::{Block, Board, Name};
use serde_bytes::ByteBuf;
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};
use steiner::{Assurance, Settings};

pub struct Bounding {
    pub partition: Partition,
    /// Each vertex's parent in the best plan of its area.
    pub wishes: Vec<Vertex>,
    pub certificates: BTreeMap<Area, ByteBuf>,
    /// An attempt has ended, or an area has begun again, since the last bookmark.
    pub has_news: bool,
    open: BTreeMap<Area, Open>,
    settings: Settings,
}

struct Open {
    subproblem: Block,
    window: Window,
    attempt: Option<Attempt>,
    /// When it was cut out, or its last attempt ended.
    idle_since: Instant,
}

/// Each vertex of an area, and the parent that it wishes for.
pub type Wishes = Vec<[Vertex; 2]>;

impl Bounding {
    pub fn new(
        division: &Division,
        (partition, wishes): (Partition, Vec<Vertex>),
        Nested { certificates, mut solvers }: Nested,
        settings: Settings,
    ) -> Self {
        let mut own =
            Self { partition, wishes, certificates, has_news: false, open: BTreeMap::new(), settings };
        own.cut_out(division);
        for Open { subproblem, .. } in own.open.values() {
            if let Some((berth, mut saved)) = Berth::of(subproblem).zip(solvers.remove(&subproblem.name())) {
                saved.settings = settings;
                berth.inherit(saved);
            }
        }
        own
    }

    pub fn first(division: &Division, settings: Settings) -> Self {
        let wishes = division.forest.parents().to_vec();
        Self::new(division, (Partition::of(division), wishes), Nested::default(), settings)
    }

    /// The open areas' that are on this machine, and have run for so long.
    pub fn solvers(&self, least: Duration) -> BTreeMap<Name, SavedSolver> {
        let save = |(_, Open { subproblem, .. }): (_, &Open)| {
            let saved = Berth::of(subproblem)?.save(least).filter(|own| own.settings == self.settings);
            Some((subproblem.name(), saved?))
        };
        self.open.par_iter().filter_map(save).collect()
    }

    /// It may lack only its certificate.
    fn needs_attempt(&self, area: Area) -> bool {
        self.partition.shown[area as usize].as_ref().is_none_or(Shown::is_open)
            || self.settings.assurance == Assurance::Certify && !self.certificates.contains_key(&area)
    }

    /// Follows the incumbent's areas and prices, but for the `pinned` ones. Returns how many must begin again.
    pub fn redraw(&mut self, division: &Division, pinned: &[bool]) -> usize {
        self.partition = self.partition.redrawn(division, pinned);
        let stays = |area: &Area| self.partition.shown[*area as usize].is_some();
        self.open.retain(|area, _| stays(area));
        self.certificates.retain(|area, _| stays(area));
        let count = self.cut_out(division);
        self.has_news |= count > 0;
        count
    }

    fn cut_out(&mut self, division: &Division) -> usize {
        let (partition, prices) =
            (&self.partition, Pool::of(self.partition.division.subtours.iter().cloned()));
        let is_wanted = |area| self.needs_attempt(area) && !self.open.contains_key(&area);
        let cut_out = |(area, members): (Area, Vec<Vertex>)| {
            let scene = Scene { relaxed: Some((area, partition, &prices)), ..division.scene(None) };
            let (own, window) = scene.whole(&members);
            let subproblem = Block::new(encode(&own));
            (area, own.site_count(), Open { subproblem, window, attempt: None, idle_since: Instant::now() })
        };
        let members = Vec::from_iter(partition.members(is_wanted));
        let areas: Vec<_> = members.into_par_iter().with_max_len(1).map(cut_out).collect();
        let count = areas.len();
        for (area, sites, open) in areas {
            self.partition.shown[area as usize].get_or_insert_with(|| Shown { sites, ..Shown::default() });
            self.open.insert(area, open);
        }
        count
    }

    fn shown(&self, area: Area) -> &Shown {
        self.partition.shown[area as usize].as_ref().expect("an open area is one of the partition's")
    }

    pub fn is_closed(&self) -> bool {
        self.open.is_empty()
    }

    /// How many areas have had no attempt yet.
    pub fn untried(&self) -> usize {
        self.open.keys().filter(|&&area| self.shown(area).attempts == 0).count()
    }

    pub fn attempts(&mut self) -> impl Iterator<Item = &mut Attempt> {
        self.open.values_mut().filter_map(|open| open.attempt.as_mut())
    }

    /// Posts all first attempts, and further ones while threads are free. First attempts may have so many `reserved`,
    /// and a rehearsal has so many `for_windows`.
    pub fn post(
        &mut self,
        (forest, pace): (&Forest, &Pace),
        (threads, reserved, for_windows): (Threads, usize, usize),
        board: &Arc<Board>,
    ) {
        let all = self.open.keys().map(|&area| (area, self.shown(area)));
        let (untried, tried): (Vec<_>, Vec<_>) = all.partition(|(_, own)| own.attempts == 0);
        let in_use = |areas: &[(Area, &Shown)]| -> usize {
            areas.iter().filter_map(|(area, _)| self.open[area].attempt.as_ref()).map(Attempt::threads).sum()
        };
        let is_idle = |area: Area| self.open[&area].attempt.is_none();
        let first = untried.iter().filter(|it| is_idle(it.0)).map(|(area, own)| (*area, own.sites));
        let mut allowances = pace.first(&Vec::from_iter(first), threads);
        let firsts = in_use(&untried) + allowances.iter().map(|it| it.threads).sum::<usize>();
        let reserved = firsts.min(reserved).max(for_windows);
        let free = threads.all.saturating_sub(in_use(&tried) + reserved);
        let idle_for = |area: Area| is_idle(area).then(|| self.open[&area].idle_since.elapsed());
        allowances.extend(pace.further(&tried, idle_for, free, threads));

        let task = |Allowance { area, threads: own, time }| {
            let (open, shown) = (&self.open[&area], self.shown(area));
            let hint = Hint {
                start: open.window.restart(forest),
                time_limit: time,
                to_catch_up: shown.work.mul_f64(CATCHING_UP / pace::gain(own)),
                needs_bound: shown.attempts == 0,
                kept_sites: threads.kept_sites(),
            };
            let order = Order { settings: self.settings, attempt: shown.attempts };
            (area, task::task(open.subproblem.clone(), &order, &hint).wanting(own).lasting(time * own as u32))
        };
        let mut tasks: Vec<_> = allowances.into_par_iter().with_max_len(1).map(task).collect();
        tasks.sort_by_key(|(_, task)| Reverse(task.guess()));
        for (area, task) in tasks {
            self.open.entry(area).and_modify(|open| open.attempt = Some(Attempt::post(task, board.clone())));
        }
    }

    /// Takes the outputs that have come, and gives the plans that are better than their areas had. `None` if one was refused.
    pub fn collect(&mut self) -> Result<Option<Vec<Wishes>>, Failure> {
        let (mut ended, mut better) = (Vec::new(), Vec::new());
        for (&area, open) in &mut self.open {
            let Some(attempt) = &mut open.attempt else { continue };
            let Some(solved) = attempt.output()? else { continue };
            let Some(solved) = solved else { return Ok(None) };
            ended.push((area, attempt.threads(), solved));
            (open.attempt, open.idle_since) = (None, Instant::now());
        }
        ended
            .into_iter()
            .for_each(|(area, threads, solved)| better.extend(self.learn(area, threads, solved)));
        Ok(Some(better))
    }

    fn learn(&mut self, area: Area, threads: usize, solved: Solved) -> Option<Wishes> {
        let own = self.partition.shown[area as usize].as_mut()?;
        let is_better = own.attempts == 0 || solved.cost < own.cost;
        let wishes = is_better.then(|| Vec::from_iter(self.open[&area].window.wishes(&solved.parents)));
        wishes.iter().flatten().for_each(|&[vertex, parent]| self.wishes[vertex as usize] = parent);
        // An attempt that began cold may have run for less. The next must still be longer.
        let longer = solved.age.saturating_sub(own.age).max(own.age.mul_f64(LONG_ATTEMPT.1));
        (own.age, own.work) = (own.age + longer, own.work + longer.mul_f64(pace::gain(threads)));
        (own.attempts, self.has_news) = (own.attempts + 1, true);
        own.cost = if is_better { solved.cost } else { own.cost };
        if solved.bound >= own.bound {
            (own.bound, own.receipt) = (solved.bound, solved.receipt);
        }
        if !solved.certificate.is_empty() {
            self.certificates.insert(area, solved.certificate.into());
        }
        if !self.needs_attempt(area) {
            self.open.remove(&area);
        }
        wishes
    }
}
