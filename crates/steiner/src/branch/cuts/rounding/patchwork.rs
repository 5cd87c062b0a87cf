//! A tree whose windows are each solved as a small graph, with all the rest taken for granted.
//!
//! They are solved side by side, so each may lean on what another gives up. A patch is put in only if the tree
//! still holds together then, and still gains.

use crate::disjoint_sets::DisjointSets;
use crate::graph::{Edge, EdgeId, Graph, Neighbour, Role, Vertex};
use crate::heuristic::Tree;
use crate::lp::Window;
use rustc_hash::{FxHashMap, FxHashSet};
use search::Cost;

const NOWHERE: u32 = u32::MAX;

pub(super) struct Patchwork<'a> {
    whole: &'a Graph,
    /// For each vertex but a site, its edges in the tree that lead to no site, and one more for a terminal.
    holds: Vec<u32>,
    /// The tree without any window falls into pieces. This has that of each vertex where a window meets the rest.
    pieces: Vec<u32>,
    /// Whether each is more than a vertex between windows, which may go.
    is_solid: Vec<bool>,
    patches: Vec<Patch>,
}

struct Patch {
    edges: Vec<EdgeId>,
    /// Those that the tree has, and the pieces that they join.
    laid: Vec<EdgeId>,
    joins: Vec<[u32; 2]>,
}

/// One window as a graph. Its first edges are the `origins` in the whole, and the others lead to sites.
pub(super) struct Cutting {
    pub graph: Graph,
    /// Which of its vertices the tree has.
    pub in_tree: Vec<bool>,
    origins: Vec<EdgeId>,
}

impl Cutting {
    pub fn in_the_whole(&self, mut edges: Vec<EdgeId>) -> Vec<EdgeId> {
        edges.sort_unstable();
        edges.dedup();
        edges.into_iter().filter_map(|edge| self.origins.get(edge as usize).copied()).collect()
    }
}

/// A hub that hangs from the plan is one too.
fn is_site(whole: &Graph, vertex: Vertex) -> bool {
    whole.is_leaf(vertex) || whole.role(vertex) == Role::HangingHub
}

fn drops(whole: &Graph, site: Vertex) -> impl Iterator<Item = &Neighbour> {
    whole.neighbours(site).iter().filter(|link| !whole.is_leaf(link.vertex))
}

impl<'a> Patchwork<'a> {
    pub fn new(whole: &'a Graph, tree: &Tree, windows: Vec<Window>) -> Self {
        let ends = |&edge: &EdgeId| whole.edges()[edge as usize].ends;
        let is_street = |edge: &EdgeId| !ends(edge).into_iter().any(|end| is_site(whole, end));
        let (mut holds, mut is_laid) = (vec![0; whole.vertex_count()], vec![false; whole.edges().len()]);
        whole.terminals().iter().for_each(|&at| holds[at as usize] = u32::from(!whole.is_leaf(at)));
        tree.edges.iter().for_each(|&edge| is_laid[edge as usize] = true);
        let streets =
            Vec::from_iter((0..is_laid.len() as EdgeId).filter(|it| is_laid[*it as usize] && is_street(it)));
        streets.iter().flat_map(ends).for_each(|end| holds[end as usize] += 1);
        let patch = |Window { own, margin }| {
            let margin = margin.into_iter().filter(|&edge: &EdgeId| !is_laid[edge as usize]);
            let edges = Vec::from_iter(own.into_iter().chain(margin).filter(is_street));
            Patch {
                laid: edges.iter().copied().filter(|&edge| is_laid[edge as usize]).collect(),
                edges,
                joins: vec![],
            }
        };
        let mut patches = Vec::from_iter(windows.into_iter().map(patch));
        patches.sort_by_key(|patch| std::cmp::Reverse(patch.edges.len()));

        let (mut sets, mut rest) = (DisjointSets::new(holds.len()), holds.clone());
        for edge in patches.iter().flat_map(|patch| &patch.laid) {
            is_laid[*edge as usize] = false;
            ends(edge).into_iter().for_each(|end| rest[end as usize] -= 1);
        }
        streets.iter().filter(|&&edge| is_laid[edge as usize]).for_each(|edge| _ = sets.join(ends(edge)));
        let mut own =
            Self { whole, pieces: vec![NOWHERE; holds.len()], holds, is_solid: vec![], patches: vec![] };
        for anchor in Vec::from_iter(patches.iter().flat_map(|patch| own.anchors(patch))) {
            let leader = sets.find(anchor) as usize;
            if own.pieces[leader] == NOWHERE {
                own.pieces[leader] = own.is_solid.len() as u32;
                own.is_solid.push(rest[leader] > 0);
            }
            own.pieces[anchor as usize] = own.pieces[leader];
        }
        own.patches =
            patches.into_iter().map(|patch| Patch { joins: own.joins(&patch.laid), ..patch }).collect();
        own
    }

