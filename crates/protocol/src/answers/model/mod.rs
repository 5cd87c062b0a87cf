//! Rules 7 to 9 while the keepers change, checked over every interleaving at small size.
//!
//! The real [`Poll`], [`Handover`], [`Epochs`] and quorums make every decision. The model adds only the disks and the
//! glue. These keep it small without hiding a behaviour:
//!
//! - A read that goes back involves two polls, one after the other. The first writes a solution. The second begins
//!   at a peer that knows nothing, and is shown as soon as its read is over.
//! - A poll or a handover changes nothing by hearing, so a slow answer is the same as a prompt one to a slow asker.
//! - No time passes, and every disk's past is known to all.

mod keeper;
mod properties;
mod ties;
mod uploads;

use super::disks::Disks;
use super::floors::Floors;
use super::handover::Handover;
use super::outsiders::Heard;
use super::pages::page;
use super::poll::Poll;
use crate::base::ballot::Ballot;
use crate::base::epoch::Epoch;
use crate::base::epochs::Epochs;
use crate::base::job_set::JobSet;
use crate::base::message::{Echo, Flooring, Former, Marks, Past, Vote, VotersFile};
use crate::base::verdict::Verdict;
use crate::{Digest, Founding, Identity, JobId, PeerId, Process, Site};
use search::flaws::{self, Flaw};
use search::synthetic::Synthetic;
use search::{Problem, Solution};
use std::collections::BTreeSet;
use std::sync::Arc;

const JOB: JobId = Digest([0; 16]);

#[derive(Clone)]
struct Fleet {
    /// Each machine's site.
    sites: Vec<Site>,
    first: Epoch,
    /// For each gateway, the machines that it may propose as keepers, once.
    proposals: Vec<Vec<usize>>,
    /// How many crashes there may be, and what each may do to its disk.
    crashes: u8,
    damages: Vec<Damage>,
    /// The crashes come between the two reads, and the proposals after them. That leaves room for more machines.
    is_staged: bool,
    /// If there is one, the crashes and proposals are just these, in this order. The first client then waits for the
    /// first gateway's handover, and the second for the second's. Gateways hear of each other only as outsiders.
    script: Vec<Action>,
    /// Whether a keeper may answer before it has stored the value.
    slow_disks: bool,
    /// Whether a handover may hand over the mark in place of the solution.
    lays_floors: bool,
    /// The machines that store the solution without the file.
    small: Vec<usize>,
    /// Whether each gateway has all the machines and the other gateways in its roster.
    has_rosters: bool,
    flaw: Option<Flaw>,
    solved: Verdict,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Damage {
    /// The machine stays up, so the next boot is an heir.
    OnlyTheProcess,
    None,
    Wiped,
    /// By a snapshot, which leaves no trace.
    RolledBack,
    /// By copying files.
    Restored,
    /// The job's record is damaged.
    Rotten,
}

#[derive(Clone, PartialEq, Eq, Hash)]
struct Machine {
    process: Process,
    /// All of these are on its disk.
    has_solution: bool,
    floors: Floors,
    epochs: Arc<Epochs>,
    past: Past,
}

#[derive(Clone, PartialEq, Eq, Hash)]
struct Gateway {
    epochs: Arc<Epochs>,
    has_proposed: bool,
    handover: Option<Arc<Handover>>,
    /// Whom it asks before it believes copies.
    roster: Arc<[usize]>,
    heard: Heard,
}

#[derive(Clone, PartialEq, Eq, Hash)]
struct State {
    machines: Vec<Machine>,
    gateways: Vec<Gateway>,
    /// With the epochs that its peer knows.
    poll: (Arc<Poll>, Arc<Epochs>),
    /// Whether each client was shown the solution.
    shown: Vec<bool>,
    crashes: u8,
    /// For the properties alone.
    sites_synced: BTreeSet<Site>,
    old_disks: u8,
    snapshots: u8,
    /// The machines that hold the solution, and have lost nothing since they stored it before it was shown.
    holders: BTreeSet<usize>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    /// The machine votes. With `stores`, it first syncs the poll's value.
    Ask {
        machine: usize,
        stores: bool,
    },
    Propose {
        gateway: usize,
    },
    /// The machine answers a handover's canvass. With `stores`, it first syncs the solution.
    Canvass {
        gateway: usize,
        machine: usize,
        stores: bool,
    },
    /// The gateways are numbered after the machines.
    AskOutsider {
        gateway: usize,
        outsider: usize,
    },
    GiveUpOnTheUnacknowledged {
        gateway: usize,
    },
    LayFloors {
        gateway: usize,
    },
    /// A gateway's epochs reach another, or else the polling peer.
    Tell {
        gateway: usize,
        to: Option<usize>,
    },
    Crash {
        machine: usize,
        damage: Damage,
    },
}

fn process(machine: usize, site: Site) -> Process {
    Process {
        peer: PeerId::for_test(site, machine as u16),
        identity: Identity(machine as u64),
        incarnation: 0,
    }
}

/// How a tree comes to be chosen is checked in [`ties`].
fn chosen(tree: Solution) -> Verdict {
    Verdict { ballot: Some(Ballot::of(&tree).chosen()), ..Verdict::of(tree.into()) }
}

impl Fleet {
    /// The first `keepers` of the machines found it. There are no faults and no changes.
    fn new(sites: &[Site], keepers: usize) -> Self {
        Self {
            sites: sites.to_vec(),
            first: Epoch::first((0..keepers).map(|machine| process(machine, sites[machine])).collect()),
            proposals: Vec::new(),
            crashes: 0,
            damages: Vec::new(),
            is_staged: false,
            script: Vec::new(),
            slow_disks: false,
            lays_floors: false,
            small: Vec::new(),
            has_rosters: false,
            flaw: None,
            solved: chosen(Synthetic::new(1, 0).first_solution()),
        }
    }

