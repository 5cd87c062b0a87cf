//! The one gate between an answer and its plan: nothing is drawn, billed or compared that the checker has not passed.

use super::division::Edges;
use crate::ImportError;
use crate::amounts::decimal;
use crate::model::ties::Forced;
use api::{Answer, Decimal, Status};
use rayon::prelude::*;
use std::borrow::Cow;
use steiner::format::plans::{self, Listed};
use steiner::format::{Amount, Scale, start};
use steiner::graph::Edge;
use steiner::{DisjointSets, Instance};

/// An answer with no tree, or with one that keeps all its file's rules and costs what it says.
#[derive(Clone)]
pub struct Passed<'a> {
    answer: Cow<'a, Answer>,
    /// The places of its edges in a file in pieces, if they stand for its list. They take a sixth of the memory.
    numbers: Option<Vec<u32>>,
}

impl std::ops::Deref for Passed<'_> {
    type Target = Answer;

    fn deref(&self) -> &Answer {
        &self.answer
    }
}

fn refusal(why: impl std::fmt::Display) -> ImportError {
    ImportError(format!("the checker refuses its tree: {why}"))
}

/// `None` if it has no tree.
fn claim(answer: &Answer) -> Result<Option<proof::Answer<'_>>, ImportError> {
    let Some(edges) = &answer.edges else { return Ok(None) };
    Ok(Some(proof::Answer {
        edges: edges.par_iter().map(|(from, to, cost)| ([*from, *to], cost.as_str())).collect(),
        cost: answer.cost.as_ref().ok_or_else(|| refusal("it has no cost"))?.as_str(),
        lower_bound: answer.lower_bound.as_ref().map(Decimal::as_str),
        says_optimal: answer.status == Status::Optimal,
        rounded: None,
    }))
}

/// A forced route is drawn even where the tree has only its ends. Release 0.6 did not [tie](crate::model::ties) those.
fn ensure_forced_routes_fit(file: &[u8], claim: &proof::Answer) -> Result<(), ImportError> {
    let forced = Forced::of(file);
    if forced.is_empty() {
        return Ok(());
    }
    let instance = Instance::read(file).map_err(refusal)?;
    let mut trees = DisjointSets::new(instance.graph().vertex_count());
    for (ends, _) in &claim.edges {
        if let [Some(from), Some(to)] = ends.map(|end| instance.vertex_of(end)) {
            trees.join([from, to]);
        }
    }
    match forced.ends(&instance).into_iter().any(|ends| trees.join(ends.map(|end| end as u32))) {
        true => {
            Err(ImportError("two exchanges feed the ends of a forced route; make the variant again".into()))
        }
        false => Ok(()),
    }
}

impl<'a> Passed<'a> {
    pub fn new(file: &[u8], answer: &'a Answer) -> Result<Self, ImportError> {
        Self::of(file, Cow::Borrowed(answer))
    }

    pub fn owning(file: &[u8], answer: Answer) -> Result<Self, ImportError> {
        Self::of(file, Cow::Owned(answer))
    }

    fn of(file: &[u8], answer: Cow<'a, Answer>) -> Result<Self, ImportError> {
        let file = start::split(file).1;
        if let Some(claim) = claim(&answer)? {
            claim.check(file).map_err(refusal)?;
            ensure_forced_routes_fit(file, &claim)?;
        }
        Ok(Self { answer, numbers: None })
    }

    /// For a job that read its file as `instance`. One of an earlier release may have tolls that are now only comments.
    pub fn of_job(file: &[u8], instance: &Instance, answer: Answer) -> Result<Self, ImportError> {
        let tolls = instance.tolls();
        if tolls.total() == 0 || Passed::new(file, &answer).is_ok() {
            return Self::owning(file, answer);
        }
        let gross = |cost: &Decimal, toll| decimal(&Amount::parse(cost.as_str())?.plus(toll));
        let edge =
            |&(from, to, ref cost): &api::Edge| Some((from, to, gross(cost, tolls.between(from, to))?));
        let edges = answer.edges.as_ref().map(|edges| edges.iter().filter_map(edge).collect());
        let cost = answer.cost.as_ref().and_then(|cost| gross(cost, tolls.total()));
        Self::owning(file, Answer { edges, cost, ..Answer::default() })?;
        Ok(Self { answer: Cow::Owned(answer), numbers: None })
    }

    pub fn without_a_tree(answer: Answer) -> Self {
        Self { answer: Cow::Owned(Answer { edges: None, ..answer }), numbers: None }
    }

    /// For a file in pieces. The edges at these places in it stand for the answer's own.
    pub fn numbered(file: &[u8], answer: &Answer, numbers: &[u32]) -> Result<Self, ImportError> {
        let edges = InPieces::at(file, numbers).ok_or_else(|| refusal("the file has no such edges"))?;
        let whole = || Self::owning(file, Answer { edges: Some(edges.listed()), ..answer.clone() });
        Self::piecewise(file, answer, &edges).map_or_else(whole, Ok)
    }

    /// The same without the file's graph. `None` also where only that could tell.
    pub fn piecewise(file: &[u8], answer: &Answer, edges: &InPieces) -> Option<Self> {
        let laying = proof::check_piecewise(start::split(file).1, edges).ok()??;
        (laying.units == edges.1.parse(answer.cost.as_ref()?.as_str())?.into()).then_some(())?;
        let answer = Answer { edges: Some(Vec::new()), ..answer.clone() };
        Some(Self { answer: Cow::Owned(answer), numbers: Some(laying.edges) })
    }

    pub fn into_answer(self) -> Answer {
        self.answer.into_owned()
    }

    pub(super) fn edges(&self) -> Option<Edges<'_>> {
        self.numbers.as_deref().map(Edges::Numbered).or(self.edges.as_deref().map(Edges::Listed))
    }

    /// Its edges as they are in `other`, which has those of its own `file` at other prices. Both are in pieces.
    pub(crate) fn repriced(&self, file: &[u8], other: &[u8]) -> Option<Vec<api::Edge>> {
        let laying = proof::check_piecewise(start::split(file).1, &claim(self).ok()??).ok()??;
        Some(InPieces::at(other, &laying.edges)?.listed())
    }
}

/// Some edges of a file in pieces, and its scale.
pub struct InPieces(pub Listed, pub Scale);

impl InPieces {
    fn at(file: &[u8], numbers: &[u32]) -> Option<Self> {
        let file = pieces::File::open(start::split(file).1).ok()?;
        let mut bitmap = vec![0u8; file.manifest.total(|piece| piece.edges).div_ceil(8) as usize];
        for &edge in numbers {
            *bitmap.get_mut(edge as usize / 8)? |= 1 << (edge % 8);
        }
        Some(Self(plans::of_edges(&file, &bitmap)?, Scale { places: file.manifest.facts.decimals }))
    }

    pub fn listed(&self) -> Vec<api::Edge> {
        let listed = |&(_, Edge { ends, cost }): &(_, Edge)| {
            (ends[0] + 1, ends[1] + 1, decimal(&self.1.amount(cost)).expect("an amount is a number"))
        };
        self.0.par_iter().map(listed).collect()
    }
}

impl proof::Edges for InPieces {
    fn count(&self) -> usize {
        self.0.len()
    }

    fn ends(&self, edge: usize) -> [u32; 2] {
        self.0[edge].1.ends.map(|end| end + 1)
    }

    fn units(&self, edge: usize, _: u32) -> Option<u64> {
        Some(self.0[edge].1.cost)
    }

    fn shown(&self, edge: usize) -> String {
        self.1.format(self.0[edge].1.cost)
    }
}
