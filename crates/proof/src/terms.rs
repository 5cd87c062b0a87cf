//! The terms of a file's exchanges: their capacities, and the candidates that may stay closed.

use crate::rejection::{ensure, rejection};
use crate::sets::Sets;
use crate::sites::Sites;
use crate::units::Ends;
use crate::{Checked, Cost, Vertex};
use std::collections::BTreeMap;

#[derive(Default)]
pub(crate) struct Listed {
    pub capacities: Vec<(Vertex, u32)>,
    pub premises: Vec<(Vertex, u32)>,
    pub gates: Vec<Vertex>,
    /// Each with its gate.
    pub yards: Vec<Ends>,
}

/// A plan touches its plot and its yards only if it has the one edge of its gate, which is a root.
#[derive(Clone, Copy)]
pub(crate) struct Candidate {
    pub gate: Vertex,
    pub plot: Vertex,
    pub cost: Cost,
}

pub(crate) struct Terms {
    pub capacities: BTreeMap<Vertex, u32>,
    /// Of each vertex.
    pub premises: Vec<u32>,
    /// In the order of their gates.
    pub candidates: Vec<Candidate>,
    /// The gates, plots and yards, each with the number of its candidate.
    pub grounds: BTreeMap<Vertex, usize>,
    /// For each vertex, one that stands for all that edges join it to.
    pub networks: Vec<Vertex>,
}

impl Terms {
    pub fn new(listed: Listed, sites: &Sites) -> Checked<Self> {
        let is_site = |vertex: &Vertex| sites.required.contains(vertex) || sites.prizes.contains_key(vertex);
        let mut premises = vec![0; sites.vertex_count];
        let usual = sites.required.difference(&sites.roots).chain(sites.prizes.keys());
        usual.for_each(|&site| premises[site as usize] = 1);
        let (capacities, own) =
            (BTreeMap::from_iter(listed.capacities.clone()), BTreeMap::from_iter(listed.premises.clone()));
        let is_once = capacities.len() == listed.capacities.len() && own.len() == listed.premises.len();
        ensure!(is_once, "a vertex has two capacities, or two counts of premises");
        ensure!(own.keys().all(is_site), "a vertex with premises is no site");
        own.into_iter().for_each(|(site, count)| premises[site as usize] = count);
        let mut named = capacities.keys().chain(&listed.gates);
        ensure!(
            !sites.roots.is_empty() && named.all(|own| sites.roots.contains(own)),
            "an exchange is no root"
        );
        ensure!(listed.gates.iter().all(|&gate| premises[gate as usize] == 0), "a gate has premises");

        let mut edges = BTreeMap::from_iter(listed.gates.iter().map(|&gate| (gate, Vec::new())));
        let mut sets = Sets::new(sites.vertex_count);
        for &([a, b], cost) in &sites.edges {
            sets.join(a, b, 0);
            for (gate, plot) in [(a, b), (b, a)] {
                edges.get_mut(&gate).into_iter().for_each(|own| own.push(Candidate { gate, plot, cost }));
            }
        }
        let only = |own: Vec<Candidate>| match own[..] {
            [only] if !is_site(&only.plot) && !sites.groups.contains(&only.plot) => Ok(only),
            _ => Err(rejection!("a gate has no single edge to a junction")),
        };
        let candidates = edges.into_values().map(only).collect::<Checked<Vec<_>>>()?;
        let gates = BTreeMap::from_iter(candidates.iter().map(|own| (own.plot, own.gate)));
        let is_apart = |[plot, other]: Ends| {
            gates.get(&plot).is_none_or(|&gate| {
                other == gate || !sites.roots.contains(&other) && !gates.contains_key(&other)
            })
        };
        let are_apart = sites.edges.iter().all(|&([a, b], _)| is_apart([a, b]) && is_apart([b, a]));
        ensure!(are_apart && gates.len() == candidates.len(), "a candidate is next to another exchange");
        let ends =
            candidates.iter().enumerate().flat_map(|(number, own)| [(own.gate, number), (own.plot, number)]);
        let mut grounds = BTreeMap::from_iter(ends);
        for [yard, gate] in listed.yards {
            let number = candidates.binary_search_by_key(&gate, |own| own.gate).ok();
            let number = number.filter(|_| !is_site(&yard) && !sites.groups.contains(&yard));
            ensure!(
                number.is_some_and(|own| grounds.insert(yard, own).is_none()),
                "a yard is no junction of one gate"
            );
        }
        let networks = (0..sites.vertex_count as Vertex).map(|vertex| sets.root(vertex)).collect();
        Ok(Self { capacities, premises, candidates, grounds, networks })
    }

    /// Of edges that are otherwise a plan, so that no tree has two roots.
    pub fn ensure_kept(&self, plan: &[Ends], number: &dyn Fn(Vertex) -> u32) -> Checked {
        let (mut sets, mut is_touched) = (Sets::new(self.premises.len()), vec![false; self.premises.len()]);
        plan.iter().for_each(|&[a, b]| _ = sets.join(a, b, 0));
        plan.iter().flatten().for_each(|&end| is_touched[end as usize] = true);
        for (&vertex, &own) in &self.grounds {
            let is_kept = is_touched[self.candidates[own].gate as usize] || !is_touched[vertex as usize];
            ensure!(is_kept, "cable passes vertex {}, though its exchange is closed", number(vertex));
        }
        let mut loads = vec![0u64; self.premises.len()];
        (0..)
            .zip(&self.premises)
            .for_each(|(vertex, &own)| loads[sets.root(vertex) as usize] += u64::from(own));
        for (&root, &capacity) in &self.capacities {
            let load = loads[sets.root(root) as usize];
            ensure!(
                load <= capacity.into(),
                "vertex {} serves {load} premises, but its capacity is {capacity}",
                number(root)
            );
        }
        Ok(())
    }
}
