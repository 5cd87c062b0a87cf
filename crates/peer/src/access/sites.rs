//! A fleet's sites: those of `gridwise init`, and what the authority has changed since.

use super::statement::Statement;
use anyhow::{Context, Result};
use protocol::Site;

/// A site's number is its place in `names`. Disks and epochs go by it, so a retired site keeps its place.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Sites {
    pub names: Vec<String>,
    pub retired: Vec<Site>,
}

impl Sites {
    pub(super) fn new(first: &[String], statements: impl IntoIterator<Item = Statement>) -> Self {
        let (mut names, mut added, mut retired) = (first.to_vec(), Vec::new(), Vec::new());
        for statement in statements {
            match statement {
                Statement::SiteAdded(name, serial) => added.push((serial.0, name)),
                Statement::SiteRetired(name) => retired.push(name),
                Statement::Revoked(_) | Statement::ForNewKeys(_) => {}
            }
        }
        added.sort();
        // An authority that was restored from a backup may add a site twice.
        for (_, name) in added {
            names.extend((!names.contains(&name)).then_some(name));
        }
        let retired =
            (0..).zip(&names).filter(|(_, name)| retired.contains(name)).map(|(site, _)| site).collect();
        Self { names, retired }
    }

    /// Those that are not retired.
    pub fn in_use(&self) -> impl Iterator<Item = (Site, &str)> {
        (0..).zip(self.names.iter().map(String::as_str)).filter(|(site, _)| !self.retired.contains(site))
    }

    pub fn find(&self, name: &str) -> Result<Site> {
        let site = self.in_use().find(|&(_, one)| one == name).map(|(site, _)| site);
        site.with_context(|| match self.names.iter().any(|one| one == name) {
            true => format!("site {name} is retired"),
            false => format!("the fleet has no site `{name}`; its sites are {self}"),
        })
    }
}

impl std::fmt::Display for Sites {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(&self.in_use().map(|(_, name)| name).collect::<Vec<_>>().join(", "))
    }
}

#[test]
fn sites_keep_their_numbers_whatever_the_order_of_the_statements() {
    let added = |name: &str, time| Statement::SiteAdded(name.into(), api::Serial(time));
    let mut statements =
        [added("c", 2), Statement::SiteRetired("a".into()), added("b", 3), added("z", 1), added("z", 4)];
    for _ in 0..statements.len() {
        statements.rotate_left(1);
        let sites = Sites::new(&["a".into()], statements.clone());
        assert_eq!(sites.in_use().collect::<Vec<_>>(), [(1, "z"), (2, "c"), (3, "b")]);
    }
}
