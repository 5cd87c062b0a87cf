//! The graph that a model becomes again, and what its edges stand for.

use super::edits::Books;
use super::model::Model;
use super::sites::{self, Map};
use crate::disjoint_sets::DisjointSets;
use crate::graph::{Edge, Role, TOO_DEAR, Vertex};
use crate::radius::radius;
use crate::tuning::PROBE_MOST_PRIZES_PER_TERMINAL;
use proof::format::{Edit, Probing};
use rayon::slice::ParallelSliceMut;
use search::Cost;
use std::sync::atomic::AtomicBool;

pub(crate) struct Kernel {
    pub step: Probing,
    /// What each of its streets stands for.
    pub names: Vec<u32>,
    /// Of its terminals and then of its sites, in their order.
    pub roles: Vec<Role>,
    /// A terminal whose edges carry a toll, so that it can be shown to be a group.
    pub hanger: Option<Vertex>,
    pub notes: Notes,
}

/// What the edits have done to the map's edges. Those keep their numbers as names, and joined edges count on from there.
pub(crate) struct Notes {
    first_joined: u32,
    pub joins: Vec<[u32; 2]>,
    /// A tree that reaches such an edge has it, unless it has one of these vertices. The last is decided first.
    pub folds: Vec<(u32, Vec<Vertex>)>,
    roles: Vec<Role>,
    has_prizes: bool,
    /// What it costs to lay every street of the map. A tree that passes through a site of the kernel pays a toll of more,
    /// so a tree of all the map's vertices can stand for it.
    forest: Cost,
    /// Then it pays what the map's own tolls leave room for, if that is less.
    has_lean_tolls: bool,
}

impl Notes {
    pub(super) fn new(map: &impl Map, forest: Cost) -> Self {
        let roles = (0..map.vertex_count() as Vertex).map(|vertex| map.role(vertex));
        Self {
            first_joined: map.edge_limit(),
            forest,
            has_lean_tolls: map.has_lean_tolls(),
            joins: Vec::new(),
            folds: Vec::new(),
            has_prizes: roles.clone().any(|role| matches!(role, Role::Prize | Role::Relay)),
            // A leaf that stays a terminal of the model is one that the tree hangs from.
            roles: roles.map(|role| if role.is_leaf() { Role::HangingHub } else { role }).collect(),
        }
    }
}

impl Books for Notes {
    fn join(&mut self, halves: [u32; 2]) -> u32 {
        self.joins.push(halves);
        self.first_joined + self.joins.len() as u32 - 1
    }

    fn fold(&mut self, edge: u32, rivals: &[Vertex]) {
        self.folds.push((edge, rivals.to_vec()));
    }

    fn merge(&mut self, kept: Vertex, gone: Vertex) {
        self.roles[kept as usize] = self.roles[kept as usize].merged(self.roles[gone as usize]);
    }
}

impl Kernel {
    /// `None` if its tolls would not fit, or it is stopped.
    pub(super) fn of(model: Model, edits: Vec<Edit>, notes: Notes, stop: &AtomicBool) -> Option<Self> {
        let streets = streets_of(&model);
        let (ample, vertices) = (1 + notes.forest.max(forest(&model, &streets)), model.vertices().len());
        let terminals = Vec::from_iter(model.vertices().filter(|&vertex| model[vertex].is_terminal));
        let role_of = |terminal: Vertex| notes.roles[terminal as usize];

        // What is left out goes to the hub if much may be. Otherwise it goes to the nearest terminal, and is a group.
        let prizes = model.vertices().filter(|&vertex| model[vertex].prize > 0).count();
        let needs_hub = terminals.len() == 1
            || notes.has_prizes && prizes > PROBE_MOST_PRIZES_PER_TERMINAL * terminals.len();
        let hub = terminals.iter().copied().find(|&terminal| needs_hub && role_of(terminal).is_hub());
        let hanger =
            terminals.iter().copied().find(|&terminal| !needs_hub && role_of(terminal) == Role::HangingHub);
        let nearest =
            nearest(&model, terminals.iter().copied().filter(|&terminal| hanger != Some(terminal)).collect());
        let offset = model.offset as Cost;
        let sites = sites::pack(model, |vertex| hub.unwrap_or(nearest[vertex as usize]), stop)?;

        let role = |&terminal: &Vertex| match role_of(terminal) {
            role if role.is_hub() && hub != Some(terminal) => Role::Terminal,
            role => role.max(Role::Terminal),
        };
        let role_of_site = |links: &Vec<(Vertex, Cost)>| match links.last() {
            Some(link) if Some(link.0) == hub => Role::Prize,
            _ => Role::Group,
        };
        let roles = terminals.iter().map(role).chain(sites.iter().map(role_of_site)).collect();
        let toll = offset.checked_div(sites.len() as Cost).map_or(ample, |most| most.min(ample));
        let lines = || streets.iter().map(|&(cost, ends, _)| Edge { ends, cost }).collect();
        (toll == ample || notes.has_lean_tolls && toll > 2 * radius(vertices, lines())).then_some(())?;
        let fixed = Some(offset - toll * sites.len() as Cost).filter(|&fixed| fixed < TOO_DEAR)?;
        let (names, streets) = streets.into_iter().map(|(cost, ends, name)| (name, (ends, cost))).unzip();
        Some(Self {
            step: Probing { edits, fixed, streets, terminals, sites, toll },
            names,
            roles,
            hanger,
            notes,
        })
    }
}

/// Cheapest first, with their ends and names.
fn streets_of(model: &Model) -> Vec<(Cost, [Vertex; 2], u32)> {
    let mut streets = Vec::new();
    for from in model.vertices() {
        let ways = model[from].ways.iter().filter(|way| from < way.to);
        streets.extend(ways.map(|way| (way.cost as Cost, [from, way.to], way.name)));
    }
    streets.par_sort_unstable();
    streets
}

fn forest(model: &Model, streets: &[(Cost, [Vertex; 2], u32)]) -> Cost {
    let mut sets = DisjointSets::new(model.vertices().len());
    streets.iter().filter(|street| sets.join(street.1)).map(|street| street.0).sum()
}

/// For each vertex, the one of these that is fewest streets away.
fn nearest(model: &Model, mut queue: Vec<Vertex>) -> Vec<Vertex> {
    let (mut nearest, mut visited) = (vec![Vertex::MAX; model.vertices().len()], 0);
    queue.iter().for_each(|&terminal| nearest[terminal as usize] = terminal);
    while let Some(&vertex) = queue.get(visited) {
        for way in &model[vertex].ways {
            if nearest[way.to as usize] == Vertex::MAX {
                nearest[way.to as usize] = nearest[vertex as usize];
                queue.push(way.to);
            }
        }
        visited += 1;
    }
    nearest
}
