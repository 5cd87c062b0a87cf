//! Estimates the nodes under a ledger's open leaves, by probing them.
//!
//! The leaves that matter are large, so they stay open for long and gather many probes. A leaf with none is taken to be like
//! the probed ones of its class: those whose siblings have had about as many nodes. Once the search enters a
//! leaf, its old probes count for ever less beside those of the new leaves below it.

use super::Forecast;
use super::caution::Caution;
use super::forecast::LEAST_SPREAD;
use super::scene::{Kept, Scene};
use crate::estimate::probe::{Probe, Profile};
use crate::{Code, Cost, Decision, Expansion, Ledger, Trie, mix};
use std::collections::{HashMap, VecDeque};
use std::time::Duration;

/// The sizes of subtrees are heavy-tailed, so most samples come out too low, by about this factor.
const SHORTFALL: f64 = 1.2;
/// The logarithm of the spread, with one probe. It falls with the root of their number.
const ONE_PROBE: f64 = 4.0;
/// With as good as this many probes, more would not steady it. Those of a tree of 36 billion nodes erred by a quarter.
const ENOUGH_PROBES: f64 = 10_000.0;
/// Of the sibling's nodes: 1, 4, 16 and so on.
const CLASSES: usize = 32;

/// A hash of a part and a code.
type Key = u64;

pub struct Survey {
    cursor: Kept,
    /// Of open leaves, and of open nodes that were leaves.
    samples: HashMap<Key, Sample>,
    /// Each part's cutoff and method, which the samples are true of.
    terms: Vec<(Cost, u64)>,
    leaves: Vec<Leaf>,
    is_sure: bool,
    attempt: Option<Attempt>,
    /// Times, and the nodes that had been searched by then, over the last quarter of the survey's life.
    pace: VecDeque<(Duration, u64)>,
    began: Option<Duration>,
    caution: Caution,
    random: u64,
}

struct Sample {
    nodes: f64,
    probes: f64,
    profile: Profile,
}

struct Leaf {
    part: usize,
    code: Code,
    key: Key,
    class: usize,
}

struct Attempt {
    part: usize,
    key: Key,
    probe: Probe,
    nodes: f64,
}

/// A number of nodes, and how many probes it is as good as.
#[derive(Clone, Copy, Default)]
struct Size {
    nodes: f64,
    probes: f64,
}

impl Size {
    /// In units of one probe's relative variance.
    fn variance(self) -> f64 {
        if self.nodes > 0.0 { self.nodes * self.nodes / self.probes } else { 0.0 }
    }

    fn plus(self, other: Self) -> Self {
        let (nodes, variance) = (self.nodes + other.nodes, self.variance() + other.variance());
        Self { nodes, probes: if variance > 0.0 { nodes * nodes / variance } else { 0.0 } }
    }

    /// Both are of the same nodes.
    fn pooled(self, other: Self) -> Self {
        let probes = self.probes + other.probes;
        if probes > 0.0 {
            Self { nodes: (self.nodes * self.probes + other.nodes * other.probes) / probes, probes }
        } else {
            self
        }
    }
}

impl Survey {
    pub fn new(seed: u64) -> Self {
        let (cursor, samples, terms, leaves, is_sure, attempt, pace, began, caution) = Default::default();
        Self { cursor, samples, terms, leaves, is_sure, attempt, pace, began, caution, random: mix(seed) }
    }

    pub fn follow(&mut self, ledgers: &[Ledger], now: Duration) {
        let terms: Vec<_> =
            ledgers.iter().map(|ledger| (ledger.cutoff(), ledger.problem().method())).collect();
        if terms.iter().zip(&self.terms).any(|(new, old)| new.1 != old.1) {
            self.pace.clear();
        }
        if terms != self.terms {
            self.caution = Caution::default();
        }
        let (mut old, mut sampling) = (std::mem::take(&mut self.samples), self.attempt.take());
        self.leaves.clear();
        for (part, ledger) in ledgers.iter().enumerate() {
            let is_current = self.terms.get(part) == Some(&terms[part]);
            visit_open(ledger.trie(), root_key(part), 0, &mut Code::new(), &mut |code, key, leaf_class| {
                if is_current {
                    self.samples.extend(old.remove_entry(&key));
                    self.attempt = self.attempt.take().or(sampling.take_if(|attempt| attempt.key == key));
                }
                self.leaves.extend(leaf_class.map(|class| Leaf { part, code: code.to_vec(), key, class }));
            });
        }
        self.terms = terms;
        self.is_sure = self.left(ledgers).probes >= ENOUGH_PROBES;
        self.time(now, ledgers.iter().map(|ledger| ledger.trie().nodes()).fold(0, u64::saturating_add));
    }

