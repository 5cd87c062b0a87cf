//! The checker's own reading of a job's file, which it takes to be valid.

use crate::Cost;
use crate::check::require;
use std::collections::{HashMap, HashSet};
use std::str::FromStr;

pub const SYNTHETIC_OPTIMUM: u64 = 1_000_000;

/// A tree with `improvements` holds no fixed optimum: each lucky leaf improves by 1 on what its finder knew.
pub fn has_planted_optimum(synthetic: &str) -> bool {
    let mut words = synthetic.lines().next().unwrap_or_default().split_whitespace();
    words.find_map(|word| word.strip_prefix("improvements=")).is_none_or(|count| count == "0")
}

type Edge = (u32, u32, Cost);

pub enum File {
    /// A tree that prunes has no known size.
    Synthetic {
        nodes: Option<u64>,
    },
    Graph {
        edges: HashSet<Edge>,
        terminals: Vec<u32>,
    },
}

impl File {
    pub fn parse(text: &str) -> Result<Self, String> {
        if text.starts_with("SYNTHETIC") {
            let words = text.lines().next().unwrap_or_default().split_whitespace();
            let value = |key| words.clone().find_map(|word| word.strip_prefix(key));
            let is_pruned =
                value("prunes=").is_some_and(|percent| percent != "0") && has_planted_optimum(text);
            let nodes = number(value("nodes=").unwrap_or_default())?;
            return Ok(Self::Synthetic { nodes: (!is_pruned).then_some(nodes) });
        }
        let (mut edges, mut terminals, mut section) = (HashSet::new(), vec![], String::new());
        for line in text.lines().map(str::to_ascii_lowercase) {
            match (section.as_str(), &line.split_whitespace().collect::<Vec<_>>()[..]) {
                (_, ["section", name, ..]) => section = name.to_string(),
                ("graph", ["e", from, to, cost, ..]) => {
                    edges.insert(undirected((number(from)?, number(to)?, number(cost)?)));
                }
                ("terminals", ["t", terminal, ..]) => terminals.push(number(terminal)?),
                _ => {}
            }
        }
        require!(!terminals.is_empty(), "it has no terminals");
        Ok(Self::Graph { edges, terminals })
    }

    pub fn is_feasible(&self) -> bool {
        let Self::Graph { edges, terminals } = self else { return true };
        let reached = reachable(terminals[0], edges);
        terminals.iter().all(|terminal| reached.contains(terminal))
    }

    /// Whether these are edges of the file that form one tree of this cost over all the terminals.
    pub fn check_tree(&self, tree: &[Edge], cost: Cost) -> Result<(), String> {
        let Self::Graph { edges, terminals } = self else {
            require!(tree.is_empty(), "a synthetic tree has no edges");
            return Ok(());
        };
        for &(from, to, cost) in tree {
            require!(
                edges.contains(&undirected((from, to, cost))),
                "the file has no edge {from}-{to} of cost {cost}"
            );
        }
        let reached = reachable(terminals[0], tree);
        for vertex in terminals.iter().chain(tree.iter().map(|edge| &edge.0)) {
            require!(reached.contains(vertex), "its edges do not connect vertex {vertex}");
        }
        require!(tree.len() + 1 == reached.len(), "its edges have a cycle");
        let total = tree.iter().try_fold(Cost::default(), |total, edge| total.checked_add(edge.2));
        require!(total == Some(cost), "its edges do not add up to its cost");
        Ok(())
    }
}

fn number<T: FromStr>(word: &str) -> Result<T, String> {
    word.parse().map_err(|_| format!("`{word}` is not a number"))
}

fn undirected((from, to, cost): Edge) -> Edge {
    (from.min(to), from.max(to), cost)
}

fn reachable<'a>(start: u32, edges: impl IntoIterator<Item = &'a Edge>) -> HashSet<u32> {
    let mut neighbours: HashMap<u32, Vec<u32>> = HashMap::new();
    for &(from, to, _) in edges {
        neighbours.entry(from).or_default().push(to);
        neighbours.entry(to).or_default().push(from);
    }
    let (mut reached, mut open) = (HashSet::from([start]), vec![start]);
    while let Some(vertex) = open.pop() {
        open.extend(neighbours.remove(&vertex).into_iter().flatten().filter(|&next| reached.insert(next)));
    }
    reached
}
