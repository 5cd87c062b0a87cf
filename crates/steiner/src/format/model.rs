//! The one graph that is solved, whatever the file asks.
//!
//! A group is a terminal that must be a leaf, and a prize is one more edge of a leaf: to the root, at the prize. All of a
//! leaf's edges carry a *toll* that is dearer than any way round it (Duin and Volgenant 1987). So no distance runs through
//! a leaf, and a technique that ignores the vertices' [roles](Role) is sound as it stands.
//!
//! The checker builds the same graph, vertex for vertex, from the rules in `crates/proof/spec/certificate.md`.

use super::large::{self, Forest};
use super::tariff::Tariff;
use super::{Sites, disguise, penalties};
use crate::bitmap;
use crate::disjoint_sets::DisjointSets;
use crate::graph::{Edge, Graph, Role, TOO_DEAR, Vertex, capped_sum};
use crate::heuristic::{Tree, quick_tree};
use crate::lists::{listed, mapped};
use crate::radius::radius;
use crate::share::lock;
use proof::format::Leaf;
use search::Cost;
use smallvec::SmallVec;
use std::panic::UnwindSafe;
use std::sync::{Arc, LazyLock, Mutex};

#[derive(Clone, Debug)]
pub struct Model {
    /// The file's vertices and edges come first, in its order. An edge that no plan can use is a loop.
    pub graph: Arc<Graph>,
    /// For the leaves that the checker does not know from the file.
    pub witnesses: Arc<[Leaf]>,
    /// The terminal that the prizes' edges lead to, or else any.
    pub root: Option<Vertex>,
    /// What every tree pays beyond the cost of its plan.
    pub offset: Cost,
    /// Then a tree that is far from optimal may stand for no plan, though it is below the ceiling.
    pub has_lean_tolls: bool,
    /// The tolls and a plan fit only since the [`penalties`] were left out.
    pub lacks_penalties: bool,
    /// Where a hub that hangs holds the empty plan.
    nowhere: Option<Vertex>,
    /// The simplest plan's tree. No dearer one is a solution. `None` if every tree is.
    pub ceiling: Option<Arc<Tree>>,
    last_read: Arc<Mutex<Option<Reading>>>,
}

/// Whoever only draws or changes a map needs none, and it is half of a parse.
pub type LazyModel = LazyLock<Model, Box<dyn FnOnce() -> Model + Send + UnwindSafe>>;

/// A solution's bytes, and their tree.
type Reading = (Box<[u8]>, Tree);

impl Model {
    pub fn new(file: &Arc<Graph>, sites: &Sites) -> Self {
        if sites.are_plain() {
            let (roles, witnesses) = disguise::recognise(file);
            return Self {
                graph: if roles.is_empty() {
                    file.clone()
                } else {
                    Graph::clone(file).with_roles(roles).into()
                },
                witnesses: witnesses.into(),
                root: file.terminals().first().copied(),
                offset: 0,
                ceiling: None,
                has_lean_tolls: false,
                lacks_penalties: false,
                nowhere: None,
                last_read: Arc::default(),
            };
        }
        let whole = Self::built(Builder::new(file, sites));
        if whole.offset < TOO_DEAR && whole.ceiling.as_ref().is_none_or(|tree| tree.cost < TOO_DEAR) {
            return whole;
        }
        // A peer allows for one model while it reads a file.
        drop(whole);
        Self::without_penalties(file, sites).unwrap_or_else(|| Self::built(Builder::new(file, sites)))
    }

    /// Whether its tolls are lean, if the simplest plan surely fits with them. That takes a third as long as the model.
    pub fn surely_fits(file: &Graph, sites: &Sites) -> Option<bool> {
        let builder = (!sites.are_plain() && !sites.roots.is_empty()).then(|| Builder::new(file, sites))?;
        let of_prizes = builder.tolls.leaf.saturating_mul(sites.prizes.len() as Cost);
        (capped_sum([builder.offset, of_prizes, builder.most]) < TOO_DEAR).then_some(builder.tolls.is_lean)
    }

