//! Rules 7 to 9, checked over every interleaving at small size.
//!
//! The real [`Poll`], [`Keeper`], [`Verdict`] and quorums make every decision. The model adds only the
//! disks and the glue of `job::acknowledge`. Five things keep it small without hiding a behaviour:
//!
//! - A read that goes back involves two polls, one after the other. All that any other poll can do to them
//!   is to write, so a keeper may instead learn any verdict at any time.
//! - A poll changes nothing until it ends, so a slow vote is the same as a prompt vote to a slow poll.
//!   The exception is a vote that is overtaken by later ones, and one such vote may be in flight.
//! - Only the second poll's read matters, so it is shown as soon as that is over, and nobody learns more meanwhile.
//! - Where keepers are alike, they crash for the first time in the order of their numbers.
//! - No time passes. Every timer may fire at any moment.

mod properties;

use super::{End, EndKind, Keeper, KeeperState, Mark, Poll, Verdict};
use crate::message::Vote;
use crate::outbox::{EPOCH, Outbox};
use crate::{Acknowledged, Config, Digest, Incarnation, PeerId, Site, Ticket, Timing};
use search::flaws::{self, Flaw};
use search::synthetic::Synthetic;
use search::{Problem, Solution};
use std::sync::Arc;

#[derive(Clone)]
struct Register {
    ticket: Ticket,
    /// The keepers, and then any peers that may stand in for them.
    peers: Vec<PeerId>,
    /// What a peer may come to know. The first is the empty verdict.
    verdicts: Vec<Verdict>,
    /// How many crashes there may be, and what each may do to its disk.
    crashes: u8,
    damages: Vec<Damage>,
    /// Whether a vote may be overtaken.
    reordering: bool,
    /// Whether the 30 seconds may run out, after which two sites are enough for an ended job.
    last_resort: bool,
    flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Damage {
    None,
    /// A torn record fails its checksum, so it comes to the same.
    Wiped,
    RolledBack,
}

#[derive(Clone, PartialEq, Eq, Hash)]
struct Machine {
    incarnation: Incarnation,
    keeper: Keeper,
    verdict: Verdict,
    /// The verdict, and whether the keeper had its earlier votes when it wrote it.
    disk: Option<(Verdict, bool)>,
    /// For the properties alone: the most that the disk ever held, and the worst that befell it.
    ever_synced: Option<Mark>,
    damage: Damage,
}

#[derive(Clone, PartialEq, Eq, Hash)]
struct State {
    machines: Vec<Machine>,
    /// The poll, and the verdict of the peer that runs it.
    poll: Option<(Poll, Verdict)>,
    in_flight: Option<(usize, Vote)>,
    /// What the first client was told, and then the second.
    shown: Vec<(Mark, Acknowledged)>,
    crashes: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    /// A peer that holds this verdict starts a poll.
    Poll {
        verdict: usize,
    },
    Ask {
        keeper: usize,
    },
    /// The keeper's vote is held up, until `Arrive`.
    AskSlowly {
        keeper: usize,
    },
    Arrive,
    GiveUpOnQuorum,
    Learn {
        keeper: usize,
        verdict: usize,
    },
    Sync {
        keeper: usize,
    },
    Crash {
        keeper: usize,
        damage: Damage,
    },
    /// A booted keeper merges another's copy.
    Merge {
        keeper: usize,
        from: usize,
    },
    /// It has waited long enough, and votes if it may.
    CatchUp {
        keeper: usize,
    },
}

/// Its first solution is the only one that the model needs.
fn instance() -> Synthetic {
    Synthetic::new(1, 0)
}

fn verdict(solved: bool, kind: Option<EndKind>) -> Verdict {
    let best: Option<Arc<Solution>> = solved.then(|| instance().first_solution().into());
    let end = |kind| End { kind, lower_bound: 0, nodes: 0, elapsed: Default::default(), failure: None };
    Verdict { best, end: kind.map(end) }
}

fn peer(site: Site, port: u16) -> PeerId {
    PeerId { site, address: ([127, 0, 0, 1], port).into() }
}

impl Register {
    /// One keeper for each site listed, one solution to acknowledge, and no faults.
    fn new(sites: &[Site]) -> Self {
        let peers: Vec<PeerId> = (1..).zip(sites).map(|(port, &site)| peer(site, port)).collect();
        Self {
            ticket: Ticket { nonce: 0, keepers: peers.iter().map(|&peer| (peer, 0)).collect() },
            peers,
            verdicts: vec![verdict(false, None), verdict(true, None)],
            crashes: 0,
            damages: vec![Damage::None],
            reordering: false,
            last_resort: false,
            flaw: None,
        }
    }

