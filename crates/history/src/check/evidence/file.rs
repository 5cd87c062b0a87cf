//! The checker's own reading of a job's file, which it takes to be valid.

use super::bridges::{Edge, bridges};
use crate::Cost;
use crate::check::require::require;
use std::collections::{HashMap, HashSet};
use std::str::FromStr;

pub const SYNTHETIC_OPTIMUM: u64 = 1_000_000;

/// A tree with `improvements` holds no fixed optimum: each lucky leaf improves by 1 on what its finder knew.
pub fn has_planted_optimum(synthetic: &str) -> bool {
    let mut words = synthetic.lines().next().unwrap_or_default().split_whitespace();
    words.find_map(|word| word.strip_prefix("improvements=")).is_none_or(|count| count == "0")
}

pub enum File {
    /// A tree that prunes has no known size.
    Synthetic {
        nodes: Option<u64>,
        /// Its presolve is rounds of tasks.
        is_tiled: bool,
    },
    Graph(Graph),
}

#[derive(Default)]
pub struct Graph {
    edges: HashSet<Edge>,
    terminals: Vec<u32>,
    prizes: Vec<(u32, Cost)>,
    roots: Vec<u32>,
    groups: HashSet<u32>,
    protected: Vec<u32>,
    /// With those that are parallel and cost the same.
    listed: Vec<Edge>,
}

impl File {
    pub fn parse(text: &str) -> Result<Self, String> {
        if text.starts_with("SYNTHETIC") {
            let words = text.lines().next().unwrap_or_default().split_whitespace();
            let value = |key| words.clone().find_map(|word| word.strip_prefix(key));
            let is_pruned =
                value("prunes=").is_some_and(|percent| percent != "0") && has_planted_optimum(text);
            let nodes = number(value("nodes=").unwrap_or_default())?;
            let is_tiled = value("tiles=").is_some_and(|tiles| tiles != "0");
            return Ok(Self::Synthetic { nodes: (!is_pruned).then_some(nodes), is_tiled });
        }
        Graph::parse(text).map(Self::Graph)
    }

    pub fn is_feasible(&self) -> bool {
        let Self::Graph(graph) = self else { return true };
        graph.is_feasible()
    }

    /// Whether these are edges of the file that form a plan of this cost.
    pub fn check_tree(&self, tree: &[Edge], cost: Cost) -> Result<(), String> {
        let Self::Graph(graph) = self else {
            require!(tree.is_empty(), "a synthetic tree has no edges");
            return Ok(());
        };
        graph.check_tree(tree, cost)
    }
}

impl Graph {
    fn parse(text: &str) -> Result<Self, String> {
        let (mut graph, mut section) = (Self::default(), String::new());
        for line in text.lines().map(str::to_ascii_lowercase) {
            match (section.as_str(), &line.split_whitespace().collect::<Vec<_>>()[..]) {
                (_, ["section", name, ..]) => section = name.to_string(),
                ("graph", ["e", from, to, cost, ..]) => {
                    graph.listed.push(undirected((number(from)?, number(to)?, number(cost)?)));
                }
                ("terminals", ["t", terminal, ..]) => graph.terminals.push(number(terminal)?),
                ("terminals", ["tp", site, prize, ..]) => graph.prizes.push((number(site)?, number(prize)?)),
                ("terminals", ["rootp", root, ..]) => graph.roots.push(number(root)?),
                ("groups", ["g", site, ..]) => graph.groups.extend([number::<u32>(site)?]),
                ("protection", ["p", site, ..]) => graph.protected.push(number(site)?),
                _ => {}
            }
        }
        graph.edges.extend(&graph.listed);
        require!(graph.terminals.len() + graph.prizes.len() + graph.roots.len() > 0, "it has no terminals");
        Ok(graph)
    }

