//! One client: it makes one call at a time, and records each.

use super::shared::{Receipt, Shared, Tracked, lock};
use crate::{Answer, Call, Cost, Event, Job, PeerIndex, Reply, Request};
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64;
use serde::Deserialize;
use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::thread;

pub struct Client {
    pub shared: Arc<Shared>,
    pub random: Pcg64,
    number: usize,
    /// By job, the best cost that this client was told.
    best: HashMap<String, Best>,
}

#[derive(Clone, Copy)]
struct Best {
    cost: Cost,
    tree_fetched: bool,
}

#[derive(Deserialize)]
struct Ticket {
    ticket: String,
}

impl Client {
    pub fn spawn(shared: &Arc<Shared>, act: impl FnOnce(Self) + Send + 'static) {
        let client = Self::new(shared);
        let mut threads = lock(&shared.threads);
        threads.retain(|thread| !thread.is_finished());
        threads.push(thread::spawn(move || act(client)));
    }

    pub fn new(shared: &Arc<Shared>) -> Self {
        let (shared, number) = (shared.clone(), shared.clients_made.fetch_add(1, Ordering::Relaxed));
        let random = Pcg64::seed_from_u64(shared.workload.seed.rotate_left(32) ^ number as u64);
        Self { shared, random, number, best: HashMap::new() }
    }

    /// Retries with one ticket until the job is acknowledged.
    pub fn submit(&mut self, tracked: &Tracked, mut first_peer: Option<PeerIndex>) {
        let (job, mut ticket) = (&tracked.job, None);
        while !self.shared.is_stopped() {
            if let Some(peer) =
                first_peer.take().filter(|&peer| self.shared.may_call(peer)).or_else(|| self.any_peer())
            {
                ticket = ticket.or_else(|| self.take_ticket(peer, job));
                if let Some(ticket) = ticket.clone()
                    && let Some(answer) = self.ask(peer, job, Request::Submit { ticket: ticket.clone() })
                {
                    tracked.receipt.get_or_init(|| Receipt { ticket: Some(ticket), id: answer.id });
                    return;
                }
            }
            self.pause();
        }
    }

    pub fn cancel(&mut self, tracked: &Tracked) {
        while !self.shared.is_stopped() {
            if let Some((peer, receipt)) = self.any_peer().zip(tracked.receipt.get()) {
                let seen = self.best.get(&tracked.job.name).map(|best| best.cost);
                let answer = self.ask(peer, &tracked.job, Request::Cancel { id: receipt.id.clone(), seen });
                if answer.is_some_and(|answer| answer.status.has_ended()) {
                    return;
                }
            }
            self.pause();
        }
    }

    /// Waits for the job to end. If it stops unproved, retries until a job that resumes it is acknowledged.
    pub fn resume_once_stopped(&mut self, stopped: &Tracked) {
        let mut successor: Option<Arc<Tracked>> = None;
        while !self.shared.is_stopped() {
            if let Some((peer, Receipt { id, .. })) = self.any_peer().zip(stopped.receipt.get()) {
                let id = id.clone();
                if let Some(tracked) = &successor {
                    if let Some(answer) = self.ask(peer, &tracked.job, Request::Resume { id }) {
                        tracked.receipt.get_or_init(|| Receipt { ticket: None, id: answer.id });
                        break;
                    }
                } else if let Some(answer) =
                    self.ask(peer, &stopped.job, Request::Read { id, seen: None, edges: false })
                {
                    if answer.status.is_proved() {
                        break;
                    }
                    successor =
                        answer.status.has_ended().then(|| self.shared.track(stopped.job.successor(), false));
                }
            }
            self.pause();
        }
        stopped.may_be_resumed.store(false, Ordering::Relaxed);
    }

    /// Reads jobs until stopped. Now and then it repeats a submission, as if the reply had been lost.
    pub fn watch(mut self, sends_best_seen: bool) {
        while !self.shared.is_stopped() {
            if let Some((peer, tracked)) = self.any_peer().zip(self.any_job())
                && let Some(Receipt { ticket, id }) = tracked.receipt.get()
            {
                let best = self.best.get(&tracked.job.name).copied();
                // A submission cannot carry `seen`, so only clients that never send it repeat one.
                let request = if !sends_best_seen
                    && self.random.random_ratio(1, 40)
                    && let Some(ticket) = ticket
                {
                    Request::Submit { ticket: ticket.clone() }
                } else {
                    // Large trees would swamp the history, so each is fetched about once a client.
                    let edges = tracked.job.load || !best.is_some_and(|best| best.tree_fetched);
                    let seen = best.map(|best| best.cost).filter(|_| sends_best_seen);
                    Request::Read { id: id.clone(), seen, edges }
                };
                self.ask(peer, &tracked.job, request);
            }
            self.pause();
        }
    }

    /// Mostly a job under test or one that is still open, but ended jobs must stay ended too.
    fn any_job(&mut self) -> Option<Arc<Tracked>> {
        let mut jobs = self.shared.jobs();
        jobs.retain(|tracked| tracked.receipt.get().is_some());
        let kind = self.random.random_range(0..5);
        let preferred = jobs.iter().filter(|tracked| match kind {
            0 | 1 => !tracked.job.load,
            2 | 3 => !self.shared.has_ended(tracked),
            _ => true,
        });
        preferred.choose(&mut self.random).or_else(|| jobs.choose(&mut self.random)).cloned()
    }

    /// Mostly a running peer, so that calls that hang on a paused site do not blind the history.
    pub fn any_peer(&mut self) -> Option<PeerIndex> {
        let (shared, random) = (&self.shared, &mut self.random);
        let allowed = |&peer: &PeerIndex| shared.may_call(peer);
        shared.recorder.with_fleet(|fleet| {
            let running = fleet.running().map(|(peer, _)| peer).filter(allowed).choose(random);
            let any = fleet.machines.keys().copied().filter(allowed).choose(random);
            if random.random_ratio(1, 20) { any } else { running.or(any) }
        })
    }

    fn take_ticket(&mut self, peer: PeerIndex, job: &Job) -> Option<String> {
        let call = self.call(peer, Some(job), Request::Ticket);
        serde_json::from_str(call.reply.success()?).ok().map(|reply: Ticket| reply.ticket)
    }

    pub fn ask(&mut self, peer: PeerIndex, job: &Job, request: Request) -> Option<Answer> {
        let answer = self.call(peer, Some(job), request).answer()?.ok()?;
        if let Some(cost) = answer.cost() {
            let told = Best { cost, tree_fetched: answer.edges().is_some() };
            let best = self.best.entry(job.name.clone()).or_insert(told);
            if cost < best.cost || (cost == best.cost && told.tree_fetched) {
                *best = told;
            }
        }
        Some(answer)
    }

    pub fn call(&self, peer: PeerIndex, job: Option<&Job>, request: Request) -> Call {
        let recorder = &self.shared.recorder;
        let address =
            recorder.with_fleet(|fleet| fleet.machines.get(&peer).map(|machine| machine.api.clone()));
        let invoked = recorder.now();
        let reply = match address {
            Some(address) => self.shared.http.send(&address, job, &request),
            None => Reply::Error("this peer has not been started".into()),
        };
        let job = job.map(|job| job.name.clone()).unwrap_or_default();
        let call = Call { invoked, client: self.number, peer, job, request, reply };
        recorder.record(Event::Call(call.clone()));
        call
    }

    pub fn pause(&mut self) {
        std::thread::sleep(self.shared.workload.pause.mul_f64(self.random.random_range(0.0..2.0)));
    }
}
