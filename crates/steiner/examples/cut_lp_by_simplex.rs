use gridwise_steiner::{effort::Effort, graph::*, heuristic, knob, lp::{constraint::*, crash::*, exact_dual::*, network::*, separate::*}, simplex::*, bound::arc};
use rand::{Rng, SeedableRng, seq::SliceRandom};
use std::time::Instant;
fn main() {
    let path = std::env::args().nth(1).unwrap();
    let text = std::fs::read_to_string(&path).unwrap();
    let (mut n, mut edges, mut terms) = (0, vec![], vec![]);
    for l in text.lines() { let w: Vec<_> = l.split_whitespace().collect(); match w[..] {
        ["Nodes", k] => n = k.parse().unwrap(),
        ["E", a, b, c] => edges.push(Edge { ends: [a.parse::<u32>().unwrap() - 1, b.parse::<u32>().unwrap() - 1], cost: c.parse().unwrap() }),
        ["T", t] => terms.push(t.parse::<u32>().unwrap() - 1), _ => {} } }
    let g = Graph::new(n, edges, terms);
    let t0 = Instant::now();
    let tl = knob("TL", 10.0);
    let stop = || t0.elapsed().as_secs_f64() > tl;
    let mut best = heuristic::random_start(&g, 1, None, &stop).unwrap();
    let mut rng = rand_pcg::Pcg64Mcg::seed_from_u64(knob("SEED", 1.0) as u64);
    let mut root = g.terminals()[0];
    let mut bb = 0;
    for _ in 0..knob("ROOTS", 4.0) as usize { let r = g.terminals()[rng.random_range(0..g.terminals().len())]; let d = gridwise_steiner::bound::dual_ascent::dual_ascent(&g, r, &stop).unwrap(); if d.bound > bb { bb = d.bound; root = r; } }
    let mut net = Network::new(&g, root);
    let delta = knob("DELTA", 0.25) / n as f64;
    let costs: Vec<f64> = (0..2 * g.edges().len()).map(|a| g.edges()[a / 2].cost as f64 - delta * rng.random_range(0.2..1.0)).collect();
    let mut p = Program::new(costs.clone(), (delta * 1e-3).max(best.cost as f64 * 1e-16));
    for a in 0..costs.len() { if !net.alive[a] { p.fix_at_zero(a as u32) } }
    let mut e = Effort::new(u64::MAX, &stop);
    crash(&net, costs, &mut p, &mut e);
    let mut s = Simplex::default();
    let verbose = knob("V", 0.0) > 0.0;
    let (mut round, mut ts, mut tsep, mut th) = (0, 0.0, 0.0, 0.0);
    let mut sinks = net.sinks.clone();
    let idle = knob("IDLE", 3.0) as u8;
    let mut status = "time"; let sl = knob("SL", 1e-6);
    loop {
        round += 1;
        let t = Instant::now();
        let st = s.solve(&mut p, best.cost as f64 - 0.9, &mut e);
        ts += t.elapsed().as_secs_f64();
        if st == Stop::Spent { break }
        let x = p.values();
        let t = Instant::now();
        if round % 3 == 1 {
        let start = g.terminals()[rng.random_range(0..g.terminals().len())];
        let tree = heuristic::shortest_paths::construct(&g, start, |t, nx| { let a = arc(nx.edge, t, nx.vertex); (nx.cost as f64 * 1024.0 * (1.01 - (x[a] + x[a ^ 1]).min(1.0))) as u64 }).unwrap();
        let tree = heuristic::local_search(&g, tree, &stop);
        if tree.cost < best.cost { best = tree }
        }
        let d = ExactDual::new(&g, &net, &p, best.cost);
        let Some(room) = d.room(best.cost - 1) else { status = "closed"; break };
        for a in d.dear_arcs(&net, room) { net.alive[a as usize] = false; p.fix_at_zero(a); }
        net.compact(); p.drop_fixed_columns();
        th += t.elapsed().as_secs_f64();
        let t = Instant::now();
        sinks.shuffle(&mut rng);
        let mut rows = violated_cuts(&net, &x, &sinks, &mut e);
        let ncuts = rows.len();
        let mask = knob("LOCAL", 7.0) as u32;
        rows.extend(violated_at_vertices(&net, &x).into_iter().filter(|r| match r.tag.constraint { Constraint::Balance(_) => mask & 1 > 0, Constraint::Feed(_) => mask & 2 > 0, _ => mask & 4 > 0 }));
        tsep += t.elapsed().as_secs_f64();
        if verbose { println!("{round} t {:.2} obj {:.2} exact {} ub {} rows {} nnz {} piv {} edges {} cuts {ncuts} local {} frac {}", t0.elapsed().as_secs_f64(), p.objective(), d.bound(), best.cost, p.rows().count(), p.size(), s.pivots, net.edge_count(), rows.len() - ncuts, x.iter().filter(|&&v| v > 1e-4 && v < 0.9999).count()); }
        if rows.is_empty() { status = "lpopt"; break }
        p.retain_rows(|r, slack| { r.tag.idle = if slack.is_some_and(|s| s > sl) { r.tag.idle + 1 } else { 0 }; r.tag.idle < idle });
        for r in rows { p.add_row(r) }
    }
    println!("{} {:.3} {status} gap {:.1} rounds {round} piv {} rows {} nnz {} edges {}/{} simplex {ts:.2} sep {tsep:.2} other {th:.2} work {}M", path.rsplit('/').next().unwrap(), t0.elapsed().as_secs_f64(), best.cost as f64 - p.objective(), s.pivots, p.rows().count(), p.size(), net.edge_count(), g.edges().len(), e.spent() >> 20);
}