    pub fn lazy(file: &Arc<Graph>, sites: &Arc<Sites>) -> LazyModel {
        let (file, sites) = (file.clone(), sites.clone());
        LazyModel::new(Box::new(move || Self::new(&file, &sites)))
    }

    /// `None` if the file has none, or no plan without them.
    pub fn without_penalties(file: &Graph, sites: &Sites) -> Option<Self> {
        penalties::left_out(file, sites).find_map(|(file, sites)| {
            let builder = Builder::new(&file, &sites);
            let has_plan = builder.homes.iter().any(Option::is_some);
            has_plan.then(|| Self { lacks_penalties: true, ..Self::built(builder) })
        })
    }

    fn built(mut builder: Builder) -> Self {
        builder.add_edges();
        let (sites, hub) = (builder.sites, builder.add_hub());
        builder.add_prizes(hub);
        let Builder { vertices, mut edges, roles, offset, mut simplest, homes, tolls, root, .. } = builder;
        drop(homes);
        edges.shrink_to_fit();
        let graph = Graph::of_file(vertices, edges, roles.iter().map(|&(terminal, _)| terminal).collect())
            .with_roles(roles);
        simplest.resize(vertices, false);
        graph.terminals().iter().for_each(|&terminal| simplest[terminal as usize] = true);
        let ceiling = large::spanning(&graph, &simplest).map(Arc::new);
        // With no prizes the hub only repeats the file's first group. As one more group, it is no root for all else.
        let is_idle = graph.role(hub) == Role::HangingHub && sites.prizes.iter().all(|prize| prize.cost == 0);
        let witness = is_idle.then(|| disguise::at_most_one_of(&graph, hub, graph.neighbours(hub))).flatten();
        let graph = graph.with_roles(witness.iter().map(|_| (hub, Role::Group)));
        Self {
            last_read: Arc::default(),
            ceiling,
            graph: graph.into(),
            witnesses: witness.into_iter().collect(),
            root: Some(hub),
            has_lean_tolls: tolls.is_lean,
            lacks_penalties: false,
            nowhere: root.is_none().then_some(hub + 1),
            offset,
        }
    }

    /// As [`bitmap::tree_of`]. The last is kept, since each layer that a solution passes reads it for itself.
    pub fn tree_of(&self, bytes: &[u8]) -> Option<Tree> {
        if let Some((_, tree)) = lock(&self.last_read).as_ref().filter(|(last, _)| **last == *bytes) {
            return Some(tree.clone());
        }
        let tree = large::spanning(&self.graph, &bitmap::unpack(&self.graph, bytes)?)?;
        *lock(&self.last_read) = Some((bytes.into(), tree.clone()));
        Some(tree)
    }

    /// Whether a solution can cost so much.
    pub fn affords(&self, cost: Cost) -> bool {
        cost < TOO_DEAR && self.ceiling.as_ref().is_none_or(|ceiling| cost <= ceiling.cost)
    }

    /// Whether the tree is a solution.
    pub fn admits(&self, tree: &Tree) -> bool {
        self.affords(tree.cost) && (!self.has_lean_tolls || self.pays_each_toll_once(tree))
    }

    /// Whether these bytes are a tree that is cheap enough, and yet no solution.
    pub fn is_shortcut(&self, bytes: &[u8]) -> bool {
        self.has_lean_tolls && self.tree_of(bytes).is_some_and(|tree| !self.pays_each_toll_once(&tree))
    }

    fn pays_each_toll_once(&self, tree: &Tree) -> bool {
        let is_site = |&at: &Vertex| self.graph.is_leaf(at) && Some(at) != self.root;
        let is_added = |&at: &Vertex| self.nowhere.is_some() && [self.root, self.nowhere].contains(&Some(at));
        let edges = || tree.edges.iter().map(|&edge| self.graph.edges()[edge as usize].ends);
        let hangings = edges().filter(|ends| ends.iter().any(is_added) && !ends.iter().any(is_site));
        edges().flatten().filter(is_site).count() == self.graph.leaves().filter(is_site).count()
            && hangings.count() <= 1
    }

