//! Full components.

mod ground;
mod level;
mod listing;
mod pairing;
mod prices;
mod spread;

use crate::effort::Effort;
use crate::graph::{Edge, Graph, Vertex};
use crate::lp::{CutLp, digraph::Digraph};
use crate::{Settings, heuristic};
use ground::Ground;
use listing::{Component, Listed, Rule};
use prices::{Joins, Prices, Terminal};
use search::Cost;

fn env(name: &str, default: f64) -> f64 {
    std::env::var(name).map_or(default, |value| value.parse().unwrap())
}

fn cpu() -> f64 {
    let text = std::fs::read_to_string("/proc/self/stat").unwrap();
    text.split(' ').skip(13).take(2).map(|ticks| ticks.parse::<f64>().unwrap()).sum::<f64>() / 100.0
}

/// The used edges, with each chain of them as one edge. Terminals keep their order.
fn skeleton(graph: &Graph, used: &[bool]) -> Graph {
    let links = |vertex: Vertex| graph.neighbours(vertex).iter().filter(|next| used[next.edge as usize]);
    let is_kept = |&vertex: &Vertex| graph.is_terminal(vertex) || links(vertex).count() > 2;
    let kept: Vec<Vertex> = (0..graph.vertex_count() as Vertex).filter(is_kept).collect();
    let mut numbers = vec![None; graph.vertex_count()];
    (0..).zip(&kept).for_each(|(number, &vertex)| numbers[vertex as usize] = Some(number));
    let mut edges = Vec::new();
    for (from, &vertex) in (0..).zip(&kept) {
        for mut link in links(vertex) {
            let mut cost = link.cost;
            while numbers[link.vertex as usize].is_none()
                && let Some(next) = links(link.vertex).find(|next| next.edge != link.edge)
            {
                (link, cost) = (next, cost + next.cost);
            }
            edges.extend(numbers[link.vertex as usize].filter(|&to| from < to).map(|to| Edge { ends: [from, to], cost }));
        }
    }
    edges.sort_unstable_by_key(|edge| (edge.ends, edge.cost));
    edges.dedup_by_key(|edge| edge.ends);
    Graph::new(kept.len(), edges, graph.terminals().iter().filter_map(|&vertex| numbers[vertex as usize]).collect())
}

fn prices_of(graph: &Graph, dual: &proof::format::Dual) -> Joins {
    let terminals = graph.terminals();
    let mut ranks = vec![None; graph.vertex_count()];
    (0..).zip(terminals).for_each(|(rank, &vertex)| ranks[vertex as usize] = Some(rank as Terminal));
    let mut depths = vec![0i128; terminals.len()];
    let mut nests = Vec::new();
    for layer in &dual.layers {
        let potentials = layer.levels.iter().flat_map(|&(potential, count)| (0..count).map(move |_| potential / dual.scale));
        let nest: Vec<_> = layer.vertices.iter().zip(potentials).filter_map(|(&vertex, potential)| Some((ranks[vertex as usize]?, potential))).collect();
        nest.iter().for_each(|&(terminal, potential)| depths[terminal as usize] += i128::from(potential));
        if nest.len() > 1 {
            nests.push(nest);
        }
    }
    eprintln!("  tolls {:?}", [true, false].map(|t| dual.tolls.iter().filter(|p| graph.is_terminal(p.0) == t).map(|p| p.1.min(0) as f64 / dual.scale as f64).sum::<f64>() / graph.edges().iter().map(|e| e.cost as f64).sum::<f64>()));
    for &(vertex, toll) in &dual.tolls {
        ranks[vertex as usize].into_iter().for_each(|rank| depths[rank as usize] += i128::from(toll / dual.scale as i64));
    }
    let most = depths.iter().copied().max().unwrap_or(0).max(0);
    let mut joins = Joins::flat(terminals.len(), most as Cost);
    if env("ORDER", 0.0) == 1.0 { nests.sort_by_key(Vec::len); }
    if env("ORDER", 0.0) == 2.0 { nests.sort_by_key(|nest| usize::MAX - nest.len()); }
    nests.into_iter().for_each(|nest| joins.lower(nest.into_iter()));
    joins.lower((0..).zip(depths.iter().map(|depth| (most - depth) as Cost)));
    joins
}

fn mend(mut joins: Joins, components: &[(Box<[Terminal]>, Cost)], unit: f64) -> Prices {
    let (before, mut count, mut rounds) = (joins.total(), 0, 0);
    loop {
        let prices = Prices::new(joins.clone());
        let mut gainers: Vec<_> = components.iter().map(|(members, cost)| (prices.of_set(members).saturating_sub(*cost), members)).filter(|pair| pair.0 > 0).collect();
        if gainers.is_empty() {
            eprintln!("  mended {count} in {rounds} rounds, lost {:.1} at {:.2}", (before - joins.total()) as f64 / unit, cpu());
            return prices;
        }
        gainers.sort_unstable_by_key(|&(gain, members)| std::cmp::Reverse(gain / members.len() as Cost));
        let mut taken = vec![false; joins.0.len() + 1];
        for (gain, members) in gainers {
            if members.iter().all(|&member| !taken[member as usize]) {
                members.iter().for_each(|&member| taken[member as usize] = true);
                let discount = gain.div_ceil(members.len() as Cost - 1);
                joins.lower(members.iter().map(|&member| (member, discount)));
                count += 1;
            }
        }
        rounds += 1;
    }
}

