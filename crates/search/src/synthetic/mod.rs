//! A seeded, unbalanced tree of known size, so lost and repeated nodes can be counted. Unless asked, no bound prunes it.
//!
//! Its file is one line, such as `SYNTHETIC nodes=1000001 seed=7 pace_us=3000`.

mod instance;
mod tiles;

use crate::{Context, Cost, Cursor, Decision, Expansion, Failure, Plan, Problem, Solution, mix};
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{fmt, thread};

const MAGIC: &str = "SYNTHETIC";
const MOST_BOUNDED_LEAVES: u64 = 1000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Synthetic {
    /// The size of the tree. It is odd, since every split has two children.
    pub nodes: u64,
    pub seed: u64,
    /// Each node sleeps for this many microseconds.
    pub pace_us: u64,
    /// With 0, one leaf holds the optimum. Otherwise about this many ever better solutions turn up, spread
    /// over the first three quarters of the search; with 200 or more the last is all but certain to.
    /// Such a tree has no fixed optimum: a leaf that held one could be reached first, and end the improvements.
    pub improvements: u64,
    /// Without `improvements`, about this many leaves each improve by 1 on what their finder knew, but never as far
    /// as the optimum. So solutions turn up at an even rate until the planted leaf is reached, on average halfway.
    pub lures: u64,
    /// The percentage of nodes that have a bound, drawn evenly between the optimum and the first solution. Each lure
    /// then closes more of them, so the search's size is not known beforehand. It is ignored with `improvements`.
    pub prunes: u64,
    /// The first child gets at most one part in `1 + lean` of the leaves. Real trees are such combs.
    pub lean: u64,
    /// Solutions are padded to this size with bytes that do not compress.
    pub solution_bytes: u64,
    /// The plan is padded likewise.
    pub plan_bytes: u64,
    /// With any, presolve is so many rounds of so many tiles, which sleep for so many microseconds on average.
    pub tiles: u64,
    pub rounds: u64,
    pub tile_us: u64,
    /// Each has a block of its own of this size, and its output is padded to the next.
    pub input_bytes: u64,
    pub output_bytes: u64,
    /// With any, one tile in 32 is so many times the work, and wants as many threads. Each then says how long it takes.
    pub widest: u64,
    /// With any, each round of tiles ends with a better solution, which differs from the last in about twice so many bytes.
    pub flips: u64,
}

impl Synthetic {
    pub const OPTIMUM: Cost = 1_000_000;

    pub fn new(nodes: u64, seed: u64) -> Self {
        Self {
            nodes: nodes | 1,
            seed,
            pace_us: 0,
            improvements: 0,
            lures: 0,
            prunes: 0,
            lean: 0,
            solution_bytes: 8,
            plan_bytes: 0,
            tiles: 0,
            rounds: 1,
            tile_us: 0,
            input_bytes: 0,
            output_bytes: 0,
            widest: 0,
            flips: 0,
        }
    }

    pub fn is_synthetic(file: &[u8]) -> bool {
        file.starts_with(MAGIC.as_bytes())
    }

    /// Reads the first line. Anything after it is ballast, which makes the file as large as a test needs.
    pub fn parse(file: &[u8]) -> Result<Self, Failure> {
        let line = String::from_utf8_lossy(file.split(|&byte| byte == b'\n').next().unwrap_or_default());
        let fault = |what: &str| Failure(format!("line 1: {what}"));
        let mut tree = Self::new(1, 0);
        for word in line.strip_prefix(MAGIC).ok_or_else(|| fault("not a synthetic tree"))?.split_whitespace()
        {
            let (key, value) = word.split_once('=').unwrap_or((word, ""));
            let (field, most) = match key {
                "nodes" => (&mut tree.nodes, 1 << 60),
                "seed" => (&mut tree.seed, u64::MAX),
                "pace_us" => (&mut tree.pace_us, 1_000_000),
                "improvements" => (&mut tree.improvements, 1_000_000),
                "lures" => (&mut tree.lures, 1_000_000),
                "prunes" => (&mut tree.prunes, 100),
                "lean" => (&mut tree.lean, 16),
                "solution_bytes" => (&mut tree.solution_bytes, 8 << 20),
                "plan_bytes" => (&mut tree.plan_bytes, 64 << 20),
                "tiles" => (&mut tree.tiles, 4096),
                "rounds" => (&mut tree.rounds, 1000),
                "tile_us" => (&mut tree.tile_us, 1_000_000),
                "input_bytes" => (&mut tree.input_bytes, 8 << 20),
                "output_bytes" => (&mut tree.output_bytes, 8 << 20),
                "flips" => (&mut tree.flips, 1 << 20),
                "widest" => (&mut tree.widest, 64),
                _ => return Err(fault(&format!("unknown key `{key}`"))),
            };
            let value = value.parse().ok().filter(|&value| value <= most);
            *field = value.ok_or_else(|| fault(&format!("`{key}` must be a number up to {most}")))?;
        }
        tree.nodes |= 1;
        Ok(tree)
    }