    /// A solution, unless the costs overflow. `None` if there is no tree.
    pub fn fallback(&self) -> Option<Tree> {
        self.ceiling.as_deref().cloned().or_else(|| quick_tree(&self.graph))
    }
}

struct Builder<'a> {
    file: &'a Graph,
    sites: &'a Sites,
    /// For each vertex that a plan can hold, groups aside, a name for all that it can be joined to.
    homes: Vec<Option<Vertex>>,
    /// A terminal that is no group, and a root if there is any.
    root: Option<Vertex>,
    tolls: Tariff,
    /// More than the simplest plan costs.
    most: Cost,
    /// The vertices of the simplest plan.
    simplest: Vec<bool>,
    vertices: usize,
    edges: Vec<Edge>,
    /// Of the terminals. The last for each prevails.
    roles: Vec<(Vertex, Role)>,
    offset: Cost,
}

impl<'a> Builder<'a> {
    fn new(file: &'a Graph, sites: &'a Sites) -> Self {
        let mut is_group = vec![false; file.vertex_count()];
        sites.groups.iter().for_each(|&group| is_group[group as usize] = true);
        let (groups, others): (Vec<_>, Vec<_>) =
            file.terminals().iter().partition(|&&at| is_group[at as usize]);
        let root = sites.roots.first().or(others.first()).copied();
        let trunk = |edge: &&Edge| !edge.ends.iter().any(|&end| is_group[end as usize]);
        let is_large = Graph::is_large(file.edges());
        let mut lines = listed(is_large, file.edges().len(), |own, lines| {
            lines.extend(file.edges()[own].iter().filter(trunk))
        });
        lines.extend(between_roots(sites));
        let large = is_large.then(|| Forest::of(file.vertex_count(), &lines, |_| true));
        let (forest, homes) = match &large {
            Some(Forest { edges, roots }) => (
                capped_sum(edges.iter().map(|&edge| lines[edge as usize].cost)),
                homes(file, &is_group, roots),
            ),
            None => {
                lines.sort_unstable_by_key(|edge| edge.cost);
                let mut sets = DisjointSets::new(file.vertex_count());
                let forest =
                    capped_sum(lines.iter().filter(|edge| sets.join(edge.ends)).map(|edge| edge.cost));
                let sets = Vec::from_iter((0..file.vertex_count() as Vertex).map(|vertex| sets.find(vertex)));
                (forest, homes(file, &is_group, &sets))
            }
        };

        let is_home = |vertex: Vertex| homes[vertex as usize].is_some();
        let drop = |&group: &Vertex| {
            let drops = file.neighbours(group).iter().filter(|next| is_home(next.vertex));
            let mut drops: SmallVec<[_; 8]> = drops.map(|next| (next.vertex, next.cost)).collect();
            // Of parallel edges only the cheapest counts.
            drops.sort_unstable();
            drops.dedup_by_key(|&mut (place, _)| place);
            drops.into_iter().map(|(_, cost)| cost).max().unwrap_or(0)
        };
        let needs_cable = !groups.is_empty() || others.len() > sites.roots.len().max(1);
        let drops =
            listed(is_large, groups.len(), |own, sums| sums.push(capped_sum(groups[own].iter().map(drop))));
        let cable = drops.into_iter().chain(needs_cable.then_some(forest));
        let dear = capped_sum(sites.prizes.iter().map(|prize| prize.cost).chain(cable).chain([1]));
        let first_home = homes.iter().flatten().next().filter(|_| needs_cable);
        let mut simplest: Vec<_> =
            homes.iter().map(|home| home.is_some() && home.as_ref() == first_home).collect();
        if file.terminals().is_empty() {
            sites.best_alone().into_iter().for_each(|site| simplest[site as usize] = true);
        }
        let prizes = sites.prizes.iter().filter(|prize| prize.cost > 0).count();
        let leaves = groups.len() + prizes + usize::from(file.terminals().is_empty());
        let mut builder = Self {
            file,
            sites,
            root,
            tolls: Tariff::new(leaves, root.is_some(), forest, dear, |least| {
                detour(file, sites, &homes, (lines, large), least)
            }),
            most: capped_sum([forest, dear]),
            simplest,
            vertices: file.vertex_count(),
            edges: Vec::new(),
            roles: file
                .terminals()
                .iter()
                .map(|&at| (at, if is_group[at as usize] { Role::Group } else { Role::Terminal }))
                .collect(),
            offset: 0,
            homes,
        };
        builder.offset = builder.tolls.leaf.saturating_mul(groups.len() as Cost).min(TOO_DEAR);
        builder
    }