    /// False if no probe is needed.
    pub fn step(&mut self, scene: &mut Scene) -> bool {
        let Some(mut attempt) = self.attempt.take().or_else(|| self.next(scene.ledgers)) else {
            return false;
        };
        let Some(cursor) = self.cursor.get() else { return false };
        match scene.within(attempt.part, Cost::MAX, |held| {
            cursor.expand(held).map(|expansion| (expansion, held.gap()))
        }) {
            Ok((Expansion::Interrupted, _)) => {}
            Err(_) => self.cursor = Kept::default(),
            Ok((expansion, gap)) => {
                attempt.nodes += attempt.probe.weight();
                if attempt.probe.advance(expansion, gap, cursor) {
                    self.attempt = Some(attempt);
                } else {
                    let (nodes, probes) =
                        self.samples.get(&attempt.key).map_or((0.0, 0.0), |old| (old.nodes, old.probes));
                    let sample = Sample {
                        nodes: nodes + attempt.nodes,
                        probes: probes + 1.0,
                        profile: attempt.probe.into_profile(),
                    };
                    self.samples.insert(attempt.key, sample);
                }
            }
        }
        true
    }

    /// For the ledgers that were last followed. With no samples it says nothing, and so withdraws the last one.
    pub fn forecast(&mut self, ledgers: &[Ledger]) -> Option<Forecast> {
        let (&(then, before), &(now, done)) = self.pace.front().zip(self.pace.back())?;
        let Size { nodes, probes } = self.left(ledgers);
        Some(Forecast {
            done,
            left: (nodes * SHORTFALL) as f32,
            spread: if probes >= 1.0 {
                (ONE_PROBE / probes.sqrt()).exp().max(LEAST_SPREAD) as f32
            } else {
                f32::INFINITY
            },
            range: self.caution.range(done as f64, nodes * SHORTFALL, probes),
            nodes_per_second: (done.saturating_sub(before) as f64 / (now - then).as_secs_f64().max(1e-9))
                as f32,
        })
    }

    /// Draws a leaf by how unsure its size is.
    fn next(&mut self, ledgers: &[Ledger]) -> Option<Attempt> {
        let guesses = (!self.is_sure).then(|| self.guesses())?;
        let doubt = |leaf: &Leaf| {
            // One unlucky probe must not rule a leaf out.
            let own = self.sampled(leaf.key).unwrap_or_default();
            let Size { nodes, probes } = own.pooled(Size { probes: 1.0, ..guesses[leaf.class] });
            (nodes + like_its_sibling(leaf.class)) / probes.sqrt()
        };
        let doubts: Vec<f64> = self.leaves.iter().map(doubt).collect();
        self.random = self.random.wrapping_add(1);
        let mut draw = doubts.iter().sum::<f64>() * (mix(self.random) as f64 / u64::MAX as f64);
        let index = doubts.iter().position(|doubt| {
            draw -= doubt;
            draw <= 0.0
        });
        let Leaf { part, ref code, key, .. } = self.leaves[index?];
        self.cursor.renew(part, &ledgers[part]).jump(code);
        let profile =
            self.samples.get(&key).map_or_else(|| Profile::new(self.random), |sample| sample.profile.clone());
        Some(Attempt { part, key, probe: Probe::new(profile), nodes: 0.0 })
    }

    fn sampled(&self, key: Key) -> Option<Size> {
        self.samples.get(&key).map(|&Sample { nodes, probes, .. }| Size { nodes: nodes / probes, probes })
    }