    fn solution(&self, cost: Cost) -> Solution {
        let mut bytes = cost.to_le_bytes().to_vec();
        let length = self.solution_bytes.saturating_sub(8);
        bytes.extend(noise(self.seed ^ if self.flips > 0 { 0 } else { cost }, length));
        for flip in 0..self.flips.min(length) {
            bytes[8 + (mix(mix(cost) ^ flip) % length) as usize] ^= 1;
        }
        Solution { cost, bytes }
    }

    fn plan(&self) -> Vec<u8> {
        noise(self.seed, self.plan_bytes).collect()
    }

    fn price(&self, bytes: &[u8]) -> Option<Cost> {
        let cost = Cost::from_le_bytes(*bytes.first_chunk()?);
        (cost >= Self::OPTIMUM && self.solution(cost).bytes == bytes).then_some(cost)
    }

    /// The subtree that `code` names, if it names one.
    pub fn subtree(&self, code: &[Decision]) -> Option<Subtree> {
        let root =
            Subtree { first_leaf: 0, leaves: self.nodes / 2 + 1, key: mix(self.seed), lean: self.lean };
        code.iter().try_fold(root, |node, &decision| {
            (node.leaves > 1 && node.variable() == decision.variable())
                .then(|| node.child(decision.included()))
        })
    }

    /// The better solution that a search of this whole subtree finds, if any.
    pub fn find(&self, subtree: Subtree, cutoff: Cost) -> Option<Solution> {
        let leaves = self.nodes / 2 + 1;
        let step = |leaves_per_step: u64, floor: Cost| {
            let lucky = mix(subtree.key ^ cutoff) % leaves_per_step.max(1) < subtree.leaves;
            (lucky && cutoff > floor).then(|| self.solution(cutoff - 1))
        };
        if let Some(leaves_per_step) = (leaves / 4 * 3).checked_div(self.improvements) {
            return step(leaves_per_step, Self::OPTIMUM);
        }
        if self.is_planted_in(subtree) {
            return Some(self.solution(Self::OPTIMUM));
        }
        step(leaves.checked_div(self.lures)?, Self::OPTIMUM + 1)
    }

    fn is_planted_in(&self, subtree: Subtree) -> bool {
        let planted = mix(!self.seed) % (self.nodes / 2 + 1);
        (subtree.first_leaf..subtree.first_leaf + subtree.leaves).contains(&planted)
    }

    pub fn is_pruned(&self) -> bool {
        self.prunes > 0 && self.improvements == 0
    }

    /// Only small subtrees have one, as in a real search, or a few draws would decide the size of the whole.
    fn bound(&self, subtree: Subtree) -> Option<Cost> {
        let draw = mix(!subtree.key);
        let is_bounded =
            self.is_pruned() && subtree.leaves <= MOST_BOUNDED_LEAVES && draw % 100 < self.prunes;
        (is_bounded && !self.is_planted_in(subtree))
            .then(|| Self::OPTIMUM + draw / 100 % (2 * self.lures + 2))
    }
}

impl fmt::Display for Synthetic {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            nodes, seed, pace_us, improvements, lures, prunes, lean, solution_bytes, plan_bytes, ..
        } = self;
        write!(f, "{MAGIC} nodes={nodes} seed={seed} pace_us={pace_us} improvements={improvements} ")?;
        if self.tiles > 0 {
            write!(f, "tiles={} rounds={} tile_us={} ", self.tiles, self.rounds, self.tile_us)?;
        }
        if self.input_bytes > 0 {
            write!(f, "input_bytes={} ", self.input_bytes)?;
        }
        if self.output_bytes > 0 {
            write!(f, "output_bytes={} ", self.output_bytes)?;
        }
        if self.widest + self.flips > 0 {
            write!(f, "widest={} flips={} ", self.widest, self.flips)?;
        }
        if prunes + lean > 0 {
            write!(f, "prunes={prunes} lean={lean} ")?;
        }
        writeln!(f, "lures={lures} solution_bytes={solution_bytes} plan_bytes={plan_bytes}")
    }
}