    fn peer(&self, keeper: usize) -> PeerId {
        self.peers[keeper]
    }

    fn outbox(&self, keeper: usize, incarnation: Incarnation) -> Outbox {
        let (me, sites, timing) = (self.peer(keeper), self.ticket.sites() as u8, Timing::default());
        Outbox::new(Config { me, incarnation, sites, threads: 0, memory: 1, join: Vec::new(), timing }, EPOCH)
    }

    fn first_state(&self) -> State {
        let machine = |keeper| Machine {
            incarnation: 0,
            keeper: Keeper::new(&self.ticket, false, &mut self.outbox(keeper, 0)),
            verdict: Verdict::default(),
            disk: Some((Verdict::default(), true)),
            ever_synced: None,
            damage: Damage::None,
        };
        let machines = (0..self.peers.len()).map(machine).collect();
        State { machines, poll: None, in_flight: None, shown: Vec::new(), crashes: 0 }
    }

    fn possible_actions(&self, state: &State, actions: &mut Vec<Action>) {
        match &state.poll {
            None if state.shown.len() == 2 => return,
            // The second poll is at its worst when its peer knows nothing.
            None if state.shown.len() == 1 => actions.push(Action::Poll { verdict: 0 }),
            // The first may as well start with what it would have read.
            None => actions.extend((1..self.verdicts.len()).map(|verdict| Action::Poll { verdict })),
            Some(_) => {
                actions.extend(state.in_flight.is_some().then_some(Action::Arrive));
                actions
                    .extend((self.last_resort && state.shown.is_empty()).then_some(Action::GiveUpOnQuorum));
            }
        }
        // A poll that has heard nothing yet is as good as none, so nothing else happens between polls.
        for (keeper, machine) in state.machines.iter().enumerate().filter(|_| state.poll.is_some()) {
            actions.push(Action::Ask { keeper });
            let may_dawdle = self.reordering && state.in_flight.is_none();
            actions.extend(may_dawdle.then_some(Action::AskSlowly { keeper }));
            if state.shown.is_empty() {
                let is_news =
                    |&verdict: &usize| !machine.verdict.mark().covers(self.verdicts[verdict].mark());
                actions.extend(
                    (1..self.verdicts.len()).filter(is_news).map(|verdict| Action::Learn { keeper, verdict }),
                );
            }
            actions.extend((machine.disk != Some(machine.record())).then_some(Action::Sync { keeper }));
            if state.crashes < self.crashes && self.is_next_to_crash(keeper, state) {
                actions.extend(self.damages.iter().map(|&damage| Action::Crash { keeper, damage }));
            }
            if machine.keeper.is_catching_up() {
                let others = (0..state.machines.len()).filter(|&from| from != keeper);
                actions.extend(
                    others.map(|from| Action::Merge { keeper, from }).chain([Action::CatchUp { keeper }]),
                );
            }
        }
    }

    fn is_next_to_crash(&self, keeper: usize, state: &State) -> bool {
        let one_in_each_site = self.ticket.sites() == self.peers.len();
        let is_alike = |&other: &usize| one_in_each_site || self.peers[other].site == self.peers[keeper].site;
        (0..keeper).filter(is_alike).all(|other| state.machines[other].incarnation > 0)
    }

