//! What the peers have told of their disks' pasts, as evidence for the [seal](super::seal).

use super::seal::{Evidence, Roll, Seat};
use crate::base::epoch::Epoch;
use crate::base::epochs::Epochs;
use crate::base::message::{Former, Past, Pong};
use crate::base::verdict::Mark;
use crate::truth::Jobs;
use crate::{Identity, JobId, PeerId, Process, Site};
use search::flaws::{Flaw, is_planted};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub struct Disks {
    /// Of the peers that have told of one. Any other speaks only for the identity that it has.
    pasts: BTreeMap<Process, Past>,
    /// An operator has said that these sites are gone for good.
    retired: Vec<Site>,
    pub silent_outsider: Option<String>,
}

/// A running peer and its disk's past, for an onlooker that asks whether some peers would make a quorum.
pub struct DiskPast(pub(super) Process, pub(super) Past);

impl Disks {
    pub fn new(retired: &[Site]) -> Self {
        Self { retired: retired.to_vec(), ..Self::default() }
    }

    pub fn on_pong(&mut self, from: PeerId, pong: &Pong) {
        let process = Process { peer: from, identity: pong.identity, incarnation: pong.incarnation };
        self.hear(process, &pong.past);
    }

    /// Where the disks of these keepers are that have another identity now.
    pub fn renamed<'a>(&'a self, keepers: &'a [Process]) -> impl Iterator<Item = PeerId> {
        let renamed = self.pasts.keys().filter(|one| self.formers(one).next().is_some());
        renamed.filter(|one| keepers.iter().any(|keeper| self.has_disk_of(one, keeper))).map(|one| one.peer)
    }

    pub fn hear(&mut self, process: Process, past: &Past) {
        self.pasts.retain(|known, _| known.peer != process.peer);
        if *past != Past::default() {
            self.pasts.insert(process, past.clone());
        }
    }

    /// The present identities of the keepers' disks that are doubted.
    pub fn doubted_among(&self, epochs: &Epochs) -> BTreeSet<Identity> {
        let is_keepers = |former: &Former| {
            epochs.all().flat_map(Epoch::keepers).any(|one| one.identity == former.identity)
        };
        let is_doubted =
            |one: &&Process| self.formers(one).any(|former| former.is_doubted && is_keepers(former));
        self.pasts.keys().filter(is_doubted).map(|one| one.identity).collect()
    }

    /// Whether this peer has that keeper's disk, in whatever state.
    pub fn has_disk_of(&self, one: &Process, keeper: &Process) -> bool {
        one.identity == keeper.identity || self.formers(one).any(|former| former.identity == keeper.identity)
    }

    /// `Some` if these peers hold all that the epoch acknowledged, and no other peers could say the same. A damaged
    /// record counts against its own job alone, and only if it may have said more than is `held` elsewhere.
    ///
    /// It names the jobs that too many disks have lost. There are none while a keeper is unheard who may hold them.
    pub fn seal(
        &self,
        epoch: &Epoch,
        present: &[Process],
        held: impl Fn(JobId) -> Option<Mark>,
    ) -> Option<BTreeSet<JobId>> {
        let lost = present.iter().flat_map(|one| self.formers(one)).flat_map(|former| &former.lost);
        let disks = self.roll(epoch, present, None);
        let is_known = |job| {
            let records = self.roll(epoch, present, Some(job));
            // Only a deletion beats a proof. If every keeper is heard, it is on their disks or on none.
            let would_know_of_deletion =
                || records.leaves_none_unheard() || records.has_sound_disk_of_every_quorum();
            let is_final =
                |mark: Mark| mark.is_forgotten() || (mark.is_unbeatable() && would_know_of_deletion());
            held(job).is_some_and(is_final) || records.knows_all()
        };
        let mut lost: BTreeSet<JobId> = lost.copied().collect();
        lost.retain(|&job| !is_known(job));
        let holds = disks.may_seal() && (lost.is_empty() || disks.leaves_none_unheard());
        if is_planted(Flaw::SealsWithoutQuorum) { Some(BTreeSet::new()) } else { holds.then_some(lost) }
    }

    /// The same for each epoch of a chain, by the verdicts that this peer has.
    pub fn can_take_over(&self, chain: &[&Epoch], present: &[Process], jobs: &Jobs) -> bool {
        !chain.is_empty()
            && chain.iter().all(|epoch| self.seal(epoch, present, |job| jobs.mark(job)).is_some())
    }

    /// Whether the epoch cannot have acknowledged a verdict of the job that these peers lack.
    pub fn rule_out(&self, epoch: &Epoch, lackers: &[Process], job: JobId) -> bool {
        self.roll(epoch, lackers, Some(job)).outvotes_any_disk()
    }

    /// Whether a seal would now rest on restarted disks, while some keeper that might know better is unheard.
    pub fn would_pass_over(&self, epoch: &Epoch, present: &[Process]) -> bool {
        !epoch.is_quorum(|keeper| present.contains(keeper))
            && !self.roll(epoch, present, None).leaves_none_unheard()
    }

    fn roll<'a>(&self, epoch: &'a Epoch, present: &[Process], job: Option<JobId>) -> Roll<'a> {
        let seat = |keeper: &Process| {
            let disk = self.evidence(keeper, epoch, present, None);
            let mut formers = present.iter().flat_map(|one| self.formers(one));
            Seat {
                disk,
                record: job.map_or(disk, |_| self.evidence(keeper, epoch, present, job)),
                is_in_place: present
                    .iter()
                    .any(|one| one.peer == keeper.peer && self.has_disk_of(one, keeper)),
                is_copy: formers.any(|former| former.identity == keeper.identity && !former.is_original),
                is_retired: self.retired.contains(&keeper.peer.site),
            }
        };
        let mut seats = Vec::from_iter(epoch.keepers().iter().map(seat));
        if seats.iter().any(|seat| seat.disk == Evidence::Unheard) {
            for seat in seats.iter_mut().filter(|seat| seat.is_copy && seat.disk == Evidence::Restarted) {
                (seat.disk, seat.record) = (Evidence::Doubted, seat.record.min(Evidence::Doubted));
            }
        }
        Roll { epoch, seats, has_silent_outsider: self.silent_outsider.is_some() }
    }

    fn evidence(&self, keeper: &Process, epoch: &Epoch, present: &[Process], job: Option<JobId>) -> Evidence {
        // Keepers may swap addresses, so one that has another's says nothing of that one's disk.
        let is_stranger = |one| !epoch.keepers().iter().any(|keeper| self.has_disk_of(one, keeper));
        let sound = |one| match self.pasts.get(one) {
            Some(past) if past.ancestors.contains(&keeper.incarnation) => Evidence::Inherited,
            _ => Evidence::Restarted,
        };
        let evidence = |one| match self.formers(one).find(|former| former.identity == keeper.identity) {
            _ if one == keeper => Evidence::Steady,
            _ if one.identity == keeper.identity => sound(one),
            Some(former) if job.is_some_and(|job| former.lost.contains(&job)) => Evidence::Gone,
            Some(former) if former.is_doubted => Evidence::Doubted,
            Some(_) => sound(one),
            None if one.peer == keeper.peer && is_stranger(one) => Evidence::Gone,
            None => Evidence::Unheard,
        };
        let unheard =
            if self.retired.contains(&keeper.peer.site) { Evidence::Gone } else { Evidence::Unheard };
        present.iter().map(evidence).fold(unheard, Evidence::max)
    }

    fn formers(&self, one: &Process) -> impl Iterator<Item = &Former> {
        self.pasts.get(one).into_iter().flat_map(|past| &past.formers)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Digest;

    const JOBS: [JobId; 2] = [Digest([0; 16]), Digest([1; 16])];

    /// A letter for each keeper: steady, an heir, restarted, copied, copied and moved, linked, wiped, absent, with a damaged
    /// record of the keepers, or the number of a job that it has lost.
    fn seal(sites: [&str; 3], is_final: bool) -> Option<BTreeSet<JobId>> {
        let epoch = Epoch::first(Epoch::keepers_for_test(sites.map(|site| site.len() as u16)));
        let (mut disks, mut present) = (Disks::default(), Vec::new());
        for (keeper, state) in epoch.keepers().iter().zip(sites.concat().chars()) {
            let restarted = Process { incarnation: !keeper.incarnation, ..*keeper };
            let mut renamed = Process { identity: Identity(!keeper.identity.0), ..restarted };
            renamed.peer.address.set_port(keeper.peer.address.port() + 100 * u16::from(state == 'm'));
            let lost = state.to_digit(10).map(|job| JOBS[job as usize]).into_iter().collect();
            let (is_doubted, is_original) =
                (matches!(state, 'c' | 'm' | 'd'), !matches!(state, 'c' | 'm' | 'l'));
            if is_doubted || !is_original || state.is_numeric() {
                let formers = vec![Former { identity: keeper.identity, is_doubted, lost, is_original }];
                disks.hear(renamed, &Past { formers, ..Past::default() });
            } else if state == 'h' {
                disks.hear(restarted, &Past { ancestors: vec![keeper.incarnation], ..Past::default() });
            }
            present.extend(match state {
                '-' => None,
                's' => Some(*keeper),
                'h' | 'r' => Some(restarted),
                _ => Some(renamed),
            });
        }
        disks.seal(&epoch, &present, |_| is_final.then(Mark::of_forgotten_job))
    }

    /// For every job.
    fn can_seal(sites: [&str; 3], is_final: bool) -> bool {
        seal(sites, is_final).is_some_and(|lost| lost.is_empty())
    }

    #[test]
    fn a_copy_at_another_address_does_not_stand_for_an_original_that_may_be_the_last_holder() {
        assert!(!can_seal(["m", "w", "s"], false) && !can_seal(["mmm", "mmm", "sss"], false));
        for sites in [["m", "m", "m"], ["m", "c", "c"], ["m", "r", "r"], ["m", "s", ""]] {
            assert!(can_seal(sites, false), "{sites:?}");
        }
    }

    #[test]
    fn nor_does_a_copy_in_its_place_since_the_original_may_have_moved() {
        for sites in [["c", "c", "s"], ["c", "c", "d"], ["c", "0", "r"], ["ccc", "ccc", "rrr"]] {
            assert!(!can_seal(sites, false), "{sites:?}");
        }
        for sites in [["c", "r", "r"], ["c", "r", ""], ["d", "d", "r"], ["d", "d", "d"]] {
            assert!(can_seal(sites, false), "{sites:?}");
        }
    }

    #[test]
    fn a_restarted_disk_is_not_believed_alone_nor_a_copy_while_a_keeper_is_unheard() {
        for sites in [["s", "s", "-"], ["r", "r", "r"], ["c", "c", "c"]] {
            assert!(can_seal(sites, false), "{sites:?}");
        }
        for sites in [["rrr", "rrr", "---"], ["rr", "rr", "--"], ["sss", "ss-", "ccc"], ["rrr", "rrr", "cw-"]]
        {
            assert!(can_seal(sites, false), "{sites:?}");
        }
        for sites in [["r", "s", "-"], ["w", "w", "s"], ["sss", "ccc", "---"], ["sss", "sr-", "---"]] {
            assert!(!can_seal(sites, false), "{sites:?}");
        }
    }

    #[test]
    fn a_disk_that_may_be_a_copy_counts_as_one_only_while_a_keeper_is_unheard() {
        assert!(!can_seal(["ll", "ll", "l-"], false) && can_seal(["rr", "rr", "l-"], false));
        assert!(can_seal(["lll", "lll", "llw"], false) && !can_seal(["ccc", "ccc", "ccw"], false));
    }

    #[test]
    fn an_heir_is_believed_alone_in_a_quorum_of_sound_disks() {
        for sites in [["h", "s", "-"], ["h", "h", "-"], ["sss", "hh-", "---"], ["hhh", "hrr", "---"]] {
            assert!(can_seal(sites, false), "{sites:?}");
        }
        for sites in [["h", "r", "-"], ["h", "c", "-"], ["h", "-", "-"], ["ss", "h-", "cc"]] {
            assert!(!can_seal(sites, false), "{sites:?}");
        }
    }

    #[test]
    fn an_empty_disk_stands_for_a_keeper_only_where_no_old_disk_could_decide() {
        for sites in [["s", "w", ""], ["h", "w", ""], ["h", "h", "w"], ["rr", "rr", "ww"]] {
            assert!(can_seal(sites, false), "{sites:?}");
        }
        for sites in [["r", "w", ""], ["r", "s", "w"], ["c", "s", "w"], ["m", "c", "w"]] {
            assert!(!can_seal(sites, false), "{sites:?}");
        }
    }

    #[test]
    fn a_blackout_may_cost_a_site_if_each_of_the_others_has_two_keepers() {
        for shape in 0..125 {
            let [a, b, c] = [1, 5, 25].map(|digit| 1 + shape / digit % 5);
            for lost in ["w", "-"] {
                let sites = [lost.repeat(a), "r".repeat(b), "r".repeat(c)];
                assert_eq!(
                    can_seal(sites.each_ref().map(String::as_str), false),
                    b > 1 && c > 1,
                    "{sites:?}"
                );
            }
        }
    }

    #[test]
    fn copies_make_up_the_quorum_of_a_half_that_has_run_throughout() {
        assert!(can_seal(["ss", "s-", "cc"], false) && can_seal(["ss", "s-", "c-"], false));
        assert!(!can_seal(["ss", "s-", "--"], false) && !can_seal(["ss", "r-", "cc"], false));
    }

    #[test]
    fn a_damaged_record_counts_against_its_own_job_alone() {
        assert!(can_seal(["0", "1", "r"], false) && can_seal(["0rr", "1rr", "rr-"], false));
        assert!(!can_seal(["0", "0", "r"], false) && can_seal(["0", "0", "r"], true));
        assert_eq!(seal(["0", "0", "r"], false), Some([JOBS[0]].into()));
        assert_eq!(seal(["0", "s", "-"], false), None);
    }
}