/// A range of leaves.
#[derive(Clone, Copy, Debug)]
pub struct Subtree {
    first_leaf: u64,
    leaves: u64,
    key: u64,
    lean: u64,
}

impl Subtree {
    pub fn nodes(self) -> u64 {
        2 * self.leaves - 1
    }

    /// As large as a vertex number, so that codes are as long as real ones.
    pub fn variable(self) -> u32 {
        (self.key >> 32) as u32 % 10_000
    }

    /// The split is uniformly random, so sibling subtrees often differ tenfold.
    pub fn child(self, included: bool) -> Self {
        let left = 1 + self.key % (self.leaves - 1) / (1 + self.lean);
        let key = mix(self.key ^ u64::from(included));
        if included {
            Self { first_leaf: self.first_leaf, leaves: left, key, ..self }
        } else {
            Self { first_leaf: self.first_leaf + left, leaves: self.leaves - left, key, ..self }
        }
    }
}

fn noise(seed: u64, length: u64) -> impl Iterator<Item = u8> {
    (0..).flat_map(move |word| mix(mix(seed) ^ word).to_le_bytes()).take(length as usize)
}

/// The plan of any problems that have no presolve.
pub struct Parts(pub Vec<Arc<dyn Problem>>);

impl Plan for Parts {
    fn parts(&self) -> &[Arc<dyn Problem>] {
        &self.0
    }

    fn fixed_cost(&self) -> Cost {
        0
    }

    fn assemble(&self, parts: &[&[u8]]) -> Vec<u8> {
        parts.concat()
    }
}

impl Problem for Synthetic {
    fn cost_of(&self, solution: &[u8]) -> Option<Cost> {
        self.price(solution)
    }

    fn first_solution(&self) -> Solution {
        // Room for twice the lures, so that they do not run out before the planted leaf is reached.
        let excess = if self.improvements > 0 { self.improvements } else { 1 + 2 * self.lures };
        self.solution(Self::OPTIMUM + excess)
    }

    fn cursor(self: Arc<Self>) -> Box<dyn Cursor> {
        Box::new(Position { tree: *self, path: Vec::new(), due: None })
    }
}

struct Position {
    tree: Synthetic,
    path: Vec<Subtree>,
    /// When the last node should have ended. Pacing from it keeps oversleeping from adding up.
    due: Option<Instant>,
}

impl Position {
    fn pace(&mut self) {
        let (now, pace) = (Instant::now(), Duration::from_micros(self.tree.pace_us));
        let due = self.due.filter(|&due| now < due + 4 * pace).unwrap_or(now) + pace;
        thread::sleep(due.saturating_duration_since(now));
        self.due = Some(due);
    }
}

impl Cursor for Position {
    fn jump(&mut self, code: &[Decision]) {
        self.path = self.tree.subtree(code).into_iter().collect();
        self.due = None;
    }

    fn expand(&mut self, context: &mut dyn Context) -> Result<Expansion, Failure> {
        let node = *self.path.last().ok_or_else(|| Failure("the code names no node of this tree".into()))?;
        if self.tree.pace_us > 0 {
            self.pace();
        }
        if let Some(bound) = self.tree.bound(node) {
            context.raise_bound(bound);
            if bound >= context.cutoff() {
                return Ok(Expansion::Closed);
            }
        }
        if node.leaves > 1 {
            return Ok(Expansion::Split(Decision::new(node.variable(), true)));
        }
        if let Some(solution) = self.tree.find(node, context.cutoff()) {
            context.offer(solution);
        }
        Ok(Expansion::Closed)
    }

    fn last_work(&self) -> u64 {
        self.tree.pace_us.saturating_mul(1000).max(100)
    }

    fn descend(&mut self, decision: Decision) {
        self.path.extend(self.path.last().map(|node| node.child(decision.included())));
    }

    fn ascend(&mut self) {
        self.path.pop();
    }
}
