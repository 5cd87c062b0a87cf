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

    let na = 2 * g.edges().len();
    let c: Vec<f64> = (0..na).map(|a| g.edges()[a / 2].cost as f64).collect();
    let mut rows: Vec<Row<Tag>> = p.rows().map(|r| r.0.clone()).collect();
    let mut y: Vec<f64> = p.rows().map(|r| r.1).collect();
    let mut x = vec![0.0; na];
    { // start from the tree
        let inside: std::collections::HashSet<u32> = best.edges.iter().copied().collect();
        let mut st = vec![(root, root)];
        while let Some((v, f)) = st.pop() { for nx in g.neighbours(v) { if nx.vertex != f && inside.contains(&nx.edge) { x[arc(nx.edge, v, nx.vertex)] = knob("X0", 1.0); st.push((nx.vertex, v)); } } }
    }
    let verbose = knob("V", 0.0) > 0.0;
    let (mut round, mut ts, mut tsep, mut th) = (0, 0.0, 0.0, 0.0);
    let mut sinks = net.sinks.clone();
    let idle = knob("IDLE", 3.0) as u8;
    let mut status = "time";
    let (ex, ey) = (knob("EX", 0.1), knob("EY", 1.0));
    let mut omega = knob("OMEGA", 1.0);
    let mut iters = 0; let mut lb = 0.0f64; let mut work = 0usize;
    let mut kk = knob("K", 100.0);
    let med = { let mut v: Vec<f64> = y.iter().copied().filter(|&v| v > 0.3).collect(); v.sort_by(f64::total_cmp); v[v.len() / 2] };
    let cap = knob("CAP", 10.0) * med;
    while !stop() {
        round += 1;
        let t = Instant::now();
        let m = rows.len();
        let tw: Vec<f64> = (0..na).map(|a| if net.alive[a] { (x[a] + ex) / (1.0 + ex) } else { 0.0 }).collect();
        let sw: Vec<f64> = y.iter().map(|&v| (v.min(cap) + ey * med) / (1.0 + ey)).collect();
        let mut tau = vec![0.0; na]; let mut sigma = vec![0.0; m];
        for (i, r) in rows.iter().enumerate() { for (a, _) in r.entries() { tau[a as usize] += sw[i]; sigma[i] += tw[a as usize]; } }
        for a in 0..na { tau[a] = tw[a] / (tau[a] + 1e-3 * med) / omega }
        for i in 0..m { sigma[i] = omega * sw[i] / (sigma[i] + 1e-9) }
        let (x0, y0) = (x.clone(), y.clone());
        let (mut zx, mut zy) = (x.clone(), y.clone());
        let mut rc = c.clone(); let mut xb = vec![0.0; na];
        let k = kk as usize; kk *= knob("GROW", 1.0);
        for it in 0..k {
            let w = (it + 1) as f64 / (it + 2) as f64;
            rc.copy_from_slice(&c);
            for (r, &v) in rows.iter().zip(&zy) { if v != 0.0 { for &a in &r.plus { rc[a as usize] -= v } for &a in &r.minus { rc[a as usize] += v } } }
            for a in 0..na { x[a] = (zx[a] - tau[a] * rc[a]).clamp(0.0, 1.0); xb[a] = 2.0 * x[a] - zx[a]; zx[a] = w * xb[a] + (1.0 - w) * x0[a]; }
            for (i, r) in rows.iter().enumerate() { let s = r.plus.iter().map(|&a| xb[a as usize]).sum::<f64>() - r.minus.iter().map(|&a| xb[a as usize]).sum::<f64>() - r.least as f64;
                y[i] = (zy[i] - sigma[i] * s).max(0.0); zy[i] = w * (2.0 * y[i] - zy[i]) + (1.0 - w) * y0[i]; }
        }
        iters += k; let nnz: usize = rows.iter().map(|r| r.plus.len() + r.minus.len()).sum(); work += k * (nnz + 2 * m + 4 * net.edge_count());
        let dx = (0..na).filter(|&a| tau[a] > 0.0).map(|a| (x[a] - x0[a]).powi(2) / tau[a]).sum::<f64>().sqrt();
        let dy = (0..m).map(|i| (y[i] - y0[i]).powi(2) / sigma[i]).sum::<f64>().sqrt();
        if dx > 0.0 && dy > 0.0 { omega *= (dy / dx).clamp(0.1, 10.0).powf(knob("ADAPT", 0.5)); }
        ts += t.elapsed().as_secs_f64();
        let t = Instant::now();
        if round % 3 == 1 {
        let start = g.terminals()[rng.random_range(0..g.terminals().len())];
        let tree = heuristic::shortest_paths::construct(&g, start, |t, nx| { let a = arc(nx.edge, t, nx.vertex); (nx.cost as f64 * 1024.0 * (1.01 - (x[a] + x[a ^ 1]).min(1.0))) as u64 }).unwrap();
        let tree = heuristic::local_search(&g, tree, &stop);
        if tree.cost < best.cost { best = tree }
        }
        rc.copy_from_slice(&c);
        let mut b = 0.0;
        for (r, &v) in rows.iter().zip(&y) { b += v * r.least as f64; for &a in &r.plus { rc[a as usize] -= v } for &a in &r.minus { rc[a as usize] += v } }
        for v in net.vertices().filter(|&v| v != root) { let mut mn = net.incoming(v).map(|l| rc[l.1 as usize]).fold(1e18, f64::min); if !net.required[v as usize] { mn = mn.min(0.0) } b += mn; for l in net.incoming(v) { rc[l.1 as usize] -= mn } }
        lb = lb.max(b);
        let d = ExactDual { shift: 10, scaled_bound: (b * 1024.0) as i128, reduced: rc.iter().map(|v| (v * 1024.0) as u64).collect(), multipliers: vec![] };
        let Some(room) = d.room(best.cost - 1) else { status = "closed"; break };
        for a in d.dear_arcs(&net, room) { net.alive[a as usize] = false; x[a as usize] = 0.0; }
        net.compact();
        for r in &mut rows { r.plus.retain(|&a| net.alive[a as usize]); r.minus.retain(|&a| net.alive[a as usize]); }
        th += t.elapsed().as_secs_f64();
        let t = Instant::now();
        sinks.shuffle(&mut rng);
        let ord = knob("ORD", 0.0);
        if ord > 0.0 { let d = ExactDual { shift: 0, scaled_bound: 0, reduced: x.iter().map(|v| (1000.0 / (v + 0.02) * rng.random_range(0.5..1.5)) as u64).collect(), multipliers: vec![] };
            let dist = d.distances(&net, &[root], 1, u64::MAX - 1); sinks.sort_by_key(|&s| dist[s as usize]); if ord > 1.0 { let k = sinks.len(); for i in 0..k { if rng.random_range(0.0..ord) < 1.0 { let j = rng.random_range(0..k); sinks.swap(i, j); } } } }
        let mut new = violated_cuts(&net, &x, &sinks, &mut e);
        let ncuts = new.len();
        new.extend(violated_at_vertices(&net, &x));
        let mut keep = vec![]; let mut ky = vec![];
        let mut seen = std::collections::HashMap::new();
        let nnew = new.len();
        for (mut r, v) in rows.drain(..).zip(y.drain(..)).chain(new.into_iter().map(|r| (r, 0.0))) {
            r.tag.idle = if v == 0.0 && r.slack(&x) > 1e-3 { r.tag.idle + 1 } else { 0 };
            if r.tag.idle >= idle { continue }
            let h = r.entries().fold(r.least as u64, |h, (a, s)| { let z = (2 * a as u64 + 7 + (s > 0.0) as u64).wrapping_mul(0x9E3779B97F4A7C15); h.wrapping_add((z ^ z >> 29).wrapping_mul(0xBF58476D1CE4E5B9)) });
            if let Some(&i) = seen.get(&h) { ky[i] += v } else { seen.insert(h, keep.len()); keep.push(r); ky.push(v) }
        }
        rows = keep; y = ky;
        tsep += t.elapsed().as_secs_f64();
        if verbose { println!("{round} t {:.2} primal {:.2} bound {b:.2} ub {} rows {m} nnz {nnz} edges {} cuts {ncuts} local {} frac {} omega {omega:.3} dx {dx:.3}", t0.elapsed().as_secs_f64(), (0..na).map(|a| c[a] * x[a]).sum::<f64>(), best.cost, net.edge_count(), nnew - ncuts, x.iter().filter(|&&v| v > 1e-3 && v < 0.999).count()); }
    }
    println!("{} {:.3} {status} gap {:.1} rounds {round} iters {iters} rows {} edges {}/{} pdhg {ts:.2} sep {tsep:.2} other {th:.2} work {}M", path.rsplit('/').next().unwrap(), t0.elapsed().as_secs_f64(), best.cost as f64 - lb, rows.len(), net.edge_count(), g.edges().len(), work >> 20);
}
