//! What must hold in every state, and the tests that say where it does and where it does not.

use super::{Action, Damage, Fleet, State};
use search::flaws::Flaw;
use stateright::{Checker, HasDiscoveries, Model, Property};

const TWO_SITES: &str = "what is acknowledged was synced at two sites";
const NEVER_BACK: &str =
    "no read goes back while a holder is left, unless snapshots have rolled two disks back";
const BOTH_ANSWERED: &str = "new keepers can show what the old ones acknowledged";
const ANSWERED_AFTER_BLACKOUT: &str = "all can crash, and a client still be answered";
const OLD_DISK: &str = "a read goes back after old disks";
const HEIR_BELIEVED: &str = "an heir seals an epoch while a snapshot is unheard";

const RESTORE: Action = Action::Crash { machine: 0, damage: Damage::Restored };
const INTACT_OR_LOST: [Damage; 2] = [Damage::None, Damage::Wiped];

impl Model for Fleet {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![self.first_state()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        self.possible_actions(state, actions);
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        self.apply(&mut next, action).map(|()| next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(TWO_SITES, |fleet: &Self, state: &State| {
                state.shown.is_empty() || state.sites_synced.len() >= 2 || !fleet.sites.contains(&1)
            }),
            Property::always(NEVER_BACK, |_, state: &State| {
                state.shown != [true, false] || state.is_beyond_knowing()
            }),
            Property::sometimes(OLD_DISK, |_, state: &State| {
                state.shown == [true, false] && state.is_beyond_knowing()
            }),
            Property::sometimes(BOTH_ANSWERED, |_, state: &State| {
                let has_installed =
                    |gateway: &super::Gateway| gateway.has_proposed && gateway.handover.is_none();
                state.shown == [true, true] && state.gateways.iter().all(has_installed)
            }),
            Property::sometimes(HEIR_BELIEVED, |fleet: &Self, state: &State| {
                let has_sealed =
                    |one: &super::Gateway| one.handover.as_ref().is_some_and(|it| !it.is_sealing());
                let is_heir = |one: &super::Machine| !one.past.ancestors.is_empty();
                let is_unheard_snapshot = |one: &super::Machine| {
                    one.process.incarnation > 0 && !is_heir(one) && one.epochs == fleet.first_epochs()
                };
                state.machines.iter().any(is_heir)
                    && state.gateways.iter().any(has_sealed)
                    && state.machines.iter().any(is_unheard_snapshot)
            }),
            Property::sometimes(ANSWERED_AFTER_BLACKOUT, |_, state: &State| {
                state.shown.len() == 2 && state.machines.iter().all(|machine| machine.process.incarnation > 0)
            }),
        ]
    }
}

impl State {
    fn is_beyond_knowing(&self) -> bool {
        self.snapshots > 1 || (self.holders.is_empty() && self.old_disks > 1)
    }
}

impl Fleet {
    fn with_crashes(self, crashes: u8, damages: &[Damage]) -> Self {
        Self { crashes, damages: damages.to_vec(), ..self }
    }

    fn with_proposals(self, proposals: &[&[usize]]) -> Self {
        Self { proposals: proposals.iter().map(|machines| machines.to_vec()).collect(), ..self }
    }

    /// Visits every state, and asserts that exactly these things can happen.
    fn allows_only(self, expected: &[&str]) {
        let threads = std::thread::available_parallelism().map_or(1, |cores| cores.get().min(4));
        let checker = self.checker().threads(threads).spawn_dfs().join();
        println!("{} states", checker.unique_state_count());
        if let Some((name, path)) =
            checker.discoveries().into_iter().find(|(name, _)| !expected.contains(name))
        {
            panic!("unexpected: {name}: {:#?}", path.into_actions());
        }
        assert_eq!(checker.discoveries().len(), expected.len(), "only {:?}", checker.discoveries().keys());
    }

    fn finds(self, property: &'static str) {
        let flaw = self.flaw;
        let checker = self.checker().finish_when(HasDiscoveries::AnyOf([property].into())).spawn_bfs().join();
        assert!(checker.discovery(property).is_some(), "not found with {flaw:?}: {property}");
    }
}

/// Three keepers, whom a gateway would name again in their present boots.
fn three() -> Fleet {
    Fleet::new(&[0, 1, 2], 3).with_proposals(&[&[0, 1, 2]])
}

/// A quorum of these has three, and so outlasts two old disks.
fn four() -> Fleet {
    Fleet { is_staged: true, ..Fleet::new(&[0, 0, 1, 1], 4) }.with_proposals(&[&[0, 2]])
}

/// Two of three keepers are replaced at once, so old and new quorums need not meet.
fn replaced() -> Fleet {
    Fleet::new(&[0, 1, 2, 0, 1], 3).with_proposals(&[&[3, 4, 2]])
}

/// Two gateways propose keepers that have nothing in common.
fn rivals() -> Fleet {
    Fleet::new(&[0, 1, 0, 1], 2).with_proposals(&[&[2, 3], &[0, 1]])
}

/// One keeper hands over to a second, which may have only the mark when it hands over to a third.
fn relay() -> Fleet {
    Fleet { lays_floors: true, ..Fleet::new(&[0, 0, 0], 1) }.with_proposals(&[&[1], &[2]])
}

