//! Along roads nearly all of a plan is trees, which the plain solver finds and bounds far sooner than the cut LP does.
//! It is run on the file without its rule, for a first bound, and then for the best trees on the rings that mend that.

use crate::heuristic;
use crate::layout::Layout;
use crate::tuning::PLAIN_SECONDS_PER_EDGE;
use proof::rings::Trenches;
use search::{Context, Cost, Failure, Instance as _, Presolved, Presolver, Slice, Solution};
use serde::{Deserialize, Serialize};
use std::fmt::Write;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::{Duration, Instant};
use steiner::{Assurance, Settings};

/// The first byte of its drafts. The root's have other numbers.
const FORMAT: u8 = 3;

#[derive(Serialize, Deserialize)]
struct Draft<'a> {
    /// The plan whose rings the trees hang on, once the bound is done.
    rings: Option<&'a [u8]>,
    left: Duration,
    tree: Option<Solution>,
    plain: &'a [u8],
}

pub struct Trees {
    file: Arc<steiner::Instance>,
    presolver: Box<dyn Presolver>,
    tree: Option<Arc<Solution>>,
    left: Duration,
    task: Task,
}

enum Task {
    /// What a tree costs beyond its plan.
    Bound { offset: Cost },
    /// A plan, its edges that stay, and the map's edge for each of the file's.
    Hang { plan: Vec<u8>, kept: Vec<bool>, origins: Vec<usize> },
}

impl Trees {
    /// `None` for a map with no drops.
    pub fn new(file: Arc<steiner::Instance>, offset: Cost) -> Option<Self> {
        (!file.sites().groups.is_empty()).then(|| Self::of(file, Task::Bound { offset }))
    }

    fn of(file: Arc<steiner::Instance>, task: Task) -> Self {
        let left = Duration::from_secs_f64(1.0 + PLAIN_SECONDS_PER_EDGE * file.graph().edges().len() as f64);
        Self { presolver: file.presolver(0), file, tree: None, left, task }
    }

    pub fn is_draft(draft: &[u8]) -> bool {
        draft.first() == Some(&FORMAT)
    }

    fn rings(&self) -> Option<&[u8]> {
        if let Task::Hang { plan, .. } = &self.task { Some(plan) } else { None }
    }

    fn draft(&self, plain: &[u8]) -> Result<Vec<u8>, Failure> {
        let draft =
            Draft { rings: self.rings(), left: self.left, tree: self.tree.as_deref().cloned(), plain };
        postcard::to_stdvec(&(FORMAT, draft)).map_err(|error| Failure(error.to_string()))
    }

    pub fn follow(mut self, map: &Trenches, draft: &[u8]) -> Result<Self, Failure> {
        let foreign = || Failure("the plan is not for this file".into());
        let Draft { rings, left, tree, plain } = postcard::from_bytes(&draft[1..]).map_err(|_| foreign())?;
        if rings != self.rings() {
            let Some(rings) = rings else { return Ok(self) };
            self = Layout::decode(map, rings)
                .and_then(|plan| Self::on_rings_of(map, &plan))
                .ok_or_else(foreign)?;
        }
        self.presolver.follow(plain)?;
        (self.left, self.tree) = (self.left.min(left), self.tree.or(tree.map(Arc::new)));
        Ok(self)
    }

    /// One slice, which may offer the context a plan. Returns what is left to do, and any draft of that.
    pub fn run(
        mut self,
        map: &Trenches,
        threads: usize,
        outer: &mut dyn Context,
    ) -> Result<(Option<Self>, Slice), Failure> {
        let offset = if let Task::Bound { offset } = self.task { Some(offset) } else { None };
        let until = Instant::now() + self.left;
        let slice = self.presolver.run(threads, &mut Plain { outer, tree: &mut self.tree, offset, until })?;
        self.left = until.saturating_duration_since(Instant::now());
        if let Slice::Done(Presolved::Plan(plan)) = &slice {
            let plan = self.file.open(plan)?;
            let parts = Vec::from_iter(plan.parts().iter().map(|part| part.first_solution().bytes));
            let bytes = plan.assemble(&Vec::from_iter(parts.iter().map(Vec::as_slice)));
            let mut plain = Plain { outer, tree: &mut self.tree, offset, until };
            plain.raise_bound(plan.lower_bound(&vec![0; parts.len()]));
            self.file
                .cost_of(&bytes)
                .into_iter()
                .for_each(|cost| plain.offer(Solution { cost, bytes: bytes.clone() }));
        } else if !outer.interrupted() && !self.left.is_zero() && !matches!(slice, Slice::Done(_)) {
            let slice = match slice {
                Slice::Draft(plain) => Slice::Draft(self.draft(&plain)?),
                Slice::Bookmark(plain) => Slice::Bookmark(self.draft(&plain)?),
                other => other,
            };
            return Ok((Some(self), slice));
        }
        let Some(edges) = self.tree.and_then(|tree| self.file.edge_ids_of(&tree.bytes)) else {
            return Ok((None, Slice::Paused));
        };
        let layout = match self.task {
            Task::Bound { .. } => {
                heuristic::guided(map, &heuristic::guide_of(map, &edges), &|| outer.interrupted())
            }
            Task::Hang { mut kept, origins, .. } => {
                edges.iter().for_each(|&edge| kept[origins[edge as usize]] = true);
                heuristic::without_dead_ends(map, kept)
            }
        };
        layout.iter().for_each(|layout| outer.offer(layout.solution()));
        let next = layout.filter(|_| offset.is_some() && !outer.interrupted());
        Ok((next.and_then(|layout| Self::on_rings_of(map, &layout)), Slice::Paused))
    }