    fn apply(&self, state: &mut State, action: Action) -> Option<()> {
        flaws::plant(self.flaw);
        match action {
            Action::Poll { verdict } => {
                let verdict = &self.verdicts[verdict];
                state.poll = Some((Poll::new(verdict.clone(), &mut self.outbox(0, 0)), verdict.clone()));
            }
            Action::Ask { keeper } => {
                let vote = state.machines[keeper].vote(&state.poll.as_ref()?.0);
                self.count(state, keeper, &vote)?;
            }
            Action::AskSlowly { keeper } => {
                state.in_flight = Some((keeper, state.machines[keeper].vote(&state.poll.as_ref()?.0)));
            }
            Action::Arrive => {
                let (keeper, vote) = state.in_flight.take()?;
                self.count(state, keeper, &vote)?;
            }
            Action::GiveUpOnQuorum => {
                let ((poll, _), out) = (state.poll.as_ref()?, self.outbox(0, 0));
                let is_allowed = poll.value.end.is_some() && poll.sites_storing(&out) >= out.sites_to_store();
                is_allowed.then(|| state.show(Acknowledged::WithoutQuorum))??;
            }
            Action::Learn { keeper, verdict } => state.machines[keeper].learn(&self.verdicts[verdict]),
            Action::Sync { keeper } => state.machines[keeper].sync(),
            Action::Crash { keeper, damage } => self.crash(state, keeper, damage),
            Action::Merge { keeper, from } => {
                let (verdict, standing) =
                    (state.machines[from].verdict.clone(), state.machines[from].keeper.state);
                state.machines[keeper].learn(&verdict);
                state.machines[keeper].keeper.merged(self.peer(from), standing);
            }
            Action::CatchUp { keeper } => self.catch_up(&mut state.machines[keeper], keeper)?,
        }
        Some(())
    }

    fn count(&self, state: &mut State, from: usize, vote: &Vote) -> Option<()> {
        let ((poll, known), out) = (state.poll.as_mut()?, &mut self.outbox(0, 0));
        if let Some(theirs) = &vote.verdict {
            known.merge(theirs, Some(&instance()));
        }
        poll.on_vote(self.peer(from), vote, known, out);
        let is_over = poll.advance(&self.ticket, None, out) || (state.shown.len() == 1 && !poll.is_reading());
        if is_over { state.show(Acknowledged::ByQuorum) } else { Some(()) }
    }

    fn crash(&self, state: &mut State, keeper: usize, damage: Damage) {
        state.crashes += 1;
        let machine = &mut state.machines[keeper];
        match damage {
            Damage::None => {}
            Damage::Wiped => machine.disk = None,
            Damage::RolledBack => machine.disk = Some((Verdict::default(), true)),
        }
        if damage != Damage::None && machine.damage != Damage::RolledBack {
            machine.damage = damage;
        }
        let (verdict, had_votes) = machine.disk.clone().unwrap_or_default();
        machine.incarnation += 1;
        machine.keeper = Keeper::new(&self.ticket, had_votes, &mut self.outbox(keeper, machine.incarnation));
        machine.verdict = verdict;
    }

    fn catch_up(&self, machine: &mut Machine, keeper: usize) -> Option<()> {
        let out = &mut self.outbox(keeper, machine.incarnation);
        machine.keeper.catch_up(&self.ticket, out);
        out.now += EPOCH;
        machine.keeper.catch_up(&self.ticket, out);
        // How it came to vote no longer matters, and would only multiply the states.
        let votes = machine.keeper.state == KeeperState::Voting;
        votes.then(|| machine.keeper = Keeper::new(&self.ticket, true, &mut self.outbox(keeper, 0)))
    }
}

impl Machine {
    fn learn(&mut self, verdict: &Verdict) {
        self.verdict.merge(verdict, Some(&instance()));
    }

    fn record(&self) -> (Verdict, bool) {
        (self.verdict.clone(), self.keeper.has_its_votes())
    }

    fn sync(&mut self) {
        self.disk = Some(self.record());
        let mark = self.verdict.mark();
        self.ever_synced = self.ever_synced.filter(|ever| ever.covers(mark)).or(Some(mark));
    }

    fn vote(&self, poll: &Poll) -> Vote {
        let synced = self.disk.as_ref().map(|(verdict, _)| verdict.mark());
        Vote {
            job: Digest([0; 16]),
            round: poll.round(),
            incarnation: self.incarnation,
            state: self.keeper.state,
            gave_up: false,
            verdict: (poll.is_reading() && !poll.value.mark().covers(self.verdict.mark()))
                .then(|| self.verdict.clone()),
            stored: if flaws::is_planted(Flaw::AcknowledgesUnsynced) {
                Some(self.verdict.mark())
            } else {
                synced
            },
        }
    }
}

impl State {
    fn show(&mut self, how: Acknowledged) -> Option<()> {
        self.shown.push((self.poll.take()?.0.value.mark(), how));
        self.in_flight = None;
        Some(())
    }
}
