//! What a leaf of a large site gets in place of the whole ledger, so that its costs do not grow with the fleet.
//!
//! A leaf's ledger is only the paths that it has worked on. It reports all of them, and its relay answers with what
//! is known along those paths and under the leaf's claims: enough to collapse them, and to see a rival. Of the rest
//! of the search a leaf gets the [`Totals`], for its clients and for choosing whom to steal from.

use crate::base::claims::{Claims, Holder};
use crate::base::message::{PartGossip, Totals};
use crate::base::outbox::Outbox;
use crate::base::tuning::SAMPLED_CLAIMS;
use crate::truth::search::Part;
use crate::truth::{Job, Search};
use search::{Standing, Trie};
use std::collections::BTreeSet;

impl Job {
    /// How many peers are working on the job.
    pub fn holders(&self, out: &Outbox) -> usize {
        let leases = self.all_claims().flat_map(|claims| claims.live(out));
        let seen = leases.map(|(_, lease)| lease.holder).collect::<BTreeSet<Holder>>().len();
        seen.max(self.search.as_ref().map_or(0, |search| search.totals.holders as usize))
    }

    pub(crate) fn totals(&self, out: &Outbox) -> Totals {
        let Standing { lower_bound, nodes, share_done, .. } = self.standing();
        Totals { lower_bound, nodes, share_done: share_done as f32, holders: self.holders(out) as u32 }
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
