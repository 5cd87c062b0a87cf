//! What a leaf of a large site gets in place of the whole ledger, so that its costs do not grow with the fleet.
//!
//! A leaf's ledger is only the paths that it has worked on. It reports all of them, and its relay answers with what
//! is known along those paths and under the leaf's claims: enough to collapse them, and to see a rival. Of the rest
//! of the search a leaf gets the [`Totals`], for its clients and for choosing whom to steal from.

use crate::base::claims::Claims;
use crate::base::message::{PartGossip, Totals};
use crate::base::outbox::Outbox;
use crate::base::tuning::SAMPLED_CLAIMS;
use crate::truth::{Job, Search};
use search::{Ledger, Standing, Trie};

pub fn totals(job: &Job, out: &Outbox) -> Totals {
    let Standing { lower_bound, nodes, .. } = job.standing();
    let threads = (100.0 * job.hints.portion.threads()).ceil() as u32;
    Totals {
        lower_bound,
        nodes,
        holders: job.holders(out) as u32,
        threads,
        pull: (100.0 * job.hints.portion.pull) as i16,
    }
}

/// Each part of the plan, with its ledger and its claims.
pub fn parts(job: &Job) -> impl Iterator<Item = (u32, &Ledger, &Claims)> {
    let ledgers = (0..).zip(job.plans.search().into_iter().flat_map(Search::ledgers));
    ledgers.filter_map(|(part, ledger)| Some((part, ledger, job.hints.claims(Some(part))?)))
}

/// Each part's root, and a sample of the claims.
pub fn sample(job: &Job, out: &mut Outbox) -> Vec<PartGossip> {
    let claims: usize = job.hints.all_claims().map(|claims| claims.live(out).count()).sum();
    let share = SAMPLED_CLAIMS as f64 / claims.max(SAMPLED_CLAIMS) as f64;
    let sample = |(part, ledger, claims): (u32, &Ledger, &Claims)| {
        let root = ledger.trie().excerpt(Trie::default(), &[]);
        PartGossip::new(part, ledger, &root, claims.sample_for_sending(share, out))
    };
    parts(job).map(sample).collect()
}

/// The answer to a leaf's report, of which `paths` is the trie.
pub fn excerpt(
    ledger: &Ledger,
    claims: &Claims,
    report: &PartGossip,
    paths: Trie,
    out: &Outbox,
) -> PartGossip {
    let claimed = Claims::outermost_codes(&report.claims);
    let excerpt = ledger.trie().excerpt(paths, &claimed);
    PartGossip::new(report.part, ledger, &excerpt, claims.under_for_sending(&claimed, out))
}