/// One gateway hands a sole keeper's place to another machine. The keeper is restored, and a second would name it again.
fn outgrown() -> Fleet {
    let script = vec![Action::Propose { gateway: 0 }, RESTORE, Action::Propose { gateway: 1 }];
    Fleet { has_rosters: true, script, ..Fleet::new(&[0, 0], 1) }.with_proposals(&[&[1], &[0]])
}

#[test]
fn marks_may_be_handed_over_ahead_of_their_solutions() {
    Fleet { lays_floors: true, ..replaced() }.allows_only(&[BOTH_ANSWERED]);
    relay().allows_only(&[BOTH_ANSWERED]);
}

#[test]
fn keepers_without_the_file_vote_and_two_sites_still_have_it() {
    Fleet { small: vec![1, 3], ..Fleet::new(&[0, 0, 1, 1], 4) }.allows_only(&[BOTH_ANSWERED]);
}

#[test]
fn no_read_goes_back_while_most_keepers_are_replaced() {
    Fleet { slow_disks: true, ..replaced() }.allows_only(&[BOTH_ANSWERED]);
}

#[test]
#[ignore = "takes a minute, so only .ci/run runs it"]
fn rival_proposals_need_no_agreement() {
    rivals().allows_only(&[BOTH_ANSWERED]);
}

#[test]
fn a_restart_or_a_lost_disk_does_no_harm() {
    Fleet { slow_disks: true, ..three() }.with_crashes(1, &INTACT_OR_LOST).allows_only(&[BOTH_ANSWERED]);
}

#[test]
fn one_site_of_two_may_be_wiped() {
    let two = Fleet::new(&[0, 1], 2).with_proposals(&[&[0, 1]]);
    two.with_crashes(2, &INTACT_OR_LOST).allows_only(&[BOTH_ANSWERED, ANSWERED_AFTER_BLACKOUT]);
}

#[test]
fn no_one_disk_takes_a_read_back_whatever_has_befallen_it() {
    let damages = [Damage::RolledBack, Damage::Restored, Damage::Rotten];
    three().with_crashes(1, &damages).allows_only(&[BOTH_ANSWERED]);
    Fleet { slow_disks: true, is_staged: true, ..three() }
        .with_crashes(1, &damages)
        .allows_only(&[BOTH_ANSWERED]);
}

#[test]
fn heirs_outvote_a_snapshot() {
    let damages = [Damage::OnlyTheProcess, Damage::RolledBack];
    Fleet { is_staged: true, ..three() }.with_crashes(2, &damages).allows_only(&[
        BOTH_ANSWERED,
        OLD_DISK,
        HEIR_BELIEVED,
    ]);
}

#[test]
fn copies_mislead_only_once_no_holder_is_left() {
    four().with_crashes(2, &[Damage::Restored]).allows_only(&[BOTH_ANSWERED]);
    three().with_crashes(2, &[Damage::Restored]).allows_only(&[BOTH_ANSWERED]);
    Fleet { is_staged: true, ..three() }.with_crashes(3, &[Damage::Restored]).finds(OLD_DISK);
}

#[test]
fn a_copy_of_a_keeper_that_was_replaced_waits_for_the_outsiders() {
    outgrown().allows_only(&[BOTH_ANSWERED]);
}

#[test]
fn and_asks_them_again_if_it_is_restored_again() {
    let mut fleet = outgrown();
    fleet.script.insert(0, RESTORE);
    fleet.allows_only(&[BOTH_ANSWERED]);
}

#[test]
fn a_copy_that_knows_of_no_other_machine_is_believed() {
    Fleet { has_rosters: false, ..outgrown() }.finds(NEVER_BACK);
}

#[test]
fn damaged_records_never_mislead() {
    three().with_crashes(2, &[Damage::Rotten]).allows_only(&[BOTH_ANSWERED]);
}

#[test]
fn every_safeguard_is_needed() {
    let without = |flaw, fleet| Fleet { flaw: Some(flaw), slow_disks: flaw == Flaw::NoWriteBack, ..fleet };
    without(Flaw::NoWriteBack, three()).finds(TWO_SITES);
    without(Flaw::NoRead, three()).finds(NEVER_BACK);
    without(Flaw::VotesAtBoot, three()).with_crashes(1, &[Damage::Wiped]).finds(NEVER_BACK);
    without(Flaw::IgnoresPendingEpochs, replaced()).finds(NEVER_BACK);
    without(Flaw::SealsWithoutQuorum, replaced()).finds(NEVER_BACK);
    without(Flaw::TrustsOneDisk, three()).with_crashes(1, &[Damage::RolledBack]).finds(NEVER_BACK);
    without(Flaw::TrustsCopies, four()).with_crashes(2, &[Damage::Restored]).finds(NEVER_BACK);
    without(Flaw::InstallsEmpty, replaced()).finds(NEVER_BACK);
    without(Flaw::VotesBelowFloor, relay()).finds(NEVER_BACK);
    without(Flaw::CountsVotesWithoutFiles, Fleet { small: vec![1], ..three() }).finds(TWO_SITES);
}

#[test]
#[ignore = "takes a minute, so only .ci/run runs it"]
fn a_handover_must_read_its_rivals() {
    Fleet { flaw: Some(Flaw::IgnoresRivalEpochs), ..rivals() }.finds(NEVER_BACK);
}
