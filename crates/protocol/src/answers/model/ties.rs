//! Two peers poll for equally cheap trees, while a cheaper one reaches some keepers, or the keepers change.
//! Or one polls for a cheaper tree, and others begin later with a dearer one.
//!
//! The real [`Poll`], [`Verdict`], [`PastBallots`] and [`Handover`] make every decision. A keeper may vote before it stores.

use super::{JOB, learn, process};
use crate::answers::disks::Disks;
use crate::answers::handover::Handover;
use crate::answers::outrun::PastBallots;
use crate::answers::pages::page;
use crate::answers::poll::Poll;
use crate::base::epoch::Epoch;
use crate::base::epochs::Epochs;
use crate::base::job_set::JobSet;
use crate::base::message::{Echo, Vote, VotersFile};
use crate::base::verdict::Verdict;
use crate::{PeerId, Process};
use search::Solution;
use search::flaws::{self, Flaw};
use stateright::{Checker, HasDiscoveries, Model, Property};
use std::collections::BTreeSet;
use std::sync::{Arc, LazyLock};

const ONE_TREE: &str = "all that are shown one cost are shown one tree";
const TWO_SITES: &str = "that very tree, or a cheaper one, was synced at two sites";
const BOTH_ANSWERED: &str = "both can be shown the dearer cost";
const NEVER_BACK: &str = "no poll shows a dearer tree than was shown before it began";
const COST: u64 = 9;

#[derive(Clone, Default)]
struct Race {
    /// Three keep throughout. Of two, one hands over to the other.
    machines: usize,
    /// How many may be sent a cheaper tree.
    improvements: u8,
    /// How often the polls may begin again or go to another round, in all.
    turns: u8,
    /// How many polls may follow the second, each in its place. The first then has a cheaper tree.
    later_polls: u8,
    slow_disks: bool,
    flaw: Option<Flaw>,
}

#[derive(Clone, PartialEq, Eq, Hash)]
struct State {
    keepers: Vec<(Verdict, PastBallots, Arc<Epochs>)>,
    /// Until it has shown a tree.
    polls: [Option<(Arc<Poll>, Arc<Epochs>)>; 2],
    /// With all that it has read.
    handover: Option<(Arc<Handover>, Verdict)>,
    shown: BTreeSet<(u64, Vec<u8>)>,
    /// Each tree that a site has had.
    synced: BTreeSet<(usize, u64, Vec<u8>)>,
    improvements: u8,
    turns: u8,
    later_polls: u8,
    /// The least that had been shown when the last of those began.
    shown_before: Option<u64>,
    has_gone_back: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Ask { poll: usize, machine: usize, stores: bool },
    Improve { machine: usize },
    Canvass { machine: usize },
    PollAfresh,
}

fn keeper(machine: usize) -> Process {
    process(machine, (machine % 3) as u8)
}

fn found(cost: u64, name: u8) -> Verdict {
    let mut verdict = Verdict::default();
    verdict.merge_unread(&Verdict::of(Arc::new(Solution { cost, bytes: vec![name] })));
    verdict
}

static THREE: LazyLock<Epoch> = LazyLock::new(|| Epoch::first((0..3).map(keeper).collect()));
static OLD: LazyLock<Epoch> = LazyLock::new(|| Epoch::first((0..1).map(keeper).collect()));
static NEW: LazyLock<Epoch> =
    LazyLock::new(|| OLD.next(OLD.foundings().clone(), (1..2).map(keeper).collect()));

fn proposed() -> Epochs {
    let mut epochs = Epochs::with_installed(OLD.clone());
    epochs.merge(&Epochs::with_pending(NEW.clone()));
    epochs
}

impl State {
    fn store(&mut self, machine: usize, verdict: &Verdict) {
        self.keepers[machine].0.merge_unread(verdict);
        let tree = self.keepers[machine].0.best.iter();
        self.synced.extend(tree.map(|tree| (machine % 3, tree.cost, tree.bytes.clone())));
    }