    /// The largest come first.
    pub fn count(&self) -> usize {
        self.patches.len()
    }

    fn ends(&self, edges: &[EdgeId]) -> impl Iterator<Item = Vertex> {
        edges.iter().flat_map(|&edge| self.whole.edges()[edge as usize].ends)
    }

    /// The vertices of a patch that the tree has whatever becomes of it, with repeats.
    fn anchors(&self, patch: &Patch) -> Vec<Vertex> {
        let mut own = FxHashMap::<Vertex, u32>::default();
        self.ends(&patch.laid).for_each(|end| *own.entry(end).or_default() += 1);
        self.ends(&patch.edges)
            .filter(|end| self.holds[*end as usize] > *own.get(end).unwrap_or(&0))
            .collect()
    }

    /// Each piece that these edges touch is in some pair.
    fn joins(&self, edges: &[EdgeId]) -> Vec<[u32; 2]> {
        let (mut sets, mut met_at) = (DisjointSets::new(edges.len()), FxHashMap::default());
        let ends = || (0..).map(|end| end / 2).zip(self.ends(edges));
        ends().for_each(|(edge, end)| _ = sets.join([*met_at.entry(end).or_insert(edge), edge]));
        let mut firsts = FxHashMap::default();
        let touched =
            ends().map(|(edge, end)| (edge, self.pieces[end as usize])).filter(|it| it.1 != NOWHERE);
        touched.map(|(edge, piece)| [*firsts.entry(sets.find(edge)).or_insert(piece), piece]).collect()
    }

    fn others_joins(&self, index: usize) -> impl Iterator<Item = &[u32; 2]> {
        self.patches[..index].iter().chain(&self.patches[index + 1..]).flat_map(|patch| &patch.joins)
    }

