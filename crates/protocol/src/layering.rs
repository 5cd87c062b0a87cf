//! House rules, held against the source: imports go one way, and every constant is in one table.

use layering::{Crate, Source, words};

/// From the bottom up. A layer may use itself and those before it. The files beside `lib.rs` are above them all.
const LAYERS: [&str; 6] = ["base", "overlay", "truth", "spread", "answers", "schedule"];

fn protocol() -> Crate {
    Crate::read(env!("CARGO_MANIFEST_DIR"), &LAYERS)
}

/// The types that every layer handles keep all their methods in one file, or in a folder of their own name.
fn scattered_impls(source: &Source) -> Vec<String> {
    let is_home =
        |name: &str| source.defines(name) || source.path.contains(&format!("/{}/", name.to_lowercase()));
    let is_scattered = |name: &&str| matches!(*name, "Job" | "Jobs" | "Outbox") && !is_home(name);
    source
        .implemented()
        .filter(is_scattered)
        .map(|name| format!("{} adds methods to {name}", source.path))
        .collect()
}

/// Numeric constants, and fractions or multiples of the beat.
fn stray_constants(source: &Source) -> Vec<String> {
    let is_stray = |line: &&str| {
        let constant =
            line.split_once("const ").map_or(Vec::new(), |(_, rest)| words(rest).take(2).collect());
        let scaled = ["beat * ", "beat / "].iter().filter_map(|times| line.split_once(times));
        matches!(constant[..], [name, "usize" | "u8" | "u16" | "u32" | "u64" | "f64" | "Duration"]
            if !name.ends_with("VERSION") && !name.ends_with("FORMAT"))
            || scaled.into_iter().any(|(_, factor)| factor.starts_with(|first: char| first.is_ascii_digit()))
    };
    let is_exempt = source.path == "base/tuning.rs" || source.path.starts_with("answers/model/");
    let stray = source.code.lines().filter(|_| !is_exempt).filter(is_stray);
    stray.map(|line| format!("{}: {}", source.path, line.trim())).collect()
}

#[test]
fn imports_go_only_downward() {
    let protocol = protocol();
    protocol.assert_one_way();
    layering::assert_no_circles(env!("CARGO_MANIFEST_DIR"));
    assert_eq!(protocol.sources.iter().flat_map(scattered_impls).collect::<Vec<_>>(), [""; 0]);
}

#[test]
fn every_timer_and_constant_is_in_the_table() {
    let faults: Vec<_> = protocol().sources.iter().flat_map(stray_constants).collect();
    assert!(
        faults.is_empty(),
        "move these to base/timing.rs or tuning.rs, each with its reason: {faults:#?}"
    );
}

#[test]
fn each_way_round_the_rules_is_seen() {
    let protocol = protocol();
    for (path, code) in [
        ("truth/a.rs", "use crate::spread::Files;"),
        ("truth/a.rs", "use crate::{JobId, Worker};"),
        ("truth/a.rs", "use super::super::answers::Answers;"),
        ("truth/mod.rs", "fn f() { super::peer::f() }"),
        ("spread/a.rs", "impl Search {"),
        ("truth/a.rs", "impl Job {"),
        ("spread/a.rs", "const MOST: usize = 3;"),
        ("spread/a.rs", "let wait = out.timing.beat / 2;"),
    ] {
        let source = Source::new(path, code);
        let faults = [protocol.faults(&source), scattered_impls(&source), stray_constants(&source)].concat();
        assert_eq!(faults.len(), 1, "{path}: {code}");
    }
}
