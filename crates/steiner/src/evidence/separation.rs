//! A house rule, held against the source: the solver works nothing out with the checker's code.
//!
//! An error in code that both ran would be checked against itself, and pass. So only this module may call the checker,
//! and it hands the rest of the solver nothing of it but the certificate's data.

use layering::{Crate, Source, words};

/// What else may be named outside this module. They are data too.
const DATA: [&str; 4] = ["format", "Fingerprint", "Rejection", "Checked"];
/// The checker's types that work things out.
const ENGINES: [&str; 6] = ["Problem", "Search", "Piece", "Lemma", "Receipts", "Outline"];

/// The result of each function that other modules can call, with its name.
fn results<'a>(source: &'a Source, visibility: &str) -> Vec<(&'a str, &'a str)> {
    let code = source.code.split("#[cfg(test)]\npub(crate) fn ");
    let functions = code.flat_map(|code| code.split(visibility).skip(1));
    let signatures = functions.filter_map(|function| function.split('{').next());
    signatures.filter_map(|text| Some((words(text).next()?, text.rsplit_once("->")?.1))).collect()
}

fn faults(source: &Source) -> Vec<String> {
    let mut faults = Vec::new();
    if source.module() == "evidence" {
        let is_the_checkers =
            |result: &str| result.contains("proof::") || words(result).any(|word| ENGINES.contains(&word));
        let exported = ["pub fn ", "pub(crate) fn "].into_iter().flat_map(|kind| results(source, kind));
        faults.extend(exported.filter(|pair| is_the_checkers(pair.1)).map(|(name, _)| name));
        faults.extend(
            ["pub use proof", "pub(crate) use proof"].into_iter().filter(|text| source.code.contains(text)),
        );
    } else {
        faults.extend(source.names_after("proof::").into_iter().filter(|name| !DATA.contains(name)));
    }
    faults.into_iter().map(|name| format!("{}: {name}", source.path)).collect()
}

#[test]
fn the_solver_calls_nothing_of_the_checker() {
    let solver = Crate::read(env!("CARGO_MANIFEST_DIR"), &[]).sources;
    let others = solver.iter().filter(|source| source.path != "evidence/separation.rs");
    // Crates that build on this one check their own rules, against the checker's one reading of the file.
    let handed_on = ["evidence/reading.rs: instance", "instance.rs: Instance"];
    assert_eq!(others.clone().flat_map(faults).collect::<Vec<_>>(), handed_on);
    let uses = |source: &Source| {
        ["checkers_reading", "file.instance()"]
            .map(|call| source.code.matches(call).count())
            .iter()
            .sum::<usize>()
    };
    let users = others.filter(|source| source.module() != "evidence" && uses(source) > 0);
    assert_eq!(
        users.map(|source| (&source.path[..], uses(source))).collect::<Vec<_>>(),
        [("instance.rs", 2)]
    );
}

#[test]
fn the_certificates_data_have_only_constructors() {
    let checker = Crate::read(concat!(env!("CARGO_MANIFEST_DIR"), "/../proof"), &[]).sources;
    let format = checker.iter().find(|source| source.path == "format/mod.rs").unwrap();
    let methods = format.code.lines().filter(|line| line.contains("pub fn") && !line.contains("-> Self"));
    assert_eq!(methods.collect::<Vec<_>>(), [""; 0]);
}

#[test]
fn the_checker_uses_no_crate_of_the_solver() {
    let ours = |manifest: &'static str| manifest.lines().filter(|line| line.contains("path = \"crates/"));
    let checker = include_str!("../../../proof/Cargo.toml").split("[dev-dependencies]").next().unwrap();
    let names = ours(include_str!("../../../../Cargo.toml")).filter_map(|line| words(line).next());
    let used = names.filter(|name| checker.lines().any(|line| words(line).next() == Some(name)));
    assert_eq!(used.collect::<Vec<_>>(), ["receipt"]);
    assert!(!include_str!("../../../receipt/Cargo.toml").contains("dependencies"));
}

#[test]
fn each_way_to_the_checker_is_seen() {
    for (path, code) in [
        ("bound/a.rs", "const MOST: Cost = proof::MAX_COST;"),
        ("bound/a.rs", "use proof::{format::Move, search::Problem};"),
        ("evidence/a.rs", "pub(crate) fn problem_of(graph: &Graph) -> Problem {"),
        ("evidence/a.rs", "pub fn graph(&self) -> &proof::Graph {"),
        ("evidence/mod.rs", "pub(crate) use proof::start_search;"),
    ] {
        assert_eq!(faults(&Source::new(path, code)).len(), 1, "{code}");
    }
}
