//! Finds the file that defines each name which a file uses, however many `use`s the name has come through.

use proc_macro2::{Delimiter, TokenStream, TokenTree};
use std::collections::{BTreeMap, BTreeSet};

/// Such as `http::gate`. The root module's is empty.
pub type Path = Vec<String>;

/// One file, without its tests.
#[derive(Default)]
struct Module {
    children: Vec<String>,
    defined: BTreeSet<String>,
    imported: BTreeMap<String, Path>,
    globs: Vec<Path>,
    /// A `pub use` is not here: it only passes a name on.
    used: BTreeSet<Path>,
}

impl Module {
    fn read(&mut self, stream: TokenStream, is_outermost: bool) {
        let tokens: Vec<_> = stream.into_iter().collect();
        let rest = &mut &tokens[..];
        while !rest.is_empty() {
            let is_public = take(rest, &["pub"]);
            if is_public && matches!(rest, [TokenTree::Group(_), ..]) {
                rest.split_off_first();
            }
            if take(rest, &["#", "[cfg (test)]"]) || take(rest, &["#", "[test]"]) {
                while rest.split_off_first().is_some_and(|token| !ends_item(token)) {}
            } else if take(rest, &["use"]) {
                self.import(rest, Path::new(), is_public);
            } else if let [TokenTree::Ident(first), after @ ..] = *rest {
                if is_outermost {
                    self.define(&first.to_string(), after);
                }
                let is_declared = take(rest, &["mod"]);
                self.used.extend(Some(take_path(rest)).filter(|_| !is_declared));
            } else if take(rest, &["."]) {
                // A field, a method or a range's second dot.
                rest.split_off_first();
            } else if let Some(TokenTree::Group(group)) = rest.split_off_first() {
                self.read(group.stream(), false);
            }
        }
    }

    fn define(&mut self, keyword: &str, after: &[TokenTree]) {
        let after = if keyword == "macro_rules" { after.get(1..).unwrap_or_default() } else { after };
        let [TokenTree::Ident(name), next, ..] = after else { return };
        match keyword {
            "mod" if next.to_string() == ";" => self.children.push(name.to_string()),
            "struct" | "enum" | "trait" | "type" | "fn" | "const" | "static" | "mod" | "macro_rules" => {
                self.defined.insert(name.to_string());
            }
            _ => {}
        }
    }

    fn import(&mut self, rest: &mut &[TokenTree], mut path: Path, is_public: bool) {
        path.extend(take_path(rest).into_iter().filter(|name| name != "self"));
        if let Some(TokenTree::Group(list)) = rest.first() {
            rest.split_off_first();
            let tokens: Vec<_> = list.stream().into_iter().collect();
            for mut one in tokens.split(|token| token.to_string() == ",").filter(|one| !one.is_empty()) {
                self.import(&mut one, path.clone(), is_public);
            }
            return;
        }
        if take(rest, &["*"]) {
            return self.globs.push(path);
        }
        let name = if take(rest, &["as"]) { take_path(rest).pop() } else { path.last().cloned() };
        self.imported.extend(name.map(|name| (name, path.clone())));
        self.used.extend((!is_public).then_some(path));
    }
}

/// Steps over `wanted`, if that comes next.
fn take(rest: &mut &[TokenTree], wanted: &[&str]) -> bool {
    let is_next = rest.iter().take(wanted.len()).map(ToString::to_string).eq(wanted.iter().copied());
    is_next && rest.split_off(..wanted.len()).is_some()
}

fn take_path(rest: &mut &[TokenTree]) -> Path {
    let mut path = Path::new();
    while let [TokenTree::Ident(name), after @ ..] = *rest {
        path.push(name.to_string());
        *rest = after;
        if !take(rest, &[":", ":"]) {
            break;
        }
    }
    path
}

fn ends_item(token: &TokenTree) -> bool {
    match token {
        TokenTree::Group(group) => group.delimiter() == Delimiter::Brace,
        TokenTree::Punct(mark) => matches!(mark.as_char(), ';' | ','),
        _ => false,
    }
}

/// That `user` uses `name`, which `home` defines.
pub struct Use {
    pub user: Path,
    pub home: Path,
    pub name: String,
}

pub struct Modules(BTreeMap<Path, Module>);

impl Modules {
    /// Follows the `mod` lines from the root. `text_of` reads one module's file.
    pub fn read(text_of: impl Fn(&[String]) -> String) -> Self {
        let (mut modules, mut unread) = (BTreeMap::new(), vec![Path::new()]);
        while let Some(path) = unread.pop() {
            let mut module = Module::default();
            module.read(text_of(&path).parse().unwrap(), true);
            unread.extend(module.children.iter().map(|child| within(&path, child)));
            modules.insert(path, module);
        }
        Self(modules)
    }

    pub fn uses(&self) -> impl Iterator<Item = Use> {
        let paths = self.0.iter().flat_map(|(user, module)| module.used.iter().map(move |path| (user, path)));
        paths.filter_map(|(user, path)| {
            let (home, name) = self.resolve(user, path, &mut Vec::new())?;
            (home != *user).then_some(Use { user: user.clone(), home, name: name? })
        })
    }

    /// The module that `path` leads to, and the item there, unless it names the module itself.
    /// `asked` holds the questions that led here, as globs may import each other.
    fn resolve(
        &self,
        from: &[String],
        path: &[String],
        asked: &mut Vec<Path>,
    ) -> Option<(Path, Option<String>)> {
        let module = &self.0[from];
        let Some((name, rest)) = path.split_first() else { return Some((from.into(), None)) };
        let inner = within(from, name);
        if asked.contains(&inner) {
            return None;
        }
        // A function may have the name of its module.
        let is_item =
            rest.is_empty() && (module.defined.contains(name) || module.imported.contains_key(name));
        match name.as_str() {
            "crate" => self.resolve(&[], rest, asked),
            "super" => self.resolve(from.split_last()?.1, rest, asked),
            _ if self.0.contains_key(&inner) && !is_item => self.resolve(&inner, rest, asked),
            _ if module.defined.contains(name) => Some((from.into(), Some(name.clone()))),
            _ => {
                let ways: Vec<_> = match module.imported.get(name) {
                    Some(source) => vec![[source, rest].concat()],
                    None => module.globs.iter().map(|glob| [glob, path].concat()).collect(),
                };
                let depth = asked.len();
                asked.extend((!self.0.contains_key(&inner)).then_some(inner));
                let found = ways.iter().find_map(|way| self.resolve(from, way, asked));
                asked.truncate(depth);
                found
            }
        }
    }
}

fn within(module: &[String], name: &str) -> Path {
    [module, &[name.into()]].concat()
}
