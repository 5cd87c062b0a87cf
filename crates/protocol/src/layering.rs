//! House rules, held against the source: imports go one way, and every constant is in one table.

use std::fs;
use std::path::Path;

/// From the bottom up. A layer may use itself and those before it. The files beside `lib.rs` are above them all.
const LAYERS: [&str; 6] = ["base", "overlay", "truth", "spread", "answers", "schedule"];

struct Source {
    path: String,
    /// Without comments and tests.
    code: String,
}

impl Source {
    fn new(path: &str, text: &str) -> Self {
        let lines = text.split("#[cfg(test)]\nmod tests").next().unwrap().lines();
        let code = lines.map(|line| line.split("//").next().unwrap()).collect::<Vec<_>>().join("\n");
        Self { path: path.into(), code }
    }

    fn layer(&self) -> usize {
        layer_of(self.path.split('/').next().unwrap())
    }

    /// What follows each `prefix`: one name, or the first of each path in braces.
    fn names_after(&self, prefix: &str) -> Vec<&str> {
        let paths = self.code.split(prefix).skip(1).flat_map(|rest| match rest.strip_prefix('{') {
            Some(list) => list.split(';').next().unwrap().split(',').collect(),
            None => vec![rest],
        });
        paths.filter_map(|path| words(path).next()).collect()
    }
}

fn layer_of(module: &str) -> usize {
    LAYERS.iter().position(|&layer| layer == module).unwrap_or(LAYERS.len())
}

fn words(text: &str) -> impl Iterator<Item = &str> {
    text.split(|letter: char| !letter.is_alphanumeric() && letter != '_').filter(|word| !word.is_empty())
}

fn sources() -> Vec<Source> {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("src");
    let (mut paths, mut sources) = (vec![root.clone()], Vec::new());
    while let Some(path) = paths.pop() {
        let name = path.strip_prefix(&root).unwrap().to_str().unwrap();
        if path.is_dir() {
            paths.extend(fs::read_dir(&path).unwrap().map(|entry| entry.unwrap().path()));
        } else if name != "layering.rs" {
            sources.push(Source::new(name, &fs::read_to_string(&path).unwrap()));
        }
    }
    sources
}

/// A name that `lib.rs` exports belongs to the layer that it is exported from.
fn upward_imports(source: &Source) -> Vec<String> {
    let exports: Vec<&str> = include_str!("lib.rs").split("pub use ").skip(1).collect();
    let home = |name| {
        let export =
            exports.iter().find(|export| words(export.split(';').next().unwrap()).any(|one| one == name));
        layer_of(
            export
                .and_then(|export| words(export).next())
                .filter(|_| !LAYERS.contains(&name))
                .unwrap_or(name),
        )
    };
    let depth = source.path.trim_end_matches("/mod.rs").split('/').count();
    let names =
        ["crate::".into(), "super::".repeat(depth)].into_iter().flat_map(|root| source.names_after(&root));
    names
        .filter(|&name| home(name) > source.layer())
        .map(|name| format!("{} uses {name}", source.path))
        .collect()
}

/// Methods that are added to a type in another layer are an import that nobody sees.
fn foreign_impls(source: &Source, all: &[Source]) -> Vec<String> {
    let inherent = source.code.lines().filter(|line| line.starts_with("impl ") && !line.contains(" for "));
    let is_at_home = |name: &&str| {
        let is_near = |other: &&Source| match *name {
            "Job" | "Jobs" | "Outbox" => other.path == source.path,
            _ => other.layer() == source.layer(),
        };
        let defines =
            |other: &Source| ["struct ", "enum "].iter().any(|kind| other.names_after(kind).contains(name));
        all.iter().filter(is_near).any(defines)
    };
    let foreign = inherent.filter_map(|line| words(line).nth(1)).filter(|name| !is_at_home(name));
    foreign.map(|name| format!("{} adds methods to {name}", source.path)).collect()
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
    let all = sources();
    let faults: Vec<_> =
        all.iter().flat_map(|one| [upward_imports(one), foreign_impls(one, &all)].concat()).collect();
    assert!(faults.is_empty(), "the layers are {LAYERS:?}, from the bottom up: {faults:#?}");
}

#[test]
fn every_timer_and_constant_is_in_the_table() {
    let faults: Vec<_> = sources().iter().flat_map(stray_constants).collect();
    assert!(faults.is_empty(), "move these to base/tuning.rs, each with its reason: {faults:#?}");
}

#[test]
fn each_way_round_the_rules_is_seen() {
    let all = sources();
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
        let faults =
            [upward_imports(&source), foreign_impls(&source, &all), stray_constants(&source)].concat();
        assert_eq!(faults.len(), 1, "{path}: {code}");
    }
}