    /// For each class, the size of a leaf that has no probe. All of them share the probed leaves' evidence.
    fn guesses(&self) -> [Size; CLASSES] {
        let mut classes = [(0.0, 0.0, 0.0f64); CLASSES];
        for leaf in &self.leaves {
            let (nodes, probed, unprobed) = &mut classes[leaf.class];
            match self.sampled(leaf.key) {
                Some(size) => (*nodes, *probed) = (*nodes + size.nodes, *probed + 1.0),
                None => *unprobed += 1.0,
            }
        }
        std::array::from_fn(|class| match classes[class] {
            // With nothing else to go by, it is as large as its sibling.
            (_, 0.0, unprobed) => Size { nodes: like_its_sibling(class), probes: 0.25 / unprobed.max(1.0) },
            (nodes, probed, unprobed) => {
                Size { nodes: nodes / probed, probes: probed / unprobed.max(probed) }
            }
        })
    }

    fn left(&self, ledgers: &[Ledger]) -> Size {
        let (guesses, mut leaves) = (self.guesses(), self.leaves.iter());
        let parts = ledgers.iter().enumerate();
        let parts = parts.map(|(part, ledger)| {
            self.left_under(ledger.trie(), root_key(part), &mut || {
                leaves.next().map_or(Size::default(), |leaf| guesses[leaf.class])
            })
        });
        parts.fold(Size::default(), Size::plus)
    }

    /// `guess` is called for each open leaf in turn.
    fn left_under(&self, node: &Trie, key: Key, guess: &mut dyn FnMut() -> Size) -> Size {
        let Some(split) = node.split() else {
            return if node.is_finished() { Size::default() } else { self.sampled(key).unwrap_or(guess()) };
        };
        let children =
            split.branches().map(|(decision, child)| self.left_under(child, child_key(key, decision), guess));
        let below = children.fold(Size::default(), Size::plus);
        let Some(whole) = self.sampled(key) else { return below };
        let nodes = (whole.nodes - node.nodes() as f64).max(0.0);
        // Its error is that of the whole, so it matters less as less is left. One lucky probe makes far too much seem left.
        let weight = nodes * nodes.min(below.nodes) / whole.nodes.powi(2);
        below.pooled(Size { nodes, probes: whole.probes * weight })
    }

    fn time(&mut self, now: Duration, done: u64) {
        let window = now.saturating_sub(*self.began.get_or_insert(now)) / 4;
        // The last is always the latest, and the others are spaced out.
        if self.pace.len() > 1 && now.saturating_sub(self.pace[self.pace.len() - 2].0) < window / 16 {
            self.pace.pop_back();
        }
        self.pace.push_back((now.max(self.pace.back().map_or(now, |&(last, _)| last)), done));
        while self.pace.len() > 2 && now.saturating_sub(self.pace[1].0) >= window {
            self.pace.pop_front();
        }
    }
}

fn like_its_sibling(class: usize) -> f64 {
    2.0 * 4f64.powi(class as i32)
}

fn root_key(part: usize) -> Key {
    mix(part as u64)
}

fn child_key(parent: Key, decision: Decision) -> Key {
    mix(parent.rotate_left(1) ^ (u64::from(decision.variable()) << 1 | u64::from(decision.included())))
}

/// Visits each open node in which work is wanted. A leaf comes with its class.
fn visit_open(
    node: &Trie,
    key: Key,
    sibling_nodes: u64,
    code: &mut Code,
    visit: &mut impl FnMut(&[Decision], Key, Option<usize>),
) {
    if node.is_finished() {
        return;
    }
    visit(code, key, node.split().is_none().then(|| sibling_nodes.max(1).ilog(4) as usize));
    let Some(split) = node.split() else { return };
    for (decision, child) in split.branches() {
        let sibling = &split.children[usize::from(!decision.included())];
        let sibling_nodes = if child.split().is_none() && !child.is_finished() { sibling.nodes() } else { 0 };
        code.push(decision);
        visit_open(child, child_key(key, decision), sibling_nodes, code, visit);
        code.pop();
    }
}