    fn add_edges(&mut self) {
        let Self { file, sites, .. } = *self;
        let mut is_wanted = vec![false; file.vertex_count()];
        let prized = sites.prizes.iter().filter(|prize| prize.cost > 0).map(|prize| &prize.site);
        file.terminals().iter().chain(prized).for_each(|&site| is_wanted[site as usize] = true);
        let (edges, links) = (file.edges(), Vec::from_iter(between_roots(sites)));
        self.edges =
            mapped(Graph::is_large(edges), edges.len() + links.len(), |edge| match edges.get(edge) {
                Some(own) => self.tolled(own, &is_wanted),
                None => links[edge - edges.len()],
            });
    }

    fn tolled(&self, &Edge { ends, cost }: &Edge, is_wanted: &[bool]) -> Edge {
        match ends.map(|end| self.homes[end as usize].is_some()) {
            [true, true] => Edge { ends, cost },
            [false, false] => Edge { ends: [ends[0]; 2], cost: 0 },
            [_, is_second] if is_wanted[ends[usize::from(!is_second)] as usize] => {
                Edge { ends, cost: capped_sum([cost, self.tolls.leaf]) }
            }
            _ => Edge { ends: [ends[0]; 2], cost: 0 },
        }
    }

    fn add_vertex(&mut self) -> Vertex {
        self.vertices += 1;
        self.vertices as Vertex - 1
    }

    /// Makes `leaf` a terminal with these further edges, each of which carries the toll.
    fn hang(&mut self, leaf: Vertex, role: Role, edges: impl IntoIterator<Item = (Vertex, Cost)>) {
        let toll = if role.is_hub() { self.tolls.hub } else { self.tolls.leaf };
        self.roles.push((leaf, role));
        self.offset = capped_sum([self.offset, toll]);
        let edge = |(other, cost)| Edge { ends: [leaf, other], cost: capped_sum([toll, cost]) };
        self.edges.extend(edges.into_iter().map(edge));
    }

    fn places(&self, site: Vertex) -> Vec<Vertex> {
        places(self.file, self.sites, &self.homes, site)
    }

    /// With no root, a hub hangs from the plan, at one of the places that every plan has one of. An *anchor* does the
    /// same, so that the hub cannot hold the tree alone. That is a group which must be served, if there is one.
    fn add_hub(&mut self) -> Vertex {
        if let Some(root) = self.root {
            self.roles.push((root, Role::Hub));
            return root;
        }
        let prizes = self.sites.prizes.iter().filter(|prize| prize.cost > 0).map(|prize| prize.site);
        let mut places = match self.file.terminals().first() {
            Some(&group) => self.places(group),
            None => prizes.flat_map(|site| self.places(site)).collect(),
        };
        places.sort_unstable();
        places.dedup();
        // `nowhere` holds the empty plan, and makes a way round between places that no line joins.
        let (hub, nowhere) = (self.add_vertex(), self.add_vertex());
        let mut seen = vec![false; self.homes.len()];
        for &place in &places {
            if self.homes[place as usize]
                .is_some_and(|home| !std::mem::replace(&mut seen[home as usize], true))
            {
                self.edges.push(Edge { ends: [nowhere, place], cost: self.tolls.ferry });
            }
        }
        if self.file.terminals().is_empty() {
            let is_empty = !places.iter().any(|&place| self.simplest[place as usize]);
            self.simplest.extend([true, is_empty]);
            places.push(nowhere);
            let anchor = self.add_vertex();
            self.hang(anchor, Role::Group, places.iter().map(|&place| (place, 0)));
        }
        self.hang(hub, Role::HangingHub, places.iter().map(|&place| (place, 0)));
        hub
    }