    /// What protects the plan's sites is free, and the other protected sites are out of bounds.
    fn on_rings_of(map: &Trenches, plan: &Layout) -> Option<Self> {
        let walk = map.walk([map.root()], |edge| plan.has[edge]);
        let mut is_kept = Vec::from_iter(map.points().iter().map(|point| point.is_protected));
        for &vertex in walk.order.iter().rev() {
            let Some(arc) = walk.by[vertex as usize] else { continue };
            is_kept[vertex as usize] |= !walk.is_bridged(vertex);
            is_kept[map.tail(arc) as usize] |= is_kept[vertex as usize];
        }
        let ends = |edge: usize| map.edges()[edge].0;
        let kept = (0..plan.has.len())
            .map(|edge| plan.has[edge] && ends(edge).iter().all(|&end| is_kept[end as usize]));
        let kept = Vec::from_iter(kept);
        let is_closed =
            |&end: &u32| map.point(end).is_protected && (map.point(end).is_group || !walk.has_reached(end));
        let origins =
            Vec::from_iter((0..kept.len()).filter(|&edge| kept[edge] || !ends(edge).iter().any(is_closed)));
        let [mut edges, mut sites, mut groups] = [(); 3].map(|()| String::new());
        for &edge in &origins {
            let ([a, b], cost) = map.edges()[edge];
            writeln!(edges, "E {} {} {}", a + 1, b + 1, if kept[edge] { 0 } else { cost }).ok()?;
        }
        for (vertex, point) in (0..).zip(map.points()) {
            match point.absence.filter(|_| !(is_kept[vertex as usize] && walk.has_reached(vertex))) {
                None => writeln!(sites, "T {}", vertex + 1).ok()?,
                Some(0) => {}
                Some(prize) => writeln!(sites, "TP {} {prize}", vertex + 1).ok()?,
            }
            point.is_group.then(|| writeln!(groups, "G {}", vertex + 1));
        }
        let [site_count, group_count] = [&sites, &groups].map(|lines| lines.lines().count());
        let text = format!(
            "SECTION Graph\nNodes {}\nEdges {}\n{edges}END\nSECTION Terminals\nTerminals {site_count}\n{sites}END\n\
             SECTION Groups\nGroups {group_count}\n{groups}END\nEOF\n",
            map.points().len(),
            origins.len()
        );
        let file =
            steiner::Instance::parse(text.as_bytes(), Settings::default().with_assurance(Assurance::Plain));
        Some(Self::of(file.ok()?.into(), Task::Hang { plan: plan.solution().bytes, kept, origins }))
    }
}

/// The plain solver's window on the engine.
struct Plain<'a> {
    outer: &'a mut dyn Context,
    tree: &'a mut Option<Arc<Solution>>,
    /// `None` if its bounds say nothing of the map.
    offset: Option<Cost>,
    until: Instant,
}

impl Context for Plain<'_> {
    fn cutoff(&self) -> Cost {
        self.tree.as_ref().map_or(Cost::MAX, |tree| tree.cost)
    }

    fn best(&self) -> Option<Arc<Solution>> {
        self.tree.clone()
    }

    fn offer(&mut self, tree: Solution) {
        if tree.cost < self.cutoff() {
            *self.tree = Some(Arc::new(tree));
        }
    }

    fn raise_bound(&mut self, bound: Cost) {
        self.offset.into_iter().for_each(|offset| self.outer.raise_bound(bound.saturating_sub(offset)));
    }

    fn interrupted(&self) -> bool {
        self.outer.interrupted() || Instant::now() > self.until
    }

    fn wants_pause(&self) -> bool {
        self.outer.wants_pause()
    }

    fn threads(&self) -> RangeInclusive<usize> {
        self.outer.threads()
    }
}
