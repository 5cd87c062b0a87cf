//! Leases on subtrees.
//!
//! A worker gives away its shallowest open node, so all that it has left is under one code. Its claim moves
//! down to that code, and the old claim simply runs out, having covered the gift until the thief's claim is
//! known. So a claim under another is normal, and only one at or under a worker's own means double work.

use super::holder::{Holder, WireLease};
use crate::base::outbox::Outbox;
use crate::base::tuning::MOST_LEASES;
use crate::{Time, Timing};
use rand::Rng;
use search::{Code, Decision, MAX_DEPTH, Trie};
use std::cmp::{Ordering, Reverse};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

impl Holder {
    pub fn me(out: &Outbox) -> Self {
        Self::new(out.me().site, out.config().incarnation)
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Lease {
    pub holder: Holder,
    /// Grows when the subtree changes hands. Of two claims on one code the later generation wins.
    pub generation: u32,
    pub expires: Time,
}

impl Lease {
    fn precedence(&self) -> (u32, Reverse<Holder>, Time) {
        (self.generation, Reverse(self.holder), self.expires)
    }
}

#[derive(Default)]
pub struct Claims {
    leases: BTreeMap<Code, Lease>,
    /// The leases that this peer's parents have yet to be told of. A relay sends these many times a beat, so it
    /// cannot look for them among the whole fleet's.
    news: BTreeSet<Code>,
}

impl Claims {
    pub fn claim(&mut self, code: &[Decision], generation: u32, out: &Outbox) {
        self.claim_for(Holder::me(out), code, generation, out);
    }

    pub fn claim_for(&mut self, holder: Holder, code: &[Decision], generation: u32, out: &Outbox) {
        let expires = out.now() + out.timing.lease();
        self.add(code, Lease { holder, generation, expires }, true, out);
    }

    fn add(&mut self, code: &[Decision], lease: Lease, is_news: bool, out: &Outbox) {
        if self.leases.len() >= MOST_LEASES {
            self.drop_oldest_quarter();
        }
        match self.leases.get_mut(code) {
            Some(known) if known.expires <= out.now() || lease.precedence() > known.precedence() => {
                *known = lease
            }
            Some(_) => return,
            None => _ = self.leases.insert(code.to_vec(), lease),
        }
        if !is_news {
            self.news.remove(code);
        } else if !self.news.contains(code) {
            self.news.insert(code.to_vec());
        }
    }

    pub fn merge(&mut self, leases: &[WireLease], is_news: bool, out: &Outbox) {
        // Each says how long it has left, so one that has waited out a pause would bring a dead peer's claim back.
        if out.has_just_woken() {
            return;
        }
        from_wire(leases, |code, &WireLease { holder, generation, steps_left, .. }| {
            if steps_left > 1 && holder.site < out.config().sites {
                let expires =
                    out.now() + (out.timing.age_step() * u32::from(steps_left - 1)).min(out.timing.lease());
                self.add(code, Lease { holder, generation, expires }, is_news, out);
            }
        });
    }

    /// Who must give way, if one of these is for the root and another holder has that without having passed it on.
    pub fn loser_of_root(&self, leases: &[WireLease], out: &Outbox) -> Option<Holder> {
        let known = self.leases.get(&Code::new()).filter(|known| known.expires > out.now())?;
        let told = leases.first().filter(|told| told.rest.is_empty() && told.holder != known.holder)?;
        match told.generation.cmp(&known.generation) {
            Ordering::Less => Some(told.holder),
            Ordering::Equal => Some(told.holder.max(known.holder)),
            Ordering::Greater => None,
        }
    }

    /// The codes of the leases that lie under no other of them.
    pub fn outermost_codes(leases: &[WireLease]) -> Vec<Code> {
        let mut codes: Vec<Code> = Vec::new();
        from_wire(leases, |code, _| {
            if codes.last().is_none_or(|last| code > last && !code.starts_with(last)) {
                codes.push(code.clone());
            }
        });
        codes
    }

    pub fn all_for_sending(&self, out: &Outbox) -> Vec<WireLease> {
        to_wire(self.leases.iter(), out.now(), out.timing)
    }

    pub fn under_for_sending(&self, codes: &[Code], out: &Outbox) -> Vec<WireLease> {
        to_wire(codes.iter().flat_map(|code| self.under(code)), out.now(), out.timing)
    }

    pub fn sample_for_sending(&self, share: f64, out: &mut Outbox) -> Vec<WireLease> {
        let (now, timing) = (out.now(), out.timing);
        to_wire(self.live(out).filter(|_| out.rng.random_bool(share)), now, timing)
    }

    pub fn take_news(&mut self, out: &Outbox) -> Vec<WireLease> {
        let codes = std::mem::take(&mut self.news);
        let news = codes.iter().filter_map(|code| self.leases.get_key_value(code));
        to_wire(news, out.now(), out.timing)
    }

    pub fn live(&self, out: &Outbox) -> impl Iterator<Item = (&Code, &Lease)> + use<'_> {
        let now = out.now();
        self.leases.iter().filter(move |(_, lease)| lease.expires > now)
    }

    /// The leases at or under `code`, expired ones included.
    pub fn under<'a>(&'a self, code: &'a [Decision]) -> impl Iterator<Item = (&'a Code, &'a Lease)> {
        let from = self.leases.range::<[Decision], _>((Bound::Included(code), Bound::Unbounded));
        from.take_while(move |(other, _)| other.starts_with(code))
    }

