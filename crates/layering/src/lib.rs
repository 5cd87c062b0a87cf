//! For tests: reads a crate's source, and finds the imports that go in a circle or against its layers.

mod circles;
mod modules;

pub use circles::assert_no_circles;

use std::fs;
use std::path::Path;

/// One file.
pub struct Source {
    /// From `src/`.
    pub path: String,
    /// Without comments and tests.
    pub code: String,
}

impl Source {
    pub fn new(path: &str, text: &str) -> Self {
        let lines = text.split("#[cfg(test)]\nmod tests {").next().unwrap_or_default().lines();
        let code = lines.filter_map(|line| line.split("//").next()).collect::<Vec<_>>().join("\n");
        Self { path: path.into(), code }
    }

    /// The module beside `lib.rs` that it belongs to.
    pub fn module(&self) -> &str {
        words(&self.path).next().unwrap_or_default()
    }

    /// What follows each `prefix`: one name, or the first of each path in braces.
    pub fn names_after(&self, prefix: &str) -> Vec<&str> {
        let paths = self.code.split(prefix).skip(1).flat_map(|rest| match rest.strip_prefix('{') {
            Some(list) => paths_in(list),
            None => vec![rest],
        });
        paths.filter_map(|path| words(path).next()).collect()
    }

    /// The types that it adds methods to.
    pub fn implemented(&self) -> impl Iterator<Item = &str> {
        let inherent = self.code.lines().filter(|line| !line.contains(" for "));
        let types = inherent.filter_map(|line| match line.strip_prefix("impl<") {
            Some(generic) => generic.split_once("> ").map(|(_, rest)| rest),
            None => line.strip_prefix("impl "),
        });
        types.filter_map(|name| words(name).next())
    }

    pub fn defines(&self, name: &str) -> bool {
        ["struct ", "enum "].iter().any(|kind| self.names_after(kind).contains(&name))
    }
}

pub fn words(text: &str) -> impl Iterator<Item = &str> {
    text.split(|letter: char| !letter.is_alphanumeric() && letter != '_').filter(|word| !word.is_empty())
}

/// The outermost paths of a list whose first brace is gone.
fn paths_in(list: &str) -> Vec<&str> {
    let mut depth = 0;
    let is_outer_comma = |letter| {
        depth += i32::from(letter == '{') - i32::from(letter == '}');
        depth == 0 && letter == ','
    };
    list.split(';').next().unwrap_or_default().split(is_outer_comma).collect()
}

pub struct Crate {
    layers: &'static [&'static str],
    /// All but `layering.rs` and the files named `tests.rs`.
    pub sources: Vec<Source>,
}

impl Crate {
    /// The `layers` are modules beside `lib.rs`, from the bottom up. Each may use itself and those before it.
    /// Whatever is not listed is above them all, and so is what `lib.rs` itself defines.
    pub fn read(manifest_folder: &str, layers: &'static [&'static str]) -> Self {
        let root = Path::new(manifest_folder).join("src");
        let (mut paths, mut sources) = (vec![root.clone()], Vec::new());
        while let Some(path) = paths.pop() {
            let name = path.strip_prefix(&root).unwrap().to_str().unwrap();
            if path.is_dir() {
                paths.extend(fs::read_dir(&path).unwrap().map(|entry| entry.unwrap().path()));
            } else if name != "layering.rs" && !path.ends_with("tests.rs") {
                sources.push(Source::new(name, &fs::read_to_string(&path).unwrap()));
            }
        }
        Self { layers, sources }
    }

    pub fn assert_one_way(&self) {
        let faults: Vec<_> = self.sources.iter().flat_map(|source| self.faults(source)).collect();
        assert!(faults.is_empty(), "the layers are {:?}, from the bottom up: {faults:#?}", self.layers);
    }

    /// Modules that are not listed could import each other unseen.
    pub fn assert_all_listed(&self) {
        let is_unlisted = |module: &&str| *module != "lib" && !self.layers.contains(module);
        let unlisted: Vec<_> = self.sources.iter().map(Source::module).filter(is_unlisted).collect();
        assert!(unlisted.is_empty(), "give these a place among the layers: {unlisted:?}");
    }

    /// Its upward imports. Methods that are added to a type of another layer are one that nobody sees.
    pub fn faults(&self, source: &Source) -> Vec<String> {
        let layer = self.layer_of(source.module());
        let depth = source.path.trim_end_matches("/mod.rs").split('/').count();
        let roots = ["crate::".into(), "super::".repeat(depth)];
        let upward =
            roots.iter().flat_map(|root| source.names_after(root)).filter(|name| self.home(name) > layer);
        let beside = || self.sources.iter().filter(|other| self.layer_of(other.module()) == layer);
        let foreign = source.implemented().filter(|name| !beside().any(|other| other.defines(name)));
        let upward = upward.map(|name| format!("{} uses {name}", source.path));
        upward.chain(foreign.map(|name| format!("{} adds methods to {name}", source.path))).collect()
    }

    fn layer_of(&self, module: &str) -> usize {
        self.layers.iter().position(|&layer| layer == module).unwrap_or(self.layers.len())
    }

    /// A name that `lib.rs` exports belongs to the layer that it is exported from.
    fn home(&self, name: &str) -> usize {
        let library = self.sources.iter().filter(|source| source.path == "lib.rs");
        let exports = library.flat_map(|source| source.code.split("pub use ").skip(1));
        let export =
            exports.filter_map(|rest| rest.split(';').next()).find(|one| words(one).any(|word| word == name));
        let module = export.and_then(|export| words(export).next()).filter(|_| !self.layers.contains(&name));
        self.layer_of(module.unwrap_or(name))
    }
}

#[test]
fn each_way_round_the_layers_is_seen() {
    let files = [("lib.rs", "pub use high::Top;"), ("high.rs", "struct Top;"), ("low/mod.rs", "struct Own;")];
    let sources = files.map(|(path, text)| Source::new(path, text)).into();
    let example = Crate { layers: &["bottom", "low", "high"], sources };
    for (path, code, faults) in [
        ("low/a.rs", "use crate::{bottom::{One, Other}, low::Own};\nimpl Own {", 0),
        ("low/a.rs", "use crate::high::Top;", 1),
        ("low/a.rs", "use crate::{bottom::One, Top};", 1),
        ("low/a.rs", "use super::super::high::Top;", 1),
        ("low/mod.rs", "#[cfg(test)]\nmod tests;\nfn f() { super::unlisted::f() }", 1),
        ("bottom.rs", "use super::low::Own;", 1),
        ("high.rs", "impl Own {", 1),
        ("high.rs", "impl<'a> Own<'a> {", 1),
    ] {
        assert_eq!(example.faults(&Source::new(path, code)).len(), faults, "{path}: {code}");
    }
}
