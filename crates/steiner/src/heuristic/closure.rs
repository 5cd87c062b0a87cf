//! The choices that gain the most together, where some need others (Picard 1976).

use crate::effort::Effort;

const NONE: u32 = u32::MAX;

/// Each gain is spent on the losses that it needs, as a flow. What has some left is worth taking.
pub(super) struct Closure {
    /// Of each choice: its gain that is not yet spent, or its loss that is not yet paid for.
    left: Vec<i128>,
    latest: Vec<u32>,
    /// A need is followed by its reverse.
    links: Vec<Link>,
}

struct Link {
    head: u32,
    earlier: u32,
    room: i128,
}

impl Closure {
    pub fn new(gains: Vec<i128>) -> Self {
        Self { latest: vec![NONE; gains.len()], left: gains, links: vec![] }
    }

    pub fn need(&mut self, choice: u32, needed: u32) {
        for (tail, head, room) in [(choice, needed, i128::MAX / 2), (needed, choice, 0)] {
            let earlier = std::mem::replace(&mut self.latest[tail as usize], self.links.len() as u32);
            self.links.push(Link { head, earlier, room });
        }
    }

    /// The fewest choices with the most gain, unless the effort runs out. It goes on from its last call's flow.
    pub fn best(&mut self, effort: &mut Effort) -> Option<Vec<bool>> {
        let count = self.left.len();
        let (mut is_taken, mut ways, mut reached) = (vec![false; count], vec![NONE; count], vec![]);
        for source in 0..count as u32 {
            while self.left[source as usize] > 0 && !is_taken[source as usize] {
                let has_sink = self.search(source, &is_taken, (&mut ways, &mut reached));
                if has_sink {
                    self.spend(&ways, &reached);
                }
                effort.spend(20 * reached.len() as u64).then_some(())?;
                for choice in reached.drain(..) {
                    (ways[choice as usize], is_taken[choice as usize]) = (NONE, !has_sink);
                }
            }
        }
        Some(is_taken)
    }

    /// Outwards, until the losses that it has reached would use up the gains. False if it reaches none.
    fn search(&self, source: u32, is_taken: &[bool], (ways, reached): (&mut [u32], &mut Vec<u32>)) -> bool {
        let (mut gains, mut losses, mut scanned) = (self.left[source as usize], 0, 0);
        reached.push(source);
        while let Some(&tail) = reached.get(scanned).filter(|_| losses < gains) {
            let mut at = self.latest[tail as usize];
            while let Some(&Link { head, earlier, room }) = self.links.get(at as usize) {
                if room > 0 && head != source && ways[head as usize] == NONE && !is_taken[head as usize] {
                    ways[head as usize] = at;
                    reached.push(head);
                    losses -= self.left[head as usize].min(0);
                    gains += self.left[head as usize].max(0);
                }
                at = earlier;
            }
            scanned += 1;
        }
        losses > 0
    }

    /// Moves each loss towards the first choice, as far as the `ways` by which they were `reached` have room. The gains
    /// on the way are spent too, and what is left of a loss stays near the first, where its neighbours soon find it.
    fn spend(&mut self, ways: &[u32], reached: &[u32]) {
        for &choice in reached[1..].iter().rev() {
            let at = ways[choice as usize] as usize;
            let amount = (-self.left[choice as usize]).min(self.links[at].room);
            if amount > 0 {
                self.links[at].room -= amount;
                self.links[at ^ 1].room += amount;
                self.left[choice as usize] += amount;
                self.left[self.links[at ^ 1].head as usize] -= amount;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{Rng, SeedableRng};

    #[test]
    fn it_gains_as_much_as_any_set_that_has_all_it_needs() {
        for seed in 0..200 {
            let (random, count) = (&mut rand_pcg::Pcg64Mcg::seed_from_u64(seed), 9);
            let gains = Vec::from_iter((0..count).map(|_| random.random_range(-9..=9)));
            let (mut closure, mut needs) = (Closure::new(gains.clone()), vec![]);
            for _ in 0..14 {
                needs.push([(); 2].map(|()| random.random_range(0..count)));
                closure.need(needs[needs.len() - 1][0], needs[needs.len() - 1][1]);
                let gain = |set: u32| {
                    let is_closed = needs.iter().all(|[a, b]| set >> a & 1 <= set >> b & 1);
                    is_closed.then(|| {
                        (0..count).map(|at| i128::from(set >> at & 1) * gains[at as usize]).sum::<i128>()
                    })
                };
                let best = closure.best(&mut Effort::new(u64::MAX, &|| false)).unwrap();
                let best = best.iter().rev().fold(0, |set, &has| 2 * set + u32::from(has));
                assert_eq!(gain(best), (0..1 << count).filter_map(gain).max(), "seed {seed}");
            }
        }
    }
}
