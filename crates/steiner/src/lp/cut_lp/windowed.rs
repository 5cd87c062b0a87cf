//! Rounds in windows.

use super::CutLp;
use super::round::Round;
use crate::effort::Effort;
use crate::lp::saved::Pace;
use crate::lp::windows::{self, Changes, Piece};
use crate::tasks::{self, Portable};
use crate::{Settings, Technique, knob};
use serde::{Deserialize, Serialize};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

#[derive(Serialize, Deserialize)]
pub(crate) struct LpWindow {
    piece: Piece,
    pace: Pace,
    least_creep: f64,
    rounds: u32,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Moved {
    values: Vec<f32>,
    rows: Changes,
    dual_share: f64,
    work: u64,
    secs: f64,
}

impl Portable for LpWindow {
    const KIND: &'static str = "lp";
    type Output = Moved;

    fn run(self, settings: Settings, stop: &AtomicBool) -> Moved {
        let t = std::time::Instant::now();
        let Self { piece: Piece { streets, values, rows }, pace, least_creep, rounds } = self;
        let stopped = || stop.load(Relaxed);
        let effort = &mut Effort::new(u64::MAX, &stopped).on_threads(1);
        let (digraph, chains) = streets.build();
        let mut own = CutLp::with_rows(digraph, None, settings.uses(Technique::FeedRows), vec![]);
        (own.chains, own.rows) = (Some(chains.into()), rows.build());
        own.values = values.into_iter().map(f64::from).collect();
        (own.steps.typical_dual, own.steps.dual_share) = (pace.typical_dual, pace.dual_share);
        (own.creep, own.shortfall, own.least_creep, own.rounds) =
            (pace.creep, pace.shortfall, least_creep, 1);
        own.wants_zero_half = settings.uses(Technique::ZeroHalf) && least_creep < knob!("ZH", 1e-3);
        for _ in (0..rounds).take_while(|_| !stopped()) {
            own.improve(effort);
            own.steps.dual_share = own.steps.dual_share.clamp(knob!("LS", 0.3), knob!("MS", 0.3));
        }
        let rows = rows.changes(own.rows.iter(), |row| row.dual > 0.0 || row.slack(&own.values) < 0.01);
        let values = own.values.iter().map(|&value| value as f32).collect();
        Moved {
            values,
            rows,
            dual_share: own.steps.dual_share,
            work: effort.spent(),
            secs: t.elapsed().as_secs_f64(),
        }
    }
}

pub fn lab(path: &str) {
    use crate::graph::*;
    let (n, edges, terminals, roles, tree, root): (
        usize,
        Vec<Edge>,
        Vec<u32>,
        Vec<(u32, Role)>,
        Vec<u32>,
        u32,
    ) = postcard::from_bytes(&std::fs::read(path).unwrap()).unwrap();
    let graph = &Graph::new(n, edges, terminals).with_roles(roles);
    let tree = if knob!("BEST", 0.0) > 0.0 {
        postcard::from_bytes(&std::fs::read(format!("{path}.{}", graph.edges().len())).unwrap()).unwrap()
    } else {
        tree
    };
    let tree = crate::heuristic::Tree::new(graph, tree);
    let opt: u64 =
        std::fs::read_to_string(format!("{path}.opt")).map_or(tree.cost, |it| it.trim().parse().unwrap());
    crate::share::pool(knob!("T", 1.0) as usize).unwrap().install(|| {
        let effort = &mut Effort::new(u64::MAX, &|| false).on_threads(1);
        let t = std::time::Instant::now();
        let mut lp = CutLp::new(crate::lp::digraph::Digraph::new(graph, root).with_leaves(graph), true, effort);
        lp.start_from(graph, &tree);
        lp.allows_zero_half = true;
        lp.creep = knob!("C0", 0.02);
        lp.steps.dual_share = knob!("DS0", 0.3);
        if knob!("DROP", 0.0) > 0.0 { let v = &lp.values; lp.rows.retain(|r| !matches!(r.kind, crate::lp::row::Kind::Cut(_)) || r.slack(v) < 0.5 || (r.arcs().len() as f64) < knob!("DROP", 0.0)); }
        for _ in 0..knob!("FIRST", 0.0) as u32 { lp.improve(effort); }
        let (mut serial, mut work, mut crit) = (t.elapsed().as_secs_f64(), 0.0, 0.0);
        let show = |lp: &CutLp, what: String, s: f64, w: f64, c: f64| {
            let d = crate::lp::exact_dual::ExactDual::new(graph, &lp.digraph, lp.chains.as_deref(), &lp.rows, opt);
            let frac = lp.values.iter().filter(|&&v| v > 0.05 && v < 0.95).count();
            let viol = lp.rows.iter().filter(|r| r.slack(&lp.values) < -0.05).count();
            println!("ser {s:5.1} work {w:5.1} crit {c:4.1} gap {:10} frac {frac:6} viol {viol:5} rows {} nz {} creep {:.1e} short {:.1e} ds {:.2} {what}",
                opt as i64 - d.bound() as i64, lp.rows.len(), lp.size(), lp.creep, lp.shortfall, lp.steps.dual_share);
        };
        show(&lp, "start".into(), serial, work, crit);
        let (mut rims, mut draw, mut share) = (vec![], 0, lp.steps.dual_share);
        for cycle in 0..knob!("C", 6.0) as u32 {
            if cycle >= knob!("G0", 1.0) as u32 {
                for _ in 0..knob!("G", 1.0) as u32 {
                    let t = std::time::Instant::now();
                    lp.least_creep = if knob!("P", 2.0) > 0.0 && cycle < knob!("WC", 99.0) as u32 { lp.creep } else { 1e-6 };
                    if let Some(v) = lp.take_violated() { let v = lp.seek(v, effort); lp.add(v); }
                    let sep = t.elapsed().as_secs_f64();
                    if knob!("GI", 60.0) > 0.0 { lp.improve(effort); }
                    serial += t.elapsed().as_secs_f64();
                    show(&lp, format!("GLOBAL sep {sep:.2} all {:.2}", t.elapsed().as_secs_f64()), serial, work, crit);
                }
            }
            for _ in 0..knob!("P", 2.0) as u32 {
                let t = std::time::Instant::now();
                if cycle >= knob!("WC", 99.0) as u32 { break; }
                draw += 1; let old = lp.values.clone();
                let mut pieces = windows::cut((graph, &lp.digraph, lp.chains.as_deref().unwrap()), (&lp.rows, &lp.values), knob!("SIZE", 4000.0) as usize, draw, &mut rims);
                pieces.sort_by_key(|it| std::cmp::Reverse(it.0.values.len()));
                let least_creep = (lp.creep / knob!("CF", 2.0)).max(knob!("LC", 1e-4));
                let pace = Pace { creep: lp.creep, shortfall: lp.shortfall, typical_dual: lp.steps.typical_dual, dual_share: share.max(knob!("LS", 0.3)) };
                let nz: usize = pieces.iter().map(|it| it.0.rows.size()).sum();
                let (tasks, sockets): (Vec<_>, Vec<_>) = pieces.into_iter().map(|(piece, socket)| (LpWindow { piece, pace, least_creep, rounds: knob!("R", 3.0) as u32 }, socket)).unzip();
                let bytes: usize = tasks.iter().map(|it| postcard::to_stdvec(it).unwrap().len()).sum();
                serial += t.elapsed().as_secs_f64();
                let moved = tasks::map(tasks, Settings::default(), &AtomicBool::new(false)).unwrap();
                let t = std::time::Instant::now();
                let all = Vec::from_iter(sockets.iter().zip(&moved).map(|(s, m)| (s, &m.values[..], &m.rows)));
                windows::join(&mut lp.rows, &mut lp.values, &all);
                (lp.creep, lp.round) = (least_creep, if knob!("SEP", 1.0) > 0.0 { Round::Due } else { Round::Separated(0) });
                lp.values.iter_mut().zip(old).for_each(|(v, o)| *v = o + knob!("PA", 1.0) * (*v - o));
                share = (moved.iter().map(|it| it.dual_share.ln()).sum::<f64>() / moved.len() as f64).exp();
                if knob!("GS", 1.0) > 0.0 { lp.steps.dual_share = share * knob!("GS", 1.0); }
                serial += t.elapsed().as_secs_f64();
                work += moved.iter().map(|it| it.secs).sum::<f64>();
                crit += moved.iter().map(|it| it.secs).fold(0.0, f64::max);
                show(&lp, format!("w{} {}k {}MB", moved.len(), nz / 1000, bytes >> 20), serial, work, crit);
            }
        }
    });
}
