//! Time and memory keep to the size of the job. The system ends a command that takes more than it is given here.
#![cfg(target_os = "linux")]

use crate::harness::{Desk, Ran};
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use serde_json::{Value, json};
use std::process::Command;

/// With so many seconds of a processor, however busy the machine is, and so many MiB of data.
fn within(desk: &Desk, seconds: u32, mib: u32, words: &str) -> Ran {
    let script = format!("ulimit -c 0; ulimit -t {seconds}; ulimit -d {}; exec \"$0\" {words}", mib << 10);
    let mut command = Command::new("/bin/sh");
    command.args(["-c", &script, env!("CARGO_BIN_EXE_gridwise")]).current_dir(desk.path(""));
    command.env_clear().env("HOME", desk.path("")).env("RAYON_NUM_THREADS", "2").output().unwrap().into()
}

fn stp(vertices: u32, edges: &[String], terminals: &[String]) -> String {
    let (graph, sites) = (edges.join("\n"), terminals.join("\n"));
    format!(
        "SECTION Graph\nNodes {vertices}\nEdges {}\n{graph}\nEND\nSECTION Terminals\nTerminals {}\n{sites}\nEND\nEOF\n",
        edges.len(),
        terminals.len()
    )
}

fn degrees(metres: impl Iterator<Item = [f64; 2]>) -> Value {
    metres.map(|[east, north]| json!([9.0 + east / 71_700.0, 50.0 + north / 111_200.0])).collect()
}

fn layer(kind: &str, shapes: impl IntoIterator<Item = Value>) -> String {
    let feature = |shape| json!({"type": "Feature", "properties": {}, "geometry": {"type": kind, "coordinates": shape}});
    json!({"type": "FeatureCollection", "features": Vec::from_iter(shapes.into_iter().map(feature))})
        .to_string()
}

/// A square of so many blocks of 80 m.
fn town(blocks: u32, sites: u32) -> Desk {
    let (desk, side, mut random) = (Desk::new(), 80.0 * f64::from(blocks), Pcg64Mcg::seed_from_u64(1));
    let street = |row| (0..=blocks).map(move |column| [column, row].map(|at| 80.0 * f64::from(at)));
    let streets =
        (0..=blocks).flat_map(|row| [degrees(street(row)), degrees(street(row).map(|[x, y]| [y, x]))]);
    desk.write("roads.geojson", layer("LineString", streets));
    let places = degrees((0..sites).map(|_| [0; 2].map(|_| random.random_range(0.0..side))));
    desk.write("sites.geojson", layer("Point", places.as_array().unwrap().clone()));
    desk
}

const IMPORT: &str = "import --roads roads.geojson --sites sites.geojson -o map.stp";

#[test]
fn a_solve_that_outgrows_its_memory_gives_its_tree_and_says_why() {
    let desk = town(50, 20_000);
    desk.run(&format!("{IMPORT} --reach 50")).exits(0);
    let mut trees = 0;
    for mib in (300..=600).step_by(50) {
        let ran = within(&desk, 60, mib, "solve map.stp --json --threads 1 --time-limit 30").exits(3);
        let answer = ran.answer();
        assert!(answer["status"] == "cancelled" && ran.stderr.contains("memory"), "{mib}: {}", ran.stderr);
        if !answer["cost"].is_null() {
            desk.write("answer.json", ran.stdout);
            desk.run("check map.stp answer.json").exits(0);
            trees += 1;
            break;
        }
    }
    assert_eq!(trees, 1);
}

#[test]
fn a_solve_with_no_room_to_draw_its_plan_still_answers() {
    let desk = town(50, 20_000);
    desk.run(&format!("{IMPORT} --reach 50")).exits(0);
    let mut undrawn = 0;
    for (mib, flags) in (170..=240).step_by(10).zip(["", "--json --geojson plan.geojson"].iter().cycle()) {
        let ran =
            within(&desk, 60, mib, &format!("solve map.stp --threads 1 --time-limit 30 {flags}")).exits(3);
        assert_eq!(ran.stdout.matches("cancelled").count(), 1, "{mib}: {}", ran.stderr);
        undrawn += usize::from(ran.stderr.contains("while the plan was drawn"));
    }
    assert!(undrawn > 0);
}