    fn ask(&mut self, number: usize, machine: usize, stores: bool) -> Option<()> {
        let (mut poll, mut epochs) = self.polls[number].take()?;
        poll.keepers().contains(&keeper(machine).peer).then_some(())?;
        if stores {
            self.store(machine, poll.value());
        }
        let (held, past, known) = &mut self.keepers[machine];
        let outrun = past.on_vote(poll.value().mark(), held.mark(), true);
        let is_skipped = past.has_nothing_shown_beyond(poll.value().mark(), held.mark(), epochs.digest())
            && poll.skips_unshown();
        let vote = Vote {
            job: JOB,
            echo: Echo { round: poll.round(), ..Echo::default() },
            incarnation: Some(0),
            file: VotersFile::Held,
            acknowledged: None,
            was_stored_twice: false,
            ahead: None,
            elapsed: Default::default(),
            stored: Some(held.mark()),
            outrun,
            verdict: Some(held.clone()).filter(|_| poll.is_reading() && !is_skipped),
        };
        let mut merged = poll.value().clone();
        merged.merge_unread(held);
        learn(&mut epochs, known);
        let own = Arc::make_mut(&mut poll);
        own.on_vote(keeper(machine).peer, &vote, &merged);
        let before = (own.round(), own.value().mark());
        if own.advance(&epochs.chain(*epochs.foundings().first()?)) && own.has_copies() {
            let cost = own.value().mark().cost;
            self.has_gone_back |= number == 1 && self.shown_before.is_some_and(|before| before < cost);
            self.shown.extend(own.value().best.iter().map(|tree| (tree.cost, tree.bytes.clone())));
        } else {
            self.turns += u8::from((own.round(), own.value().mark()) != before);
            self.polls[number] = Some((poll, epochs));
        }
        Some(())
    }

    /// At a peer that has heard of the keepers, and not of the cheaper tree.
    fn poll_afresh(&mut self) -> Option<()> {
        let (_, epochs) = self.polls[1].take()?;
        let poll = Poll::new(found(COST, 2), &epochs.chain(*epochs.foundings().first()?), 0);
        self.polls[1] = Some((poll.into(), epochs));
        (self.shown_before, self.later_polls) = (self.shown.first().map(|it| it.0), self.later_polls + 1);
        Some(())
    }

    fn canvass(&mut self, machine: usize) -> Option<()> {
        let (mut handover, mut read) = self.handover.take()?;
        let (own, process) = (Arc::make_mut(&mut handover), keeper(machine));
        let question = own.question(process.peer, &proposed(), 0)?;
        match own.is_sealing() {
            true => read.merge_unread(&self.keepers[machine].0),
            false => self.store(machine, &read),
        }
        learn(&mut self.keepers[machine].2, &proposed());
        let held = JobSet::from_iter([(JOB, self.keepers[machine].0.mark())]);
        let echo = Echo { round: question.call.round, ..Echo::default() };
        own.on_page(process.peer, &page(&held, &question, process, echo));
        if own.advance(&proposed(), &Disks::default()).is_some() {
            learn(&mut self.keepers[1].2, &Epochs::with_installed(NEW.clone()));
        } else {
            self.handover = Some((handover, read));
        }
        Some(())
    }
}