    fn is_feasible(&self) -> bool {
        let Some(first) = self.terminals.first() else { return true };
        let serves_all = |starts: &[u32]| {
            let reached = self.reachable(starts, &self.edges);
            self.terminals.iter().all(|terminal| reached.contains(terminal))
        };
        if !self.roots.is_empty() {
            return serves_all(&self.roots);
        }
        if !self.groups.contains(first) {
            return serves_all(&[*first]);
        }
        let arcs = self.edges.iter().flat_map(|&(from, to, _)| [(from, to), (to, from)]);
        arcs.filter(|(from, _)| from == first).any(|(_, to)| serves_all(&[to]))
    }

    fn check_tree(&self, tree: &[Edge], cost: Cost) -> Result<(), String> {
        let mut served = HashSet::new();
        for &(from, to, cost) in tree {
            require!(
                self.edges.contains(&undirected((from, to, cost))),
                "the file has no edge {from}-{to} of cost {cost}"
            );
            for group in [from, to].into_iter().filter(|end| self.groups.contains(end)) {
                require!(served.insert(group), "it passes through the group {group}");
            }
        }
        let starts = self.starts(tree);
        let reached = self.reachable(&starts, tree);
        for vertex in self.terminals.iter().chain(tree.iter().map(|edge| &edge.0)) {
            require!(reached.contains(vertex), "its edges do not connect vertex {vertex}");
        }
        if self.protected.is_empty() {
            require!(tree.len() + starts.len() == reached.len(), "its edges have a cycle");
        } else {
            self.check_cuts(tree, &starts)?;
        }
        let forgone = self.prizes.iter().filter(|(site, _)| !reached.contains(site)).map(|&(_, prize)| prize);
        let total =
            tree.iter().map(|edge| edge.2).chain(forgone).try_fold(Cost::default(), Cost::checked_add);
        require!(total == Some(cost), "its edges do not add up to its cost");
        Ok(())
    }

    /// A cut may part a protected site only if it is a drop, or parts the whole map too.
    fn check_cuts(&self, plan: &[Edge], starts: &[u32]) -> Result<(), String> {
        let mut unused = HashMap::<Edge, usize>::new();
        self.listed.iter().for_each(|&edge| *unused.entry(edge).or_default() += 1);
        for edge @ (from, to, _) in plan.iter().copied().map(undirected) {
            let count = unused.entry(edge).or_default();
            require!(*count > 0, "it has {from}-{to} more often than the file");
            *count -= 1;
        }
        let is_drop = |&(from, to, _): &Edge| self.groups.contains(&from) || self.groups.contains(&to);
        let is_passable = |vertex| starts.contains(&vertex) || !self.groups.contains(&vertex);
        let routes = self.listed.iter().filter(|edge| is_passable(edge.0) && is_passable(edge.1));
        let only_ways = HashSet::<Edge>::from_iter(bridges(routes, starts, &[]).into_iter().map(|own| own.0));
        for (cut @ (from, to, _), site) in bridges(plan, starts, &self.protected) {
            if let Some(site) = site.filter(|_| !is_drop(&cut)) {
                require!(
                    only_ways.contains(&undirected(cut)),
                    "a cut of {from}-{to} parts the protected {site}"
                );
            }
        }
        Ok(())
    }

    /// A plan has a tree at each root. With no root it is one tree, and with no edge that is the best site alone.
    fn starts(&self, tree: &[Edge]) -> Vec<u32> {
        if !self.roots.is_empty() {
            return HashSet::<u32>::from_iter(self.roots.iter().copied()).into_iter().collect();
        }
        let is_plain = |vertex: &u32| !self.groups.contains(vertex);
        let best = self.prizes.iter().filter(|(site, _)| is_plain(site)).max_by_key(|&&(_, prize)| prize);
        let ends = tree.iter().flat_map(|&(from, to, _)| [from, to]);
        let anchors = self.protected.iter().filter(|site| self.terminals.contains(site));
        let mut choices =
            anchors.chain(&self.terminals).copied().chain(ends).chain(best.map(|&(site, _)| site));
        choices.find(is_plain).into_iter().collect()
    }