pub fn experiment(graph: Graph, unit: f64) {
    eprintln!("start {} edges, {} terminals, at {:.2}", graph.edges().len(), graph.terminals().len(), cpu());
    let mut ground = Ground::new(graph);
    let plain = Rule { prices: &ground.bottlenecks, slack: 0 };
    ground.paths = Listed { ground: &ground, rules: [plain; 2], levels: &[] }.first_level();
    eprintln!("paths {} at {:.2}", ground.paths.label_count(), cpu());
    let (ground, graph) = (&ground, &ground.graph);
    let plain = Rule { prices: &ground.bottlenecks, slack: 0 };
    let spacing = ground.bottlenecks.joins.total() as f64 / graph.terminals().len() as f64;
    let mut used = vec![false; graph.edges().len()];
    let mut known = Vec::new();
    let mut prices: Option<Prices> = None;
    for round in 0..env("ROUNDS", 3.0) as usize {
        let slack = (env(&format!("G{round}"), 0.05) * spacing) as Cost;
        let rules = [plain, prices.as_ref().map_or(plain, |prices| Rule { prices, slack })];
        let mut levels = Vec::new();
        let most = env(&format!("K{round}"), if round == 0 { 3.0 } else { 40.0 }) as usize;
        while let listed = (Listed { ground, rules, levels: &levels }) && !listed.is_complete() && levels.len() + 1 < most {
            levels.push(listed.next_level());
        }
        let listed = Listed { ground, rules, levels: &levels };
        let components: Vec<Component> = listed.components();
        let mut own = vec![false; used.len()];
        listed.mark(components.iter(), &mut own);
        used.iter_mut().zip(&own).for_each(|(used, own)| *used |= own);
        eprintln!("listed: slack {:.0} complete {} largest {} labels {} components {} edges {} ({}) at {:.2}", slack as f64 / unit, listed.is_complete(), listed.largest(), levels.iter().map(level::Level::label_count).sum::<usize>(), components.len(), own.iter().filter(|&&used| used).count(), skeleton(graph, &own).edges().len(), cpu());
        known.extend(components.into_iter().map(|component| (component.members, component.cost)));
        if let Some(prices) = &prices {
            let mended = mend(prices.joins.clone(), &known, unit);
            eprintln!("BOUND {:.1}", mended.joins.total() as f64 / unit);
            let small = skeleton(graph, &own);
            let small = Graph::new(small.vertex_count(), small.edges().iter().map(|edge| Edge { cost: (edge.cost as f64 / unit) as Cost, ..*edge }).collect(), small.terminals().to_vec());
            let mut solver = crate::reduce::Solver::new(&small, Cost::MAX, Settings::default(), 1);
            solver.run(10_000_000_000, &|| false);
            let tree = heuristic::Tree::spanning(&small, &crate::bitmap::reached(&small, &solver.best_edges())).unwrap();
            eprintln!("TREE {} work {} at {:.2}", tree.cost, solver.work(), cpu());
        } else if listed.is_complete() {
            break;
        }
        if round + 1 == env("ROUNDS", 3.0) as usize { break; }
        let small = skeleton(graph, &used);
        let effort = &mut Effort::new(u64::MAX, &|| false);
        let root = crate::exact::best_dual(&small, small.terminals(), effort).root;
        let tree = heuristic::local_search(&small, heuristic::quick_tree(&small).unwrap(), &|| false);
        let mut digraph = Digraph::new(&small, root);
 digraph.overlaps = true;
 let mut lp = CutLp::new(digraph, env("FEEDS", 1.0) > 0.0, effort);
        lp.start_from(&small, &tree);
        eprintln!("lp on {} edges, tree {:.0} at {:.2}", small.edges().len(), tree.cost as f64 / unit, cpu());
        for step in 1..=env(&format!("L{round}"), 30.0) as usize {
            lp.improve(effort);
            if step % 5 == 0 {
                let (bound, _) = lp.potentials(&small, tree.cost, effort);
                eprintln!("  step {step} saddle {:.1} bound {:.1} rows {} cuts in {} at {:.2}", lp.saddle_value / unit, bound / unit, lp.rows.len(), lp.has_its_cuts(), cpu());
            }
        }
        let joins = prices_of(&small, &lp.potentials(&small, tree.cost, effort).1);
        eprintln!("prices {:.1} at {:.2}", joins.total() as f64 / unit, cpu());
        prices = Some(mend(joins, &known, unit));
    }
}