    fn founding(&self) -> Founding {
        *self.first.foundings().first().unwrap()
    }

    fn first_epochs(&self) -> Arc<Epochs> {
        Epochs::with_installed(self.first.clone()).into()
    }

    fn verdict(&self, is_solved: bool) -> Verdict {
        if is_solved { self.solved.clone() } else { Verdict::default() }
    }

    fn new_poll(&self, is_solved: bool) -> (Arc<Poll>, Arc<Epochs>) {
        (Poll::new(self.verdict(is_solved), &[&self.first], 0).into(), self.first_epochs())
    }

    fn first_state(&self) -> State {
        flaws::plant(self.flaw);
        let machine = |(index, &site)| Machine {
            process: process(index, site),
            has_solution: false,
            floors: Floors::default(),
            epochs: self.first_epochs(),
            past: Past::default(),
        };
        let all = if self.has_rosters { self.sites.len() + self.proposals.len() } else { 0 };
        let gateway = |index| Gateway {
            epochs: self.first_epochs(),
            has_proposed: false,
            handover: None,
            roster: (0..all).filter(|&other| other != self.sites.len() + index).collect(),
            heard: Heard::default(),
        };
        State {
            machines: self.sites.iter().enumerate().map(machine).collect(),
            gateways: (0..self.proposals.len()).map(gateway).collect(),
            poll: self.new_poll(true),
            shown: Vec::new(),
            crashes: 0,
            sites_synced: BTreeSet::new(),
            old_disks: 0,
            snapshots: 0,
            holders: BTreeSet::new(),
        }
    }

    fn possible_actions(&self, state: &State, actions: &mut Vec<Action>) {
        if state.shown.len() == 2 {
            return;
        }
        let (is_writing, polled) = (state.shown.is_empty(), state.poll.0.keepers());
        for (machine, Machine { process, .. }) in state.machines.iter().enumerate() {
            if polled.contains(&process.peer)
                && (is_writing || !self.is_staged || state.crashes == self.crashes)
            {
                actions.push(Action::Ask { machine, stores: is_writing });
                actions.extend(
                    (is_writing && self.slow_disks).then_some(Action::Ask { machine, stores: false }),
                );
            }
            if state.crashes < self.crashes && !(self.is_staged && is_writing) {
                actions.extend(self.damages.iter().map(|&damage| Action::Crash { machine, damage }));
            }
            for (gateway, Gateway { handover, .. }) in state.gateways.iter().enumerate() {
                let is_subject =
                    |it: &&Arc<Handover>| it.subjects(&[]).iter().any(|keeper| keeper.peer == process.peer);
                if let Some(handover) = handover.as_ref().filter(is_subject) {
                    actions.push(Action::Canvass { gateway, machine, stores: false });
                    actions.extend((!handover.is_sealing()).then_some(Action::Canvass {
                        gateway,
                        machine,
                        stores: true,
                    }));
                }
            }
        }
        for (gateway, Gateway { has_proposed, roster, .. }) in state.gateways.iter().enumerate() {
            let others = (0..state.gateways.len()).filter(|&other| other != gateway).map(Some);
            match has_proposed {
                true => actions.extend(others.chain([None]).map(|to| Action::Tell { gateway, to })),
                false if self.is_staged && state.crashes < self.crashes => {}
                false => actions.push(Action::Propose { gateway }),
            }
            actions.extend(roster.iter().map(|&outsider| Action::AskOutsider { gateway, outsider }));
            actions.extend(self.slow_disks.then_some(Action::GiveUpOnTheUnacknowledged { gateway }));
            actions.extend(self.lays_floors.then_some(Action::LayFloors { gateway }));
        }
        if !self.script.is_empty() {
            let played =
                usize::from(state.crashes) + state.gateways.iter().filter(|it| it.has_proposed).count();
            let client = state.shown.len();
            let may_ask = state.gateways[client].has_proposed && state.gateways[client].handover.is_none();
            actions.retain(|action| match *action {
                Action::Crash { .. } | Action::Propose { .. } => false,
                Action::Ask { .. } => may_ask,
                Action::Tell { gateway, to } => may_ask && (gateway, to) == (client, None),
                _ => true,
            });
            actions.extend(self.script.get(played));
        }
    }

