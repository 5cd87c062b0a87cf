//! What must hold in every state, and the tests that say where it does and where it does not.

use super::{Action, Damage, Register, State, peer, verdict};
use crate::Acknowledged;
use crate::register::EndKind;
use search::flaws::Flaw;
use stateright::{Checker, HasDiscoveries, Model, Property};
use std::collections::BTreeSet;

const TWO_SITES: &str = "what is acknowledged was synced at two sites";
const ONLY_IN_GAPS: &str = "reads go back only in the stated gaps";
const BOTH_ANSWERED: &str = "both clients can be answered";
const VOTES_AFTER_BLACKOUT: &str = "all can crash, and a client still be answered";
const GAP_LAST_RESORT: &str = "a read goes back after an answer without a quorum";
const GAP_MOST_DISKS: &str = "a read goes back after most keepers lost their disks";
const GAP_OLD_DISK: &str = "a read goes back after an old disk and one other loss";

const EVERY_DAMAGE: [Damage; 3] = [Damage::None, Damage::Wiped, Damage::RolledBack];

impl Model for Register {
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
            Property::always(TWO_SITES, Self::is_synced_at_two_sites),
            Property::always(ONLY_IN_GAPS, |model: &Self, state: &State| {
                !state.went_back() || model.gap(state).is_some()
            }),
            Property::sometimes(BOTH_ANSWERED, |_, state: &State| state.shown.len() == 2),
            Property::sometimes(VOTES_AFTER_BLACKOUT, |_, state: &State| {
                state.shown.len() == 2 && state.machines.iter().all(|machine| machine.incarnation > 0)
            }),
            Property::sometimes(GAP_LAST_RESORT, |model: &Self, state: &State| {
                model.fell_into(GAP_LAST_RESORT, state)
            }),
            Property::sometimes(GAP_MOST_DISKS, |model: &Self, state| model.fell_into(GAP_MOST_DISKS, state)),
            Property::sometimes(GAP_OLD_DISK, |model: &Self, state| model.fell_into(GAP_OLD_DISK, state)),
        ]
    }
}

impl State {
    fn went_back(&self) -> bool {
        matches!(self.shown[..], [(first, _), (second, _)] if !second.covers(first))
    }
}

impl Register {
    fn is_synced_at_two_sites(&self, state: &State) -> bool {
        state.shown.first().is_none_or(|&(mark, _)| {
            let holds =
                |&keeper: &usize| state.machines[keeper].ever_synced.is_some_and(|ever| ever.covers(mark));
            let sites: BTreeSet<_> =
                (0..state.machines.len()).filter(holds).map(|keeper| self.peer(keeper).site).collect();
            sites.len() >= self.ticket.sites().min(2)
        })
    }

    /// The excuse that a read has for going back, if any.
    fn gap(&self, state: &State) -> Option<&'static str> {
        let damaged = |keeper: &usize| state.machines[*keeper].damage != Damage::None;
        let losers: Vec<_> =
            (0..state.machines.len()).filter(damaged).map(|keeper| self.peer(keeper)).collect();
        let has_old_disk = state.machines.iter().any(|machine| machine.damage == Damage::RolledBack);
        if state.shown.iter().any(|&(_, how)| how == Acknowledged::WithoutQuorum) {
            Some(GAP_LAST_RESORT)
        } else if self.ticket.is_quorum(|peer| losers.contains(&peer)) {
            Some(GAP_MOST_DISKS)
        } else {
            (has_old_disk && losers.len() >= 2).then_some(GAP_OLD_DISK)
        }
    }

    fn fell_into(&self, gap: &str, state: &State) -> bool {
        state.went_back() && self.gap(state) == Some(gap)
    }

    fn with_crashes(self, crashes: u8, damages: &[Damage]) -> Self {
        Self { crashes, damages: damages.to_vec(), ..self }
    }

    /// The job is cancelled at one peer and proved at another.
    fn with_rival_ends(self) -> Self {
        let ends = [verdict(false, Some(EndKind::Cancelled)), verdict(true, Some(EndKind::Optimal))];
        Self { verdicts: [verdict(false, None)].into_iter().chain(ends).collect(), ..self }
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
        let checker = self.checker().finish_when(HasDiscoveries::AnyOf([property].into())).spawn_dfs().join();
        assert!(checker.discovery(property).is_some(), "not found: {property}");
    }
}

#[test]
#[ignore = "takes a minute"]
fn with_disks_intact_no_read_goes_back_even_after_a_blackout() {
    Register::new(&[0, 1, 2])
        .with_crashes(3, &[Damage::None])
        .allows_only(&[BOTH_ANSWERED, VOTES_AFTER_BLACKOUT]);
}

#[test]
fn one_lost_disk_does_no_harm() {
    Register::new(&[0, 1, 2]).with_crashes(1, &EVERY_DAMAGE).allows_only(&[BOTH_ANSWERED]);
}

#[test]
fn overtaken_votes_do_no_harm() {
    Register { reordering: true, ..Register::new(&[0, 1, 2]) }
        .with_crashes(1, &EVERY_DAMAGE)
        .allows_only(&[BOTH_ANSWERED]);
}

#[test]
#[ignore = "takes a minute"]
fn a_read_goes_back_only_if_most_disks_are_lost() {
    Register::new(&[0, 1, 2]).with_crashes(2, &EVERY_DAMAGE).allows_only(&[BOTH_ANSWERED, GAP_MOST_DISKS]);
}

#[test]
fn ends_survive_an_old_disk_and_optimal_beats_cancelled() {
    Register::new(&[0, 1, 2]).with_rival_ends().with_crashes(1, &EVERY_DAMAGE).allows_only(&[BOTH_ANSWERED]);
}

#[test]
fn the_last_resort_keeps_rule_8_and_opens_its_gap() {
    let mut model = Register { last_resort: true, ..Register::new(&[0, 1, 2]) };
    model.peers.extend([peer(0, 8), peer(1, 9)]);
    model.verdicts[1] = verdict(true, Some(EndKind::Optimal));
    model.allows_only(&[BOTH_ANSWERED, GAP_LAST_RESORT]);
}

#[test]
#[ignore = "takes a minute"]
fn four_keepers_in_two_sites_survive_one_lost_disk() {
    Register::new(&[0, 0, 1, 1]).with_crashes(1, &EVERY_DAMAGE).allows_only(&[BOTH_ANSWERED]);
}

/// With three keepers, any two are most.
#[test]
#[ignore = "takes a minute"]
fn with_four_keepers_an_old_disk_opens_a_gap_of_its_own() {
    Register::new(&[0, 0, 1, 1]).with_crashes(2, &[Damage::RolledBack]).finds(GAP_OLD_DISK);
}

#[test]
fn every_safeguard_is_needed() {
    let without = |flaw| Register { flaw: Some(flaw), ..Register::new(&[0, 1, 2]) };
    without(Flaw::AcknowledgesUnsynced).finds(TWO_SITES);
    without(Flaw::NoWriteBack).finds(ONLY_IN_GAPS);
    without(Flaw::VotesAtBoot).with_crashes(1, &[Damage::Wiped]).finds(ONLY_IN_GAPS);
    without(Flaw::NoConfirmation).with_crashes(1, &[Damage::Wiped]).finds(ONLY_IN_GAPS);
}
