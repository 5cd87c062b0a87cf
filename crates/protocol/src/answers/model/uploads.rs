//! The rule of `truth/upload.rs`, over every interleaving of one upload with syncs, restarts and torn files.
//!
//! To the model of polls and handovers a keeper has stored a job, or it has not. This one shows that votes and lists
//! agree on that, and that no keeper has while the upload could still break off. No time passes.

use super::keeper::{Event, Standing, standing};
use crate::base::outbox::Outbox;
use crate::{Config, Site};
use search::flaws::{self, Flaw};
use stateright::{Checker, HasDiscoveries, Model, Property};
use std::collections::{BTreeSet, HashMap};
use std::sync::{Arc, Mutex};

const TWO_SITES: &str = "no keeper lists a job until two sites have had its file";
const VOTES_ARE_LISTED: &str = "a keeper that has voted for a job lists it from then on";
const ALL_VOTE: &str = "once two sites have the file and nothing is left to do, every keeper votes";
const STORED: &str = "every keeper votes, after all the restarts";

struct Fleet {
    /// The client uploads to the first.
    keepers: Vec<Config>,
    restarts: u8,
    flaw: Option<Flaw>,
    known: Mutex<Known>,
}

/// A keeper has few standings, so each step between two is played once.
#[derive(Default)]
struct Known {
    pasts: HashMap<(usize, Arc<Standing>), Vec<Event>>,
    steps: HashMap<(usize, Arc<Standing>, Event), Arc<Standing>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    keepers: Vec<Arc<Standing>>,
    restarts: u8,
    /// For the properties alone.
    have_voted: BTreeSet<usize>,
    sites_reached: BTreeSet<Site>,
}

impl Fleet {
    /// The keepers that are `small` have no memory to fetch the file.
    fn new(sites: &[Site], small: &[usize], restarts: u8) -> Self {
        let keeper = |(index, &site)| {
            let config = Outbox::for_test(site, index as u16).config().clone();
            Config { memory: if small.contains(&index) { 1 } else { config.memory }, ..config }
        };
        Self {
            keepers: sites.iter().enumerate().map(keeper).collect(),
            restarts,
            flaw: None,
            known: Mutex::default(),
        }
    }

    fn step(&self, keeper: usize, before: &Arc<Standing>, event: Event) -> Arc<Standing> {
        let Known { pasts, steps } = &mut *self.known.lock().unwrap();
        let play = || {
            flaws::plant(self.flaw);
            let mut past = pasts.get(&(keeper, before.clone())).cloned().unwrap_or_default();
            past.push(event);
            let after = Arc::new(standing(&self.keepers[keeper], &past));
            pasts.entry((keeper, after.clone())).or_insert(past);
            after
        };
        steps.entry((keeper, before.clone(), event)).or_insert_with(play).clone()
    }

    /// All that may happen at this keeper, but for faults.
    fn events(&self, state: &State, keeper: usize) -> Vec<Event> {
        let (me, is_small) = (&state.keepers[keeper], self.keepers[keeper].memory == 1);
        let mut events = Vec::from_iter(me.writing.keys().copied().map(Event::Sync));
        for (index, other) in state.keepers.iter().enumerate().filter(|&(index, _)| index != keeper) {
            let file_at = other.has_file.then_some(self.keepers[index].me);
            events.extend(other.knows_job.then_some(Event::Hear { file_at, has_crossed: other.has_crossed }));
            events.extend(other.knows_job.then_some(Event::Hear { file_at, has_crossed: false }));
            events.extend(other.lists.then_some(Event::Hear { file_at: None, has_crossed: true }));
            events.extend((other.has_file && me.knows_job && !is_small).then_some(Event::GetFile));
        }
        let voters = self.keepers.iter().zip(&state.keepers).filter(|(_, it)| it.votes && it.has_file);
        let sites = BTreeSet::from_iter(voters.map(|(config, _)| config.me.site));
        events.extend((is_small && sites.len() > 1).then_some(Event::HearOfTwoDisks));
        events
    }

