//! Finds the files of a folder that use each other, directly or by way of others.

use crate::modules::{Modules, Path, Use};
use std::collections::{BTreeMap, BTreeSet};
use std::fs;

/// In every folder of the crate, imports go one way. A folder within it counts as one file, and so does
/// what its `mod.rs` defines.
pub fn assert_no_circles(manifest_folder: &str) {
    let modules = Modules::read(|module| {
        let files = match module.join("/").as_str() {
            "" => ["lib.rs".into(), "main.rs".into()],
            stem => [format!("{stem}.rs"), format!("{stem}/mod.rs")],
        };
        files
            .iter()
            .find_map(|file| fs::read_to_string(format!("{manifest_folder}/src/{file}")).ok())
            .unwrap()
    });
    let faults = circular_imports(&modules);
    assert!(faults.is_empty(), "these imports lie on circles:\n{}", faults.join("\n"));
}

type Imports = BTreeMap<(Path, Path), BTreeSet<String>>;

fn circular_imports(modules: &Modules) -> Vec<String> {
    let mut imports = Imports::new();
    for Use { mut user, mut home, name } in modules.uses() {
        let folder = user.iter().zip(&home).take_while(|(one, other)| one == other).count();
        user.truncate(folder + 1);
        home.truncate(folder + 1);
        imports.entry((user, home)).or_default().insert(name);
    }
    let show = |module: &Path| if module.is_empty() { "the root".into() } else { module.join("/") };
    let circular = imports.iter().filter(|((user, home), _)| reached(&imports, home).contains(user));
    circular.map(|((user, home), names)| format!("{} uses {}: {names:?}", show(user), show(home))).collect()
}

fn reached<'a>(imports: &'a Imports, start: &'a Path) -> BTreeSet<&'a Path> {
    let (mut reached, mut open) = (BTreeSet::new(), vec![start]);
    while let Some(next) = open.pop() {
        let homes = imports.keys().filter(|(user, _)| user == next).map(|(_, home)| home);
        open.extend(homes.filter(|&home| reached.insert(home)));
    }
    reached
}

#[test]
fn a_circle_is_seen_however_it_is_written() {
    for (code, imports) in [
        ("use super::high::High;", 2),
        ("use crate::folder::{high::{self as other}}; fn f() { other::high() }", 2),
        ("use crate::Renamed;", 2),
        ("use super::*; fn f() { high() }", 2),
        ("fn f() { get(\"http://a\", 0..super::high()) }", 2),
        ("use super::Whole;", 3),
        ("fn f() { vec![crate::top::Top] }", 2),
        ("#[cfg(test)] mod tests; use crate::run;", 3),
        ("#[cfg(test)] mod tests { use crate::run; }", 0),
        ("use super::*; fn f() { it.high(\"crate::run\") } // crate::run", 0),
        ("use crate::Foreign; pub(in crate::folder) fn f() {}", 0),
    ] {
        let modules = Modules::read(|module| match module.join("/").as_str() {
            "" => {
                "mod folder; mod top; pub use {folder::High as Renamed, far::Foreign}; fn run(_: top::Top) {}"
                    .into()
            }
            "top" => "pub struct Top(crate::folder::Whole);".into(),
            "folder" => "mod high; mod low; pub use high::{high, *}; pub struct Whole(High);".into(),
            "folder/high" => "pub struct High(super::low::Low); pub fn high() {}".into(),
            _ => format!("pub struct Low; {code}"),
        });
        assert_eq!(circular_imports(&modules).len(), imports, "{code}");
    }
}