    /// A site that cable may pass through gets a leaf to stand for it.
    fn add_prizes(&mut self, hub: Vertex) {
        for prize in self.sites.prizes.iter().filter(|prize| prize.cost > 0) {
            let (leaf, own) = match self.sites.is_group(prize.site) {
                true => (prize.site, None),
                false => (self.add_vertex(), self.places(prize.site).pop()),
            };
            self.hang(leaf, Role::Prize, own.map(|site| (site, 0)).into_iter().chain([(hub, prize.cost)]));
        }
    }
}

fn between_roots(sites: &Sites) -> impl Iterator<Item = Edge> {
    sites.roots.windows(2).map(|pair| Edge { ends: [pair[0], pair[1]], cost: 0 })
}

/// Where a plan can serve the site from.
fn places(file: &Graph, sites: &Sites, homes: &[Option<Vertex>], site: Vertex) -> Vec<Vertex> {
    let drops = file.neighbours(site).iter().map(|next| next.vertex);
    let places = if sites.is_group(site) { drops.collect() } else { vec![site] };
    places.into_iter().filter(|&place| homes[place as usize].is_some()).collect()
}

/// More than a tree gains by one more toll: a way across its home, and the prizes of all homes but the richest.
/// If that is no more than `least`, so is the result.
fn detour(
    file: &Graph,
    sites: &Sites,
    homes: &[Option<Vertex>],
    (mut lines, forest): (Vec<Edge>, Option<Forest>),
    least: Cost,
) -> Cost {
    let mut names = homes.iter().flatten();
    if !file.terminals().is_empty() && names.next().is_some_and(|first| names.any(|name| name != first)) {
        return TOO_DEAR;
    }
    let mut stakes = vec![0; homes.len()];
    for prize in &sites.prizes {
        let places = places(file, sites, homes, prize.site);
        let mut own = Vec::from_iter(places.into_iter().filter_map(|place| homes[place as usize]));
        own.sort_unstable();
        own.dedup();
        own.iter().for_each(|&home| stakes[home as usize] = capped_sum([stakes[home as usize], prize.cost]));
    }
    stakes.iter_mut().max().into_iter().for_each(|richest| *richest = 0);
    let stakes = capped_sum(stakes);
    let with = |across: Cost| capped_sum([stakes, 1, 2 * across]);
    if forest.is_some_and(|forest| with(forest.diameter(&lines)) <= least) {
        return least;
    }
    lines.retain(|line| homes[line.ends[0] as usize].is_some());
    with(radius(homes.len(), lines))
}

/// Names the sets of vertices that can serve every terminal. Groups are in none.
fn homes(file: &Graph, is_group: &[bool], sets: &[Vertex]) -> Vec<Option<Vertex>> {
    // How many terminals in a row each set can serve, from the first on.
    let mut served = vec![0u32; file.vertex_count()];
    for (before, &terminal) in (0..).zip(file.terminals()) {
        let drops = file.neighbours(terminal).iter().filter(|_| is_group[terminal as usize]);
        for place in drops.map(|next| next.vertex).chain([terminal]) {
            let count = &mut served[sets[place as usize] as usize];
            *count += u32::from(*count == before);
        }
    }
    mapped(Graph::is_large(file.edges()), sets.len(), |vertex| {
        let serves_all = served[sets[vertex] as usize] as usize == file.terminals().len();
        (serves_all && !is_group[vertex]).then_some(sets[vertex])
    })
}
