//! Which instance an answer, a plan or a variant is about. Only a file's hash says so, and never a name or a place.

use crate::legend::{self, Entry};
use serde::{Deserialize, Serialize};

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Lineage {
    /// `None` for a file that does not say, or that is no longer as it was written.
    pub instance: Option<String>,
    /// The instances that it was made of, the nearest first. Its sites are theirs, but for the changes that were asked for.
    pub variant_of: Vec<String>,
}

impl Lineage {
    /// `instance` is what `file` was parsed to.
    pub fn of(file: &[u8], instance: &steiner::Instance) -> Self {
        let ancestors = |entry| if let Some(Entry::VariantOf(hashes)) = entry { Some(hashes) } else { None };
        let variant_of = legend::read(file).next().and_then(ancestors).unwrap_or_default();
        Self { instance: Some(instance.hash().into()), variant_of }
    }

    /// Its own hash, and then its ancestors'.
    pub fn hashes(&self) -> impl Iterator<Item = &String> {
        self.instance.iter().chain(&self.variant_of)
    }

    /// Whether only `what-if` lies between the two.
    pub fn is_kin_of(&self, other: &Self) -> bool {
        self.hashes().last().is_some_and(|origin| other.hashes().last() == Some(origin))
    }
}