impl Model for Race {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        flaws::plant(self.flaw);
        let first: &Epoch = if self.machines < 3 { &OLD } else { &THREE };
        let epochs = Arc::new(Epochs::with_installed(first.clone()));
        let cost = |name| COST - u64::from(name == 1 && self.later_polls > 0);
        let poll = |name| Some((Poll::new(found(cost(name), name), &[first], 0).into(), epochs.clone()));
        let handover =
            || Handover::new(NEW.clone(), &proposed(), PeerId::for_test(0, 9), JobSet::default(), 0);
        vec![State {
            keepers: vec![(Verdict::default(), PastBallots::default(), epochs.clone()); self.machines],
            polls: [1, 2].map(poll),
            handover: (self.machines < 3).then(|| (handover().into(), Verdict::default())),
            shown: BTreeSet::new(),
            synced: BTreeSet::new(),
            improvements: 0,
            turns: 0,
            later_polls: 0,
            shown_before: None,
            has_gone_back: false,
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for machine in (0..self.machines).filter(|_| state.polls != [None, None]) {
            for poll in 0..2 {
                actions.push(Action::Ask { poll, machine, stores: true });
                actions.extend(self.slow_disks.then_some(Action::Ask { poll, machine, stores: false }));
            }
            actions.extend((state.improvements < self.improvements).then_some(Action::Improve { machine }));
        }
        actions.extend((state.later_polls < self.later_polls).then_some(Action::PollAfresh));
        // The keepers of a phase are alike, so it asks them in one order.
        if let Some((handover, _)) = &state.handover {
            let mut subjects = handover.subjects(&[]).into_iter();
            let next = subjects.find(|it| handover.question(it.peer, &proposed(), 0).is_some());
            actions.extend(next.map(|it| Action::Canvass { machine: it.identity.0 as usize }));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        flaws::plant(self.flaw);
        let mut next = state.clone();
        match action {
            Action::Ask { poll, machine, stores } => next.ask(poll, machine, stores)?,
            Action::Canvass { machine } => next.canvass(machine)?,
            Action::PollAfresh => next.poll_afresh()?,
            Action::Improve { machine } => {
                next.improvements += 1;
                next.store(machine, &found(COST - 1 - u64::from(self.later_polls > 0), 3));
            }
        }
        // What cannot matter to this race would only multiply its states.
        next.keepers
            .iter_mut()
            .filter(|_| self.improvements + self.later_polls == 0)
            .for_each(|it| it.1 = PastBallots::default());
        next.synced.retain(|_| self.machines == 3);
        (next.turns <= self.turns).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ONE_TREE, |_, state: &State| {
                state.shown.iter().filter(|(cost, _)| *cost == COST).count() < 2
            }),
            Property::always(TWO_SITES, |race: &Self, state: &State| {
                race.machines < 3
                    || state.shown.iter().all(|(cost, tree)| {
                        let copies =
                            state.synced.iter().filter(|it| it.1 < *cost || (it.1, &it.2) == (*cost, tree));
                        BTreeSet::from_iter(copies.map(|it| it.0)).len() >= 2
                    })
            }),
            Property::always(NEVER_BACK, |_, state: &State| !state.has_gone_back),
            Property::sometimes(BOTH_ANSWERED, |race: &Self, state: &State| {
                (state.polls == [None, None] && state.handover.is_none())
                    && (state.improvements == race.improvements && state.later_polls == race.later_polls)
                    && state.shown.iter().filter(|it| it.0 == COST).count() == 1
                    && state.shown.len() == 1 + usize::from(race.later_polls > 0)
            }),
        ]
    }
}

impl Race {
    fn of_three(turns: u8) -> Self {
        Self { machines: 3, turns, ..Self::default() }
    }

    fn holds(self) {
        let checker = self.checker().spawn_dfs().join();
        println!("{} states", checker.unique_state_count());
        let found =
            Vec::from_iter(checker.discoveries().into_iter().map(|(name, path)| (name, path.into_actions())));
        assert!(matches!(found[..], [(BOTH_ANSWERED, _)]), "{found:#?}");
    }

    fn finds(self, flaw: Flaw, property: &'static str) {
        let checker = Self { flaw: Some(flaw), ..self }.checker();
        let checker = checker.finish_when(HasDiscoveries::AnyOf([property].into())).spawn_bfs().join();
        assert!(checker.discovery(property).is_some(), "not found with {flaw:?}: {property}");
    }
}

#[test]
fn of_equal_trees_one_is_shown() {
    Race::of_three(4).holds();
    Race { slow_disks: true, ..Race::of_three(2) }.holds();
}

#[test]
fn even_by_keepers_that_have_gone_on_to_a_cheaper_one() {
    Race { improvements: 1, ..Race::of_three(2) }.holds();
}

#[test]
#[ignore = "takes half a minute, so only .ci/run runs it"]
fn and_for_more_rounds() {
    Race { improvements: 1, ..Race::of_three(3) }.holds();
}

#[test]
fn and_while_the_keepers_change() {
    Race { machines: 2, ..Race::of_three(8) }.holds();
}

#[test]
fn a_poll_skips_only_trees_that_nobody_was_shown() {
    let of_three = Race { later_polls: 1, ..Race::of_three(3) };
    let in_a_handover = Race { machines: 2, later_polls: 1, improvements: 1, ..Race::of_three(5) };
    of_three.clone().holds();
    in_a_handover.clone().holds();
    of_three.finds(Flaw::SkipsShownTrees, NEVER_BACK);
    in_a_handover.finds(Flaw::SkipsHandedTrees, NEVER_BACK);
}

#[test]
fn a_tree_needs_its_name_and_its_lead() {
    Race::of_three(4).finds(Flaw::NamesTreesByCost, ONE_TREE);
    Race::of_three(4).finds(Flaw::NamesTreesByCost, TWO_SITES);
    Race::of_three(4).finds(Flaw::ChoosesOnAShortLead, ONE_TREE);
}