/// Each of its 10,000 sites has a revenue.
fn market() -> Desk {
    let desk = town(36, 10_000);
    let sites = std::fs::read_to_string(desk.path("sites.geojson")).unwrap();
    desk.write("sites.geojson", sites.replace("{}", r#"{"revenue": 30}"#));
    desk.run(&format!("{IMPORT} --reach 50")).exits(0);
    desk
}

#[test]
fn a_curve_that_outgrows_its_memory_is_not_aborted() {
    let (desk, mut lost) = (market(), 0);
    for mib in (240..=480).step_by(15) {
        let ran = within(&desk, 60, mib, "curve map.stp --threads 1 --time-limit 2");
        assert!(!ran.stderr.contains("memory allocation"), "{mib}: {}", ran.stderr);
        let has_solved = ran.stderr.contains(", cost ") || ran.stderr.contains("Solves that ended");
        lost += usize::from(has_solved && ran.stdout.is_empty());
    }
    assert!(lost == 0, "{lost} runs lost their points");
}

#[test]
fn a_solve_with_no_room_for_its_threads_is_only_stopped() {
    let desk = town(20, 3000);
    desk.run(&format!("{IMPORT} --reach 50")).exits(0);
    let ran = within(&desk, 60, 400, "solve map.stp --json --no-save --threads 8");
    assert!(ran.exits(3).answer()["failure"].as_str().unwrap().contains("memory"));
}

#[test]
fn a_long_road_that_winds_evenly_is_imported() {
    let desk = town(1, 2);
    let road = degrees((0..100_000).map(|step| [2 * step, 3 * (step % 2)].map(f64::from)));
    desk.write("roads.geojson", layer("LineString", [road]));
    within(&desk, 12, 4000, IMPORT).exits(0);
}

#[test]
fn a_finely_drawn_works_inside_a_ring_road_is_imported() {
    let (desk, mut random) = (Desk::new(), Pcg64Mcg::seed_from_u64(1));
    let mut ring = |count: u32, radius: f64, north: f64| {
        let corners = Vec::from_iter((0..count).map(|step| {
            let (sine, cosine) = (std::f64::consts::TAU * f64::from(step) / f64::from(count)).sin_cos();
            [radius * cosine, north + radius * sine].map(|at| at + random.random_range(0.0..0.2))
        }));
        degrees(corners.iter().chain(&corners[..1]).copied())
    };
    desk.write("roads.geojson", layer("LineString", [ring(15_000, 730.0, 0.0)]));
    desk.write(
        "sites.geojson",
        layer("Polygon", [json!([ring(15_000, 700.0, 0.0)]), json!([ring(4, 5.0, 750.0)])]),
    );
    within(&desk, 15, 4000, IMPORT).exits(0);
}

#[test]
fn a_reach_that_is_too_wide_for_its_map_is_named() {
    town(36, 10_000).run(&format!("{IMPORT} --reach 1200")).complains(2, "a reach of 1200 m");
}

#[test]
fn the_numbers_that_a_file_skips_take_no_memory_in_its_variants() {
    let desk = Desk::new();
    desk.write("pair.stp", stp(50_000_000, &["E 1 50000000 3".into()], &["T 1".into(), "T 50000000".into()]));
    within(&desk, 60, 1000, "what-if pair.stp --ban 1:50000000 -o variant.stp").exits(0);
    assert_eq!(desk.run("solve variant.stp --json").answer()["status"], "infeasible");
    within(&desk, 60, 1000, "curve pair.stp --threads 1").exits(0);
}

/// Their middles are in a row, and there is no root.
fn assert_stars_are_proved(stars: u32, tips: u32) {
    let last = stars + tips;
    let (desk, mut random) = (Desk::new(), Pcg64Mcg::seed_from_u64(1));
    let tips = Vec::from_iter(
        (stars + 1..=last).map(|tip| (tip, random.random_range(1..100u64), random.random_range(1..200))),
    );
    let mut edges =
        Vec::from_iter(tips.iter().map(|(tip, cost, _)| format!("E {} {tip} {cost}", 1 + tip % stars)));
    edges.extend((1..stars).map(|middle| format!("E {middle} {} 50", middle + 1)));
    let prizes = Vec::from_iter(tips.iter().map(|(tip, _, prize)| format!("TP {tip} {prize}")));
    desk.write("star.stp", stp(last, &edges, &prizes));
    let answer = within(&desk, 20, 4000, "solve star.stp --json --no-save --threads 1").exits(0).answer();
    let row = 50 * u64::from(stars - 1);
    assert_eq!(answer["cost"], row + tips.iter().map(|tip| tip.1.min(tip.2)).sum::<u64>());
}

#[test]
fn a_large_star_with_prizes_and_no_root_is_proved() {
    assert_stars_are_proved(1, 100_000);
}

#[test]
fn a_row_of_large_stars_is_proved() {
    assert_stars_are_proved(30, 60_000);
}

#[test]
fn a_town_with_a_site_that_has_very_many_drops_is_proved() {
    let (desk, mut random) = (Desk::new(), Pcg64Mcg::seed_from_u64(1));
    let mut edges = Vec::new();
    let mut join = |a: u32, b: u32, cost: u32| edges.push(format!("E {a} {b} {cost}"));
    let (east, south) = ((1..2500).filter(|at| at % 50 > 0), 1..=2450);
    for (a, b) in east.map(|at| (at, at + 1)).chain(south.map(|at| (at, at + 50))) {
        join(a, b, random.random_range(5000..15_000));
    }
    for site in 2501..3100 {
        let at = random.random_range(2..2400);
        [at, at + 51].into_iter().for_each(|at| join(at, site, random.random_range(1000..9000)));
    }
    for tip in 3101..=3700 {
        join(random.random_range(2..2500), tip, 3800 - tip);
        join(tip, 3100, 0);
    }
    let sites = Vec::from_iter((2501..=3100).chain([1]).map(|site| format!("T {site}")));
    let groups = String::from_iter((2501..=3100).map(|site| format!("G {site}\n")));
    let groups = format!("SECTION Groups\nGroups 600\n{groups}END\nEOF");
    desk.write("town.stp", stp(3700, &edges, &sites).replace("EOF", &groups));
    within(&desk, 20, 4000, "solve town.stp --json --no-save --threads 1").exits(0);
}

#[test]
fn an_estimate_that_outgrows_its_memory_says_so() {
    let desk = market();
    let said = |mib| within(&desk, 60, mib, "estimate map.stp --time-limit 20").stderr;
    assert!((70..=250).step_by(6).any(|mib| said(mib).contains("the memory ran out")));
}

#[test]
fn a_penalty_with_which_the_tolls_just_fit_is_left_out() {
    let desk = Desk::new();
    let edges = ["E 1 2 65".into(), "E 2 4 3".into(), format!("E 2 3 {}", (1u64 << 60) - 100)];
    let file = stp(4, &edges, &["T 1".into(), "T 4".into()]);
    desk.write("map.stp", file.replace("EOF", "SECTION Groups\nGroups 1\nG 4\nEND\nEOF"));
    let ran = desk.run("solve map.stp --json --certificate map.proof");
    assert!(ran.stdout.contains("optimal"), "{}", ran.stderr);
    desk.write("map.json", ran.stdout.clone());
    assert_eq!(ran.answer()["cost"], 68);
    desk.run("check map.stp map.json --certificate map.proof").exits(0);
}

#[test]
fn a_plan_that_costs_nothing_is_optimal_at_any_time_limit() {
    let desk = Desk::new();
    let edges =
        Vec::from_iter((1..100_000).flat_map(|at| [1, 300].map(|step| format!("E {at} {} 0", at + step))));
    desk.write("free.stp", stp(100_299, &edges, &["T 1".into(), "T 500".into(), "T 90000".into()]));
    let answers = [0.02, 0.05, 0.1]
        .map(|limit| desk.run(&format!("solve free.stp --json --time-limit {limit}")).answer());
    assert!(
        answers.iter().all(|it| it["cost"] != 0 || it["status"] == "optimal"),
        "an unproved plan has no gap"
    );
}
