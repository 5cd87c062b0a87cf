//! What a leaf of a large site gets in place of the whole ledger, so that its costs do not grow with the fleet.
//!
//! A leaf's ledger is only the paths that it has worked on. It reports all of them, and its relay answers with what
//! is known along those paths and under the leaf's claims: enough to collapse them, and to see a rival. Of the rest
//! of the search a leaf gets an [`Outlook`], for its clients and for choosing whom to steal from.

use crate::base::message::PartGossip;
use crate::base::outbox::Outbox;
use crate::schedule::{Claims, Holder};
use crate::truth::search::Part;
use crate::truth::{Job, Search};
use search::{Cost, Standing, Trie};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// About this many of a job's claims go with each outlook.
const SAMPLED_CLAIMS: usize = 24;

/// How a job stands, as a peer with the whole ledger sees it.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Outlook {
    lower_bound: Cost,
    nodes: u64,
    share_done: f32,
    holders: u32,
}

impl Outlook {
    /// What this peer's own paths show, raised to what the outlook says.
    pub fn complete(&self, own: Standing) -> Standing {
        Standing {
            upper_bound: own.upper_bound,
            lower_bound: own.lower_bound.max(self.lower_bound),
            nodes: own.nodes.max(self.nodes),
            share_done: own.share_done.max(f64::from(self.share_done).min(1.0)),
        }
    }
}

impl Job {
    /// How many peers are working on the job.
    pub fn holders(&self, out: &Outbox) -> usize {
        let leases = self.all_claims().flat_map(|claims| claims.live(out));
        let seen = leases.map(|(_, lease)| lease.holder).collect::<BTreeSet<Holder>>().len();
        seen.max(self.search.as_ref().map_or(0, |search| search.outlook.holders as usize))
    }

    pub(crate) fn outlook(&self, out: &Outbox) -> Outlook {
        let Standing { lower_bound, nodes, share_done, .. } = self.standing();
        Outlook { lower_bound, nodes, share_done: share_done as f32, holders: self.holders(out) as u32 }
    }
}

impl Search {
    /// Each part's root, and a sample of the claims.
    pub(crate) fn sample(&self, out: &mut Outbox) -> Vec<PartGossip> {
        let claims: usize = self.parts.iter().map(|part| part.claims.live(out).count()).sum();
        let share = SAMPLED_CLAIMS as f64 / claims.max(SAMPLED_CLAIMS) as f64;
        let sample = |(index, part): (u32, &Part)| {
            let root = part.ledger.trie().excerpt(Trie::default(), &[]);
            part.gossip(index, &root, part.claims.sample_for_sending(share, out))
        };
        (0..).zip(&self.parts).map(sample).collect()
    }
}

impl Part {
    /// The answer to a leaf's report, of which `paths` is the trie.
    pub(crate) fn excerpt(&self, report: &PartGossip, paths: Trie, out: &Outbox) -> PartGossip {
        let claimed = Claims::outermost_codes(&report.claims);
        let excerpt = self.ledger.trie().excerpt(paths, &claimed);
        self.gossip(report.part, &excerpt, self.claims.under_for_sending(&claimed, out))
    }
}
