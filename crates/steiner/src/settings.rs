//! What the solver may use, and how much evidence it must give.

use crate::format::Rounding;
use serde::{Deserialize, Serialize};
use std::{fmt, str::FromStr};

/// Declares [`Technique`] from one table of variants and the names that users know them by.
macro_rules! techniques {
    ($($(#[$doc:meta])* $variant:ident = $name:literal,)*) => {
        /// Something that the solver can do without. Switching any of them off costs time, never the optimum.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
        pub enum Technique {
            $($(#[$doc])* $variant,)*
        }

        impl Technique {
            pub const ALL: &[Technique] = &[$(Self::$variant,)*];

            pub fn name(self) -> &'static str {
                match self {
                    $(Self::$variant => $name,)*
                }
            }
        }
    };
}

techniques! {
    /// Every search for good trees, in presolve and below it.
    Heuristics = "heuristics",

    /// All of presolve but the contraction of zero-cost edges, which the search relies on.
    Presolve = "presolve",
    /// Splitting at cut vertices into independent parts.
    Split = "split",
    /// Tests on one vertex's edges.
    Degree = "degree",
    /// Deleting edges that are no shorter than a bottleneck Steiner distance.
    Bottleneck = "bottleneck",
    /// Contracting an edge when every other way across a cut is longer.
    ShortLinks = "short-links",
    /// Merging leaves that can hang from one vertex, and deleting vertices and edges that others can stand in for.
    Dominance = "dominance",
    /// The tests by distances around each vertex, which the next few strengthen.
    Distances = "distances",
    /// Letting a path earn what a tree would save at the terminals beside it.
    Profits = "profits",
    /// Replacing a vertex that cannot branch by edges between its neighbours.
    Replacement = "replacement",
    /// Ruling out an edge or a star by following every way that a tree could go on from it.
    Extension = "extension",
    /// Keeping only the edges of the full components that an optimal tree may have.
    Components = "components",
    /// Perturbing costs, so that strict tests can choose between equal trees.
    TieBreaking = "tie-breaking",
    /// Dual ascent from several roots in presolve, and deleting what its reduced costs rule out.
    RootBounds = "root-bounds",
    /// Splitting off a cluster of terminals that are nearer to each other than any way round outside. It goes with `bottleneck`.
    Clusters = "clusters",

    /// The directed-cut LP, in presolve and for the search of sparse parts.
    CutLp = "cut-lp",
    /// The LP's rows that keep an edge from feeding itself.
    FeedRows = "feed-rows",
    /// Letting the LP treat terminals that must be leaves as groups of vertices.
    Leaves = "leaves",
    /// The LP's rows that are half the sum of others, rounded up.
    ZeroHalf = "zero-half",
    /// Trying a few vertices with the LP before branching on one.
    StrongBranching = "strong-branching",
    /// Looking for the best tree among the edges that the LP uses.
    LpSupport = "lp-support",
    /// Dynamic programming over every set of terminals.
    AllSubsets = "all-subsets",
    /// Dynamic programming over the sets of terminals that survive pruning.
    Subsets = "subsets",
    /// Dynamic programming over a tree decomposition.
    Treewidth = "treewidth",
    /// Solving regions that meet at a few vertices one by one, for each way of crossing that could matter.
    Regions = "regions",

    /// The multi-commodity flow bound at the nodes of the search.
    FlowBound = "flow-bound",
    /// Its far cheaper form for dense graphs, in which each flow is followed back for one edge only.
    ParentBound = "parent-bound",
    /// The bound by independent stars, at the nodes of quasi-bipartite parts.
    StarBound = "star-bound",
    /// The bound by a covering problem that the graph contains, with lookahead.
    CoverBound = "cover-bound",
    /// Its row that asks for as many non-terminals as any tree must have, and branching on their number.
    Counting = "counting",
    /// Local search steered by weights on the terminals, before the search and beside it.
    Weighting = "weighting",
    /// Rounding the flow and star bounds' solutions to trees.
    Rounding = "rounding",
    /// The dual-ascent bound at the nodes of parts that no other bound suits.
    DualAscent = "dual-ascent",
    /// Dropping what a node's reduced costs rule out.
    ReducedCosts = "reduced-costs",
    /// Trying other bounds on a long search's subtrees. One that wins takes over.
    Challenger = "challenger",

    /// Rounding the LP's values a little at a time, in all places at once.
    Diving = "diving",
    /// Ruling out the places at which a plan with no root could start.
    Rooting = "rooting",
    /// Adding edges between terminals at the LP's prices, so that few full components are left to choose from.
    VirtualEdges = "virtual-edges",
    /// Making plain terminals of the sites that surely pay.
    Serving = "serving",
    /// Dividing a map by place, among threads and peers: the listing and the virtual edges, or its exchanges' areas.
    Tiles = "tiles",
    /// Turning sites into clauses, and probing which of those and of the junctions an optimal tree can leave out.
    Clauses = "probing",
    /// Solving the LP of a fine mesh by projections, with cuts that are grown and mended in place of most flows.
    Sweeps = "sweeps",
    /// The endgame of a large LP: a small search in each hard place, whose gains add up. It needs `lp-support`.
    Cases = "cases",
}

/// How much evidence comes with an answer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Assurance {
    /// The solver's word.
    #[default]
    Plain,
    /// The checker passes every step as the search goes, and nothing is kept.
    Verify,
    /// A proof is written, for anyone to check later.
    Certify,
}

/// The default has every technique on. Settings travel with a job, so that all peers search alike.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Settings {
    /// One bit for each technique, by its place in the table. So a new one goes at the end, or in a free place.
    switched_off: u64,
    pub assurance: Assurance,
    pub rounding: Option<Rounding>,
    /// What its `#toll` lines took off the costs when the job was accepted, whoever wrote them.
    #[serde(skip)]
    pub accepted_tolls: search::Cost,
    /// A test has planted a bug in this one.
    #[cfg(test)]
    #[serde(skip)]
    pub(crate) flawed: Option<Technique>,
}

impl Settings {
    pub fn uses(&self, technique: Technique) -> bool {
        self.switched_off & (1 << technique as u32) == 0
    }

    /// Whether a step that the checker rejects is done again, instead of failing the job.
    pub(crate) fn survives_rejections(&self) -> bool {
        #[cfg(test)]
        if self.flawed.is_some() {
            return true;
        }
        !cfg!(debug_assertions)
    }

    #[must_use]
    pub fn without(mut self, techniques: impl IntoIterator<Item = Technique>) -> Self {
        for technique in techniques {
            self.switched_off |= 1 << technique as u32;
        }
        self
    }

    /// Like [`Settings::without`], for names that a user typed.
    pub fn without_named(self, names: &[impl AsRef<str>]) -> Result<Self, UnknownTechnique> {
        names.iter().try_fold(self, |settings, name| Ok(settings.without([name.as_ref().parse()?])))
    }

    #[must_use]
    pub fn with_assurance(self, assurance: Assurance) -> Self {
        Self { assurance, ..self }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("unknown technique `{0}`; the techniques are {known}", known = known_names())]
pub struct UnknownTechnique(pub String);

fn known_names() -> String {
    Technique::ALL.iter().map(|technique| technique.name()).collect::<Vec<_>>().join(", ")
}

impl FromStr for Technique {
    type Err = UnknownTechnique;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        // The stored settings of a job from 0.2 or 0.5 may have the names that these had then.
        let name = match name {
            "restarts" => "challenger",
            "exploring" => "rounding",
            "extension-bounds" => "components",
            "clauses" => "probing",
            "sides" => "clusters",
            name => name,
        };
        let known = Self::ALL.iter().copied().find(|technique| technique.name() == name);
        known.ok_or_else(|| UnknownTechnique(name.to_owned()))
    }
}

impl fmt::Display for Technique {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.name())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_name_switches_off_one_technique() {
        for &technique in Technique::ALL {
            let settings = Settings::default().without_named(&[technique.name()]).unwrap();
            let off: Vec<_> = Technique::ALL.iter().filter(|&&other| !settings.uses(other)).collect();
            assert_eq!(off, [&technique]);
        }
        assert!(
            Settings::default()
                .without_named(&["restarts", "exploring", "sides", "extension-bounds"])
                .is_ok()
        );
        assert_eq!(["probing", "clauses"].map(str::parse), [Ok(Technique::Clauses), Ok(Technique::Clauses)]);
        assert!(Settings::default().without_named(&["magic"]).is_err());
    }
}