    fn apply(&self, state: &mut State, action: Action) -> Option<()> {
        flaws::plant(self.flaw);
        match action {
            Action::Ask { machine, stores } => {
                state.store(machine, stores, !self.small.contains(&machine));
                self.vote(state, machine);
                self.advance_poll(state);
            }
            Action::Propose { gateway } => {
                let chosen = self.proposals[gateway].iter().map(|&machine| state.machines[machine].process);
                let (chosen, gateway) = (chosen.collect(), &mut state.gateways[gateway]);
                let target = gateway.epochs.all().max()?.next([self.founding()].into(), chosen);
                learn(&mut gateway.epochs, &Epochs::with_pending(target.clone()));
                gateway.has_proposed = true;
                gateway.begin(target);
            }
            Action::Canvass { gateway, machine, stores } => {
                state.store(machine, stores, !self.small.contains(&machine));
                self.canvass(&mut state.gateways[gateway], &mut state.machines[machine])?;
                state.gateways[gateway].advance(&state.machines);
            }
            Action::AskOutsider { gateway, outsider } => {
                let told = match state.machines.get(outsider) {
                    Some(machine) => machine.epochs.clone(),
                    None => state.gateways[outsider - self.sites.len()].epochs.clone(),
                };
                let (gateway, address) = (&mut state.gateways[gateway], process(outsider, 0).peer.address);
                gateway.disks(&state.machines).silent_outsider?;
                (!gateway.heard.contains(&address)).then_some(())?;
                gateway.heard.ask(address);
                learn(&mut gateway.epochs, &told);
                gateway.heard.on_answer(address, Vec::new());
                gateway.advance(&state.machines);
            }
            Action::GiveUpOnTheUnacknowledged { gateway } => {
                let handover = Arc::make_mut(state.gateways[gateway].handover.as_mut()?);
                handover.give_up_on_the_unacknowledged(true, &disks(&state.machines)).then_some(())?;
                state.gateways[gateway].advance(&state.machines);
            }
            Action::LayFloors { gateway } => {
                let handover = state.gateways[gateway].handover.as_mut().filter(|it| !it.is_sealing())?;
                Arc::make_mut(handover)
                    .lay_floors(state.machines.iter().map(|one| one.process.peer).collect());
            }
            Action::Tell { gateway, to } => {
                let told = state.gateways[gateway].epochs.clone();
                learn(to.map_or(&mut state.poll.1, |to| &mut state.gateways[to].epochs), &told);
                match to {
                    Some(to) => state.gateways[to].advance(&state.machines),
                    None => self.advance_poll(state),
                }
            }
            Action::Crash { machine, damage } => self.crash(state, machine, damage),
        }
        Some(())
    }

    fn vote(&self, state: &mut State, machine: usize) {
        let Machine { process, has_solution, floors, epochs, .. } = &state.machines[machine];
        let (poll, held) = (Arc::make_mut(&mut state.poll.0), self.verdict(*has_solution));
        let vote = Vote {
            job: JOB,
            echo: Echo { round: poll.round(), ..Echo::default() },
            incarnation: (!floors.is_above(JOB, Some(held.mark()))).then_some(process.incarnation),
            file: if self.small.contains(&machine) { VotersFile::TooLarge } else { VotersFile::Held },
            acknowledged: None,
            was_stored_twice: false,
            ahead: None,
            outrun: None,
            elapsed: Default::default(),
            stored: Some(held.mark()),
            verdict: Some(held).filter(|held| !poll.value().mark().covers(held.mark())),
        };
        learn(&mut state.poll.1, epochs);
        poll.on_vote(process.peer, &vote, &self.solved);
    }

    fn advance_poll(&self, state: &mut State) {
        let poll = Arc::make_mut(&mut state.poll.0);
        if poll.advance(&state.poll.1.chain(self.founding())) && poll.has_copies()
            || (state.shown.len() == 1 && !poll.is_reading())
        {
            state.shown.push(poll.value().best.is_some());
            state.poll = self.new_poll(false);
        }
    }