    /// `None` if there is nothing to decide, or the tree passes through a site.
    pub fn cut_out(&self, index: usize) -> Option<Cutting> {
        let (whole, patch, mut sets) =
            (self.whole, &self.patches[index], DisjointSets::new(self.is_solid.len()));
        self.others_joins(index).for_each(|&pair| _ = sets.join(pair));
        let (mut numbers, mut of_pieces) = (FxHashMap::<Vertex, Vertex>::default(), FxHashMap::default());
        for anchor in self.anchors(patch) {
            let next = of_pieces.len() as Vertex;
            numbers.insert(anchor, *of_pieces.entry(sets.find(self.pieces[anchor as usize])).or_insert(next));
        }
        if numbers.is_empty() {
            numbers.insert(self.ends(&patch.laid).max_by_key(|&end| self.holds[end as usize])?, 0);
        }
        let anchors = of_pieces.len().max(1) as Vertex;
        let (mut in_tree, mut free, mut streets) = (vec![true; anchors as usize], vec![], vec![]);
        for &origin in &patch.edges {
            let Edge { ends, cost } = whole.edges()[origin as usize];
            let [a, b] = ends.map(|end| {
                *numbers.entry(end).or_insert_with(|| {
                    free.push(end);
                    in_tree.push(self.holds[end as usize] > 0);
                    in_tree.len() as Vertex - 1
                })
            });
            streets.extend((a != b).then_some((Edge { ends: [a.min(b), a.max(b)], cost }, origin)));
        }
        streets.sort_unstable_by_key(|(edge, _)| (edge.ends, edge.cost));
        streets.dedup_by_key(|(edge, _)| edge.ends);
        let mut joined = DisjointSets::new(in_tree.len());
        streets.iter().for_each(|(edge, _)| _ = joined.join(edge.ends));
        let is_joined =
            Vec::from_iter((0..in_tree.len() as Vertex).map(|at| joined.find(at) == joined.find(0)));
        if is_joined[..anchors as usize].contains(&false) {
            return None;
        }
        let (mut edges, origins): (Vec<_>, _) =
            streets.into_iter().filter(|it| is_joined[it.0.ends[0] as usize]).unzip();

        let (mut roles, mut ways) = (vec![], vec![]);
        for site in self.sites_beside(free.into_iter()) {
            let (own, mut elsewhere) = (in_tree.len() as Vertex, Cost::MAX);
            for link in drops(whole, site) {
                match numbers.get(&link.vertex).filter(|&&number| number >= anchors) {
                    Some(&at) => ways
                        .extend(is_joined[at as usize].then_some(Edge { ends: [at, own], cost: link.cost })),
                    None if self.holds[link.vertex as usize] > 0 => elsewhere = elsewhere.min(link.cost),
                    None => {}
                }
            }
            ways.retain(|way| way.cost < elsewhere);
            if !ways.is_empty() {
                edges.append(&mut ways);
                edges.extend((elsewhere < Cost::MAX).then_some(Edge { ends: [0, own], cost: elsewhere }));
                in_tree.push(true);
                roles.push((own, Role::Group));
            }
        }
        let terminals = Vec::from_iter((0..anchors).chain(roles.iter().map(|role| role.0)));
        let graph =
            (terminals.len() > 1).then(|| Graph::new(in_tree.len(), edges, terminals).with_roles(roles))?;
        Some(Cutting { graph, in_tree, origins })
    }

    fn sites_beside(&self, vertices: impl Iterator<Item = Vertex>) -> Vec<Vertex> {
        let (near, mut seen) = (vertices.flat_map(|at| self.whole.neighbours(at)), FxHashSet::default());
        near.map(|link| link.vertex).filter(|&next| is_site(self.whole, next) && seen.insert(next)).collect()
    }

    /// Lays these edges in a window instead, if that gains. Returns how much.
    pub fn put_in(&mut self, index: usize, laid: Vec<EdgeId>) -> Cost {
        let (whole, joins) = (self.whole, self.joins(&laid));
        let (mut sets, mut is_needed) = (DisjointSets::new(self.is_solid.len()), self.is_solid.clone());
        for &pair in self.others_joins(index).chain(&joins) {
            sets.join(pair);
            is_needed[pair[1] as usize] = true;
        }
        let mut leaders = (0..).zip(is_needed).filter(|it| it.1).map(|it| sets.find(it.0));
        if leaders.next().is_some_and(|first| leaders.any(|other| other != first)) {
            return 0;
        }
        let old = &self.patches[index].laid;
        let (gone, come) = (Vec::from_iter(self.ends(old)), Vec::from_iter(self.ends(&laid)));
        let sites = self.sites_beside(gone.iter().chain(&come).copied());
        let cost = |edges: &[EdgeId], holds: &[u32]| {
            let held = |&site: &Vertex| drops(whole, site).filter(|link| holds[link.vertex as usize] > 0);
            let drops = sites.iter().map(|site| held(site).map(|link| link.cost).min().unwrap_or(Cost::MAX));
            edges
                .iter()
                .map(|&edge| whole.edges()[edge as usize].cost)
                .chain(drops)
                .map(u128::from)
                .sum::<u128>()
        };
        let shift = |holds: &mut [u32], from: &[Vertex], to: &[Vertex]| {
            from.iter().for_each(|&end| holds[end as usize] -= 1);
            to.iter().for_each(|&end| holds[end as usize] += 1);
        };
        let before = cost(old, &self.holds);
        shift(&mut self.holds, &gone, &come);
        let gain = before.saturating_sub(cost(&laid, &self.holds));
        match gain {
            0 => shift(&mut self.holds, &come, &gone),
            _ => (self.patches[index].laid, self.patches[index].joins) = (laid, joins),
        }
        gain.try_into().unwrap_or(Cost::MAX)
    }