    /// The codes at or under `code` that other peers are working on.
    pub fn rivals<'a>(
        &'a self,
        code: &'a [Decision],
        trie: &'a Trie,
        out: &Outbox,
    ) -> impl Iterator<Item = &'a Code> {
        let (me, now) = (Holder::me(out), out.now());
        let foreign = self.under(code).filter(move |(_, lease)| lease.holder != me && lease.expires > now);
        foreign.map(|(code, _)| code).filter(|code| trie.wanted(code).is_some())
    }

    /// The leases on what is still wanted, expired ones included.
    pub fn wanted<'a>(&'a self, trie: &'a Trie) -> impl Iterator<Item = (&'a Code, &'a Lease)> {
        self.leases.iter().filter(|(code, _)| trie.wanted(code).is_some())
    }

    pub fn drop_expired_before(&mut self, moment: Time) {
        self.leases.retain(|_, lease| lease.expires > moment);
        self.news.retain(|code| self.leases.contains_key(code));
    }

    /// To refuse new leases instead would make live work look orphaned.
    fn drop_oldest_quarter(&mut self) {
        let mut ends: Vec<Time> = self.leases.values().map(|lease| lease.expires).collect();
        self.drop_expired_before(*ends.select_nth_unstable(MOST_LEASES / 4).1);
    }

    pub fn drop_unwanted(&mut self, trie: &Trie) {
        self.leases.retain(|code, _| trie.wanted(code).is_some());
    }
}

/// Leaves out those that have expired.
fn to_wire<'a>(
    leases: impl Iterator<Item = (&'a Code, &'a Lease)>,
    now: Time,
    timing: Timing,
) -> Vec<WireLease> {
    let mut last: &[Decision] = &[];
    let encode = |(code, &Lease { holder, generation, expires, .. }): (&'a Code, &Lease)| {
        let shared = last.iter().zip(code).take_while(|(a, b)| a == b).count();
        last = code;
        let steps_left = (expires - now).div_duration_f32(timing.age_step()) as u8;
        WireLease { shared: shared as u16, rest: code[shared..].to_vec(), holder, generation, steps_left }
    };
    leases.filter(|(_, lease)| lease.expires > now).map(encode).collect()
}

/// Visits each lease with its whole code, up to the first that is malformed.
fn from_wire(leases: &[WireLease], mut visit: impl FnMut(&Code, &WireLease)) {
    let mut code = Code::new();
    for lease in leases {
        let shared = usize::from(lease.shared);
        if shared > code.len() || shared + lease.rest.len() > MAX_DEPTH {
            return;
        }
        code.truncate(shared);
        code.extend(&lease.rest);
        visit(&code, lease);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::base::tuning::MOST_LEASES;

    fn code() -> Code {
        vec![Decision::new(7, true)]
    }

    #[test]
    fn of_two_holders_exactly_one_yields() {
        for generations in [[0, 0], [0, 1], [1, 0]] {
            let outs = [Outbox::for_test(0, 1), Outbox::for_test(1, 1)];
            let mut tables = [Claims::default(), Claims::default()];
            (0..2).for_each(|peer| tables[peer].claim(&code(), generations[peer], &outs[peer]));
            let sent = [0, 1].map(|peer| tables[peer].all_for_sending(&outs[peer]));
            let yields = [0, 1].map(|peer| {
                tables[peer].merge(&sent[1 - peer], false, &outs[peer]);
                tables[peer].rivals(&code(), Trie::blank(), &outs[peer]).next().is_some()
            });
            assert_ne!(yields[0], yields[1]);
            assert!((0..2).all(|peer| !yields[peer] || generations[peer] <= generations[1 - peer]));
        }
    }

    #[test]
    fn news_is_told_once_and_not_to_a_parent_that_knows_better() {
        let (out, parents_out) = (Outbox::for_test(0, 1), Outbox::for_test(0, 2));
        let (mut claims, mut parents) = (Claims::default(), Claims::default());
        claims.claim(&code(), 0, &out);
        assert_eq!([(); 2].map(|()| claims.take_news(&out).len()), [1, 0]);

        claims.claim(&code(), 1, &out);
        parents.claim(&code(), 2, &parents_out);
        claims.merge(&parents.all_for_sending(&parents_out), false, &out);
        assert!(claims.take_news(&out).is_empty());
    }

    #[test]
    fn a_full_table_makes_room_for_a_new_claim() {
        let (mut claims, mut out) = (Claims::default(), Outbox::for_test(0, 1));
        for variable in 0..MOST_LEASES as u32 {
            out.set_time(out.now() + out.timing.beat / 1000);
            claims.claim(&[Decision::new(variable, false)], 0, &out);
        }
        claims.claim(&code(), 0, &out);
        assert_eq!(claims.under(&code()).count(), 1);
        assert_eq!(claims.leases.len(), MOST_LEASES / 4 * 3);
    }

    #[test]
    fn a_dead_peers_lease_runs_out_though_it_goes_round_in_circles() {
        let mut out = Outbox::for_test(0, 1);
        let mut claims = Claims::default();
        claims.claim(&code(), 0, &out);
        for _ in 0..100 {
            let sent = claims.all_for_sending(&out);
            out.set_time(out.now() + out.timing.beat);
            claims = Claims::default();
            claims.merge(&sent, false, &out);
        }
        assert_eq!(claims.live(&out).count(), 0);
    }
}