    /// A path may end at a group, but not go on from it.
    fn reachable<'a>(&self, starts: &[u32], edges: impl IntoIterator<Item = &'a Edge>) -> HashSet<u32> {
        let mut neighbours: HashMap<u32, Vec<u32>> = HashMap::new();
        for &(from, to, _) in edges {
            neighbours.entry(from).or_default().push(to);
            neighbours.entry(to).or_default().push(from);
        }
        let (mut reached, mut open) = (HashSet::from_iter(starts.iter().copied()), starts.to_vec());
        while let Some(vertex) = open.pop() {
            let around = neighbours.remove(&vertex).into_iter().flatten();
            open.extend(around.filter(|&next| reached.insert(next) && !self.groups.contains(&next)));
        }
        reached
    }
}

fn number<T: FromStr>(word: &str) -> Result<T, String> {
    word.parse().map_err(|_| format!("`{word}` is not a number"))
}

fn undirected((from, to, cost): Edge) -> Edge {
    (from.min(to), from.max(to), cost)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A path of five vertices, whose edges cost 1, 2, 4 and 8.
    fn path(sites: &str) -> File {
        let edges = "E 1 2 1\nE 2 3 2\nE 3 4 4\nE 4 5 8";
        File::parse(&format!("SECTION Graph\n{edges}\nSECTION Terminals\n{}", sites.replace(';', "\n")))
            .unwrap()
    }

    /// Each edge is named by its first end.
    fn fault(sites: &str, edges: &[u32], cost: u64) -> String {
        let tree: Vec<_> = edges.iter().map(|&from| (from, from + 1, Cost::from(1 << (from - 1)))).collect();
        path(sites).check_tree(&tree, cost.into()).err().unwrap_or_default()
    }

    #[test]
    fn a_plan_pays_for_the_sites_that_it_leaves_out() {
        assert_eq!(fault("RootP 1;TP 2 10;TP 5 3", &[1], 4), "");
        assert!(fault("RootP 1;TP 2 10;TP 5 3", &[1], 1).contains("add up"));
        assert_eq!(fault("TP 2 10;TP 3 9;TP 5 3", &[2], 5), "");
        assert_eq!(fault("TP 2 10;TP 5 3", &[], 3), "");
        assert!(fault("TP 2 10;TP 5 3", &[], 0).contains("add up"));
    }

    #[test]
    fn every_tree_of_a_plan_holds_a_root() {
        assert_eq!(fault("RootP 1;RootP 5;T 2;T 4", &[1, 4], 9), "");
        assert!(fault("RootP 1;TP 4 20;TP 5 20", &[4], 8).contains("do not connect"));
        assert!(fault("TP 1 20;TP 5 20", &[1, 4], 9).contains("do not connect"));
    }

    #[test]
    fn a_protected_site_survives_each_cut_that_the_map_does() {
        let file = "SECTION Graph\nE 1 2 1\nE 2 3 1\nE 1 3 1\nE 3 4 1\nSECTION Terminals\nRootP 1\nT 4\nSECTION Protection\nP 4";
        let plan = [(3, 4), (1, 3), (1, 2), (2, 3)].map(|(from, to)| (from, to, Cost::from(1)));
        let check =
            |count: usize| File::parse(file).unwrap().check_tree(&plan[..count], Cost::from(count as u64));
        assert_eq!(check(4), Ok(()));
        assert!(check(3).unwrap_err().contains("1-3 parts the protected 4"));
        let one_trench_twice =
            File::parse(file).unwrap().check_tree(&[plan[0], plan[1], plan[1]], Cost::from(3));
        assert!(one_trench_twice.unwrap_err().contains("1-3 more often"));
    }

    #[test]
    fn no_plan_passes_through_a_group() {
        assert_eq!(fault("T 3;T 1;SECTION Groups;G 3", &[1, 2], 3), "");
        assert!(fault("T 1;T 4;SECTION Groups;G 3", &[1, 2, 3], 7).contains("passes through"));
        assert!(path("T 3;T 5;SECTION Groups;G 3").is_feasible());
        assert!(!path("T 3;T 1;T 5;SECTION Groups;G 3").is_feasible());
    }
}