    pub fn tree(&self) -> Option<Tree> {
        let is_inside = |(vertex, &holds): (Vertex, &u32)| holds > 0 || self.whole.is_terminal(vertex);
        Tree::spanning(self.whole, &Vec::from_iter((0..).zip(&self.holds).map(is_inside)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::heuristic::{self, shortest_paths};
    use rand::{Rng, SeedableRng};

    /// The windows are squares of a grid, so they share sites and loops, and many a patch clashes with an earlier one.
    #[test]
    fn the_tree_holds_together_and_gains_what_its_patches_claim() {
        let (mut gains, mut clashes) = (0, 0);
        for seed in 0..60 {
            let (random, side) = (&mut rand_pcg::Pcg64Mcg::seed_from_u64(seed), 12);
            let steps = (0..side * side).flat_map(|from| [[from, from + 1], [from, from + side]]);
            let streets = steps.filter(|&[a, b]| b < side * side && (a % side == b % side || b % side > 0));
            let mut edges =
                Vec::from_iter(streets.map(|ends| Edge { ends, cost: random.random_range(10..99) }));
            let mut windows = Vec::from_iter((0..9).map(|_| Window { own: vec![], margin: vec![] }));
            for (id, edge) in (0..).zip(&edges) {
                let [a, b] = edge.ends.map(|end| (end / side / 4 * 3 + end % side / 4) as usize);
                windows[a].own.extend(random.random_bool(0.9).then_some(id));
                windows[b].margin.extend((a != b).then_some(id));
            }
            let sites = side * side..side * side + 40;
            for site in sites.clone() {
                let corner = random.random_range(0..side * side - side - 1);
                let drop = |step| Edge {
                    ends: [corner + step, site],
                    cost: (1 << 30) + random.random_range(0..=seed % 2 * 50),
                };
                edges.extend([0, 1, side + 1].map(drop));
            }
            let whole = Graph::new(sites.end as usize, edges, sites.clone().collect())
                .with_roles(sites.map(|site| (site, Role::Group)));
            let poor = shortest_paths::construct(&whole, side * side, |_, next| {
                next.cost + search::mix(next.edge.into()) % 999
            });
            let poor = Tree::spanning(&whole, &poor.unwrap().vertices(&whole)).unwrap();
            let mut patchwork = Patchwork::new(&whole, &poor, windows);
            let solve = |index| {
                let cutting = patchwork.cut_out(index)?;
                let old =
                    Tree::spanning(&cutting.graph, &cutting.in_tree).expect("the tree solves each window");
                let new = heuristic::local_search(&cutting.graph, old.clone(), &|| false);
                (new.cost < old.cost).then(|| (index, cutting.in_the_whole(new.edges)))
            };
            let mut cost = poor.cost;
            for (turn, (index, laid)) in Vec::from_iter((0..9).filter_map(solve)).into_iter().enumerate() {
                let gain = patchwork.put_in(index, laid);
                assert!(gain > 0 || turn > 0, "seed {seed}");
                (cost, gains, clashes) =
                    (cost - gain, gains + u32::from(gain > 0), clashes + u32::from(gain == 0));
                assert!(patchwork.tree().unwrap().cost <= cost, "seed {seed}");
            }
        }
        assert!(gains > 100 && clashes > 10, "{gains} and {clashes}");
    }
}