    fn is_at_rest(&self, state: &State) -> bool {
        state.keepers.iter().enumerate().all(|(keeper, now)| {
            self.events(state, keeper).into_iter().all(|event| self.step(keeper, now, event) == *now)
        })
    }

    fn sites_with_file(&self, state: &State) -> BTreeSet<Site> {
        let holders = self.keepers.iter().zip(&state.keepers).filter(|(_, keeper)| keeper.has_file);
        holders.map(|(config, _)| config.me.site).collect()
    }
}

impl Model for Fleet {
    type State = State;
    type Action = (usize, Event);

    fn init_states(&self) -> Vec<State> {
        let (keepers, (have_voted, sites_reached)) =
            (vec![Arc::default(); self.keepers.len()], Default::default());
        vec![State { keepers, restarts: 0, have_voted, sites_reached }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Self::Action>) {
        // The client may repeat its upload at any time.
        actions.push((0, Event::GetFile));
        for keeper in 0..self.keepers.len() {
            let restarts = [false, true].map(|tears_file| Event::Restart { tears_file });
            let restarts = restarts.into_iter().filter(|_| state.restarts < self.restarts);
            actions
                .extend(self.events(state, keeper).into_iter().chain(restarts).map(|event| (keeper, event)));
        }
    }

    fn next_state(&self, state: &State, (keeper, event): Self::Action) -> Option<State> {
        let (after, is_restart) =
            (self.step(keeper, &state.keepers[keeper], event), matches!(event, Event::Restart { .. }));
        let mut next = (after != state.keepers[keeper]).then(|| state.clone())?;
        next.restarts += u8::from(is_restart);
        next.have_voted.extend(after.votes.then_some(keeper));
        next.sites_reached.extend(after.has_file.then_some(self.keepers[keeper].me.site));
        next.keepers[keeper] = after;
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        fn all_vote(state: &State) -> bool {
            state.keepers.iter().all(|keeper| keeper.votes)
        }
        vec![
            Property::always(TWO_SITES, |_, state: &State| {
                state.sites_reached.len() >= 2 || !state.keepers.iter().any(|keeper| keeper.lists)
            }),
            Property::always(VOTES_ARE_LISTED, |_, state: &State| {
                state.have_voted.iter().all(|&keeper| state.keepers[keeper].lists)
            }),
            Property::always(ALL_VOTE, |fleet: &Self, state: &State| {
                all_vote(state) || fleet.sites_with_file(state).len() < 2 || !fleet.is_at_rest(state)
            }),
            Property::sometimes(STORED, |fleet: &Self, state: &State| {
                all_vote(state) && state.restarts == fleet.restarts
            }),
        ]
    }
}

#[test]
fn a_job_is_answered_for_once_its_file_has_crossed_and_from_then_on() {
    for fleet in
        [Fleet::new(&[0, 1], &[], 3), Fleet::new(&[0, 0, 1], &[], 1), Fleet::new(&[0, 1, 2], &[1], 2)]
    {
        let checker = fleet.checker().spawn_bfs().join();
        println!("{} states", checker.unique_state_count());
        checker.assert_properties();
    }
}

#[test]
fn an_answer_must_wait_for_the_second_site_and_for_the_record_that_says_so() {
    for (flaw, property) in
        [(Flaw::AnswersAtOneSite, TWO_SITES), (Flaw::AnswersAheadOfRecord, VOTES_ARE_LISTED)]
    {
        let fleet = Fleet { flaw: Some(flaw), ..Fleet::new(&[0, 1], &[], 1) };
        let checker =
            fleet.checker().finish_when(HasDiscoveries::AnyOf([property].into())).spawn_bfs().join();
        assert!(checker.discovery(property).is_some(), "not found with {flaw:?}: {property}");
    }
}