    fn canvass(&self, gateway: &mut Gateway, machine: &mut Machine) -> Option<()> {
        let handover = Arc::make_mut(gateway.handover.as_mut()?);
        let question = handover.question(machine.process.peer, &gateway.epochs, 0)?;
        let charge = question.charge.as_ref()?;
        learn(&mut machine.epochs, &charge.epochs);
        let held: JobSet<_> = machine.has_solution.then(|| (JOB, self.solved.mark())).into_iter().collect();
        if let Some(Flooring::Lay(marks)) = charge.flooring.as_ref().filter(|_| !machine.has_solution) {
            marks.iter().for_each(|&(job, mark)| _ = machine.floors.raise(job, mark));
        }
        let echo = Echo { round: question.call.round, ..Echo::default() };
        let page = page(&machine.floors.with(Marks::All, held), &question, machine.process, echo);
        learn(&mut gateway.epochs, &machine.epochs);
        handover.on_page(machine.process.peer, &page);
        // Unless disks are slow, a page that leaves something to ask again is as good as none.
        (self.slow_disks
            || self.lays_floors
            || handover.question(machine.process.peer, &gateway.epochs, 0).is_none())
        .then_some(())
    }

    fn crash(&self, state: &mut State, machine: usize, damage: Damage) {
        state.crashes += 1;
        if damage == Damage::OnlyTheProcess {
            let Machine { process, past, .. } = &mut state.machines[machine];
            past.ancestors.push(process.incarnation);
            process.incarnation += 1;
            return;
        }
        state.old_disks += u8::from(matches!(damage, Damage::RolledBack | Damage::Restored));
        state.snapshots += u8::from(damage == Damage::RolledBack);
        if damage != Damage::None {
            state.holders.remove(&machine);
        }
        let Machine { process, has_solution, floors, epochs, past: Past { formers, ancestors } } =
            &mut state.machines[machine];
        ancestors.clear();
        process.incarnation += 1;
        *has_solution &= damage == Damage::None;
        if matches!(damage, Damage::Wiped | Damage::RolledBack | Damage::Restored) {
            (*epochs, *floors, *formers) = (self.first_epochs(), Floors::default(), Vec::new());
        }
        if matches!(damage, Damage::RolledBack | Damage::Restored) {
            process.identity = Identity(machine as u64);
        }
        if matches!(damage, Damage::Restored | Damage::Rotten) {
            let is_doubted = damage == Damage::Restored;
            let (identity, lost) = (process.identity, BTreeSet::new());
            formers.push(Former { identity, is_doubted, lost, is_original: !is_doubted });
            formers.iter_mut().for_each(|former| former.lost.extend((!is_doubted).then_some(JOB)));
        }
        if !matches!(damage, Damage::None | Damage::RolledBack) {
            process.identity = Identity(machine as u64 + 100 * process.incarnation);
        }
    }
}

fn disks(machines: &[Machine]) -> Disks {
    let mut disks = Disks::default();
    machines.iter().for_each(|one| disks.hear(one.process, &one.past));
    disks
}

fn learn(known: &mut Arc<Epochs>, told: &Epochs) {
    if **known != *told {
        Arc::make_mut(known).merge(told);
    }
}

impl Gateway {
    /// A round is never used twice, so none needs telling apart here.
    fn begin(&mut self, target: Epoch) {
        let me = PeerId::for_test(0, u16::MAX);
        self.handover = Some(Handover::new(target, &self.epochs, me, JobSet::default(), 0).into());
    }

    fn disks(&mut self, machines: &[Machine]) -> Disks {
        let mut disks = disks(machines);
        if !self.roster.is_empty() && self.heard.hold_against(disks.doubted_among(&self.epochs)) {
            let mut addresses = self.roster.iter().map(|&outsider| process(outsider, 0).peer.address);
            disks.silent_outsider = addresses.find(|it| !self.heard.contains(it)).map(|it| it.to_string());
        }
        disks
    }

    fn advance(&mut self, machines: &[Machine]) {
        let Some(mut handover) = self.handover.take() else { return };
        let (target, disks) = (handover.target().clone(), self.disks(machines));
        if Arc::make_mut(&mut handover).advance(&self.epochs, &disks).is_some() {
            learn(&mut self.epochs, &Epochs::with_installed(target));
        } else if handover.fits(&self.epochs) {
            self.handover = Some(handover);
        } else if self.epochs.is_pending(&target) {
            self.begin(target);
        }
    }
}

impl State {
    fn store(&mut self, machine: usize, stores: bool, has_file: bool) {
        self.machines[machine].has_solution |= stores;
        self.holders.extend((stores && self.shown.is_empty()).then_some(machine));
        if stores {
            self.machines[machine].floors.remove(JOB);
        }
        if stores && has_file && self.shown.is_empty() && self.sites_synced.len() < 2 {
            self.sites_synced.insert(self.machines[machine].process.peer.site);
        }
    }
}
