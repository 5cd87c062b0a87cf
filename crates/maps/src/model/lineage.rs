//! Which instance an answer, a plan or a variant is about. Only a file's hash says so, and never a name or a place.

use super::legend::{self, Entry};
use super::stamp;
use serde::{Deserialize, Serialize};

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Lineage {
    /// `None` for a file that does not say, or that is no longer as it was written.
    pub instance: Option<String>,
    /// The instances that it was made of, the nearest first. Its sites are theirs, but for the changes that were asked for.
    pub variant_of: Vec<String>,
    /// The changes since so many of those can only add to the cost. If it is negative, they can only save.
    #[serde(default)]
    pub trend: i32,
    /// The first of those is from an older release, which found other drops on the same map.
    #[serde(default)]
    pub has_new_rules: bool,
}

impl Lineage {
    /// `instance` is what `file` was parsed to.
    pub fn of(file: &[u8], instance: &steiner::Instance) -> Self {
        Self::of_hash(file, instance.hash())
    }

    pub fn of_hash(file: &[u8], hash: &str) -> Self {
        let mut lineage = Self { instance: Some(hash.into()), ..Self::default() };
        for entry in legend::read_lazily(&legend::head(file)).take(3).flatten() {
            match entry {
                Entry::VariantOf(hashes) => lineage.variant_of = hashes,
                Entry::Trend(trend) => lineage.trend = trend,
                Entry::NewRules => lineage.has_new_rules = true,
                _ => {}
            }
        }
        if !lineage.variant_of.is_empty() && stamp::fits(file) == Some(false) {
            // More than `what-if` lies between it and them.
            lineage.variant_of.clear();
        }
        lineage
    }

    /// Its own hash, and then its ancestors'.
    pub fn hashes(&self) -> impl Iterator<Item = &String> {
        self.instance.iter().chain(&self.variant_of)
    }

    /// 1 if what was asked between the two can only make this one the dearer, and -1 if only the cheaper. Otherwise 0.
    pub fn trend_from(&self, other: &Self) -> i32 {
        let is_dearer =
            |one: &Self, other: &Self| one.since(1).any(|own| other.since(-1).any(|its| its == own));
        if self.instance == other.instance {
            return 0;
        }
        i32::from(is_dearer(self, other)) - i32::from(is_dearer(other, self))
    }

    /// Its own hash, and those of the ancestors since which every change has gone this way.
    fn since(&self, sign: i32) -> impl Iterator<Item = &String> {
        let count = usize::try_from(self.trend.saturating_mul(sign)).unwrap_or(0);
        self.instance.iter().chain(self.variant_of.iter().take(count))
    }

    /// Whether only `what-if` lies between the two.
    pub fn is_kin_of(&self, other: &Self) -> bool {
        self.hashes().last().is_some_and(|origin| other.hashes().last() == Some(origin))
    }
}
