//! Cases with roots, prizes and groups, and a brute force that follows their definition.

use crate::{Case, Components};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64;

/// Its case's terminals must be served, and there may be none.
#[derive(Clone, Debug)]
pub struct Request {
    pub case: Case,
    pub roots: Vec<u32>,
    pub prizes: Vec<(u32, u64)>,
    pub groups: Vec<u32>,
}

impl Request {
    /// Up to 12 vertices with all the oddities of [`Case::small`], and up to 6 groups. Prizes may be 0, tie with edges,
    /// or all be too small to pay. Half have no root and no terminal.
    pub fn small(seed: u64) -> Self {
        let random = &mut Pcg64::seed_from_u64(seed);
        let mut case = Case::small(seed);
        let (lines, dearest) =
            (case.vertices as u32, case.edges.iter().map(|edge| edge.2).max().unwrap_or(1));
        let groups: Vec<u32> = (lines..lines + *[0, 0, 1, 3, 6].choose(random).unwrap_or(&0)).collect();
        case.vertices += groups.len();
        let dearest_drop = if random.random() { dearest } else { 0 };
        for &group in &groups {
            for _ in 0..*[0, 1, 1, 2, 2, 2, 3, 3, 5].choose(random).unwrap_or(&0) {
                case.edges.push((
                    group,
                    random.random_range(0..lines),
                    random.random_range(0..=dearest_drop),
                ));
            }
        }
        let [rooted, required] =
            *[[0.0, 0.0], [0.0, 0.0], [0.0, 0.2], [0.2, 0.0], [0.1, 0.1]].choose(random).unwrap_or(&[0.0; 2]);
        let (prized, most) = (random.random_range(0.2..1.0), dearest * random.random_range(1..=6) / 2 + 1);
        let all = 0..case.vertices as u32;
        case.terminals = all.clone().filter(|_| random.random_bool(required)).collect();
        let roots = (0..lines).filter(|_| random.random_bool(rooted)).collect();
        let prize = |site| random.random_bool(prized).then(|| (site, random.random_range(0..=most)));
        Self { prizes: all.filter_map(prize).collect(), case, roots, groups }
    }

    /// Up to 8 corners on one island or several, and 60 groups. As on a large map, a plan costs far more than any way round.
    pub fn crowded(seed: u64) -> Self {
        let random = &mut Pcg64::seed_from_u64(seed);
        let corners = random.random_range(2..=8);
        let [joined, rooted, required, strays] =
            [[1.0, 1.0, 0.8], [0.0, 0.0, 0.3], [0.0, 0.0, 0.5], [0.03, 0.2, 1.0]]
                .map(|odds| *odds.choose(random).unwrap_or(&0.0));
        let (groups, mut edges) = (Vec::from_iter(corners..corners + 60), Vec::new());
        for to in (1..corners).chain([corners - 1]) {
            let street = (random.random_range(0..to), to, random.random_range(1..60));
            edges.extend(random.random_bool(joined).then_some(street));
        }
        for &group in &groups {
            let reach = if random.random_bool(strays) { corners } else { corners / 2 };
            for _ in 0..random.random_range(1..=3) {
                edges.push((group, random.random_range(0..reach), random.random_range(0..12)));
            }
        }
        let terminals = groups.iter().copied().filter(|_| random.random_bool(required)).collect();
        let roots = (0..corners).filter(|_| random.random_bool(rooted)).collect();
        let prizes = groups.iter().map(|&site| (site, random.random_range(0..20))).collect();
        let case = Case { vertices: corners as usize + groups.len(), edges, terminals, decimals: 0 };
        Self { case, roots, prizes, groups }
    }

    pub fn stp(&self) -> String {
        let prize =
            |&(site, prize): &(u32, u64)| format!("TP {} {}\n", site + 1, self.case.format_cost(prize));
        let roots = self.roots.iter().map(|root| format!("RootP {}\n", root + 1));
        let sites: Vec<_> = roots.chain(self.prizes.iter().map(prize)).collect();
        let groups: String = self.groups.iter().map(|group| format!("G {}\n", group + 1)).collect();
        let count = self.case.terminals.len();
        self.case
            .stp()
            .replace(
                &format!("Terminals {count}\n"),
                &format!("Terminals {}\n{}", count + sites.len(), sites.concat()),
            )
            .replace("EOF", &format!("SECTION Groups\nGroups {}\n{groups}END\nEOF", self.groups.len()))
    }

    /// Tries every set of vertices that are no groups. `None` if no plan serves what must be served.
    pub fn optimum(&self) -> Option<u64> {
        let mut lines = self.case.edges.clone();
        lines.retain(|edge| !self.groups.contains(&edge.0) && !self.groups.contains(&edge.1));
        lines.sort_by_key(|edge| edge.2);
        let others = Vec::from_iter((0..self.case.vertices as u32).filter(|at| !self.groups.contains(at)));
        let cost_with = |set: u32| {
            let inside =
                Vec::from_iter((0..).zip(&others).filter(|(bit, _)| set >> bit & 1 == 1).map(|(_, &at)| at));
            let mut components = self.with_roots_joined();
            let usable = lines.iter().filter(|edge| inside.contains(&edge.0) && inside.contains(&edge.1));
            let mut cost: u64 =
                usable.filter(|edge| components.join(edge.0, edge.1)).map(|edge| edge.2).sum();
            for site in (0..self.case.vertices as u32).filter(|site| !inside.contains(site)) {
                let ways = self.case.edges.iter().flat_map(|&(a, b, cost)| [(a, b, cost), (b, a, cost)]);
                let drops = ways
                    .filter(|way| way.0 == site && self.groups.contains(&site) && inside.contains(&way.1));
                cost += drops.map(|way| way.2).chain(self.prize_of(site)).min()?;
            }
            components.connects(&inside).then_some(cost)
        };
        (0..1 << others.len()).filter_map(cost_with).min()
    }

    /// The cost of a plan given as an answer gives it, with the prizes that it forgoes.
    pub fn check_plan(&self, plan: &[(u32, u32, u64)]) -> Result<u64, String> {
        let (mut components, mut served) = (self.with_roots_joined(), Vec::new());
        for &(from, to, cost) in plan {
            let (a, b) = (from.wrapping_sub(1), to.wrapping_sub(1));
            if !self.case.edges.contains(&(a, b, cost)) && !self.case.edges.contains(&(b, a, cost)) {
                return Err(format!("there is no edge {from}-{to} of cost {cost}"));
            } else if [a, b].iter().any(|end| self.groups.contains(end) && served.contains(end)) {
                return Err(format!("edge {from}-{to} is a group's second"));
            }
            components.join(a, b);
            served.extend([a, b]);
        }
        let is_point = |site: &&u32| !self.groups.contains(site);
        served.extend(self.case.terminals.iter().filter(is_point).chain(&self.roots));
        if served.is_empty() {
            let sites = self.prizes.iter().map(|(site, _)| site).filter(is_point);
            served.extend(sites.max_by_key(|&&site| self.prize_of(site)));
        }
        let left_out = (0..self.case.vertices as u32).filter(|site| !served.contains(site));
        let forgone: Option<u64> = left_out.map(|site| self.prize_of(site)).sum();
        let forgone = forgone.filter(|_| components.connects(&served)).ok_or("a site is not joined")?;
        Ok(forgone + plan.iter().map(|edge| edge.2).sum::<u64>())
    }

    /// `None` if it must be served.
    fn prize_of(&self, site: u32) -> Option<u64> {
        let prize = self.prizes.iter().find(|prize| prize.0 == site).map_or(0, |prize| prize.1);
        (!self.case.terminals.contains(&site) && !self.roots.contains(&site)).then_some(prize)
    }

    fn with_roots_joined(&self) -> Components {
        let mut components = Components::new(self.case.vertices);
        self.roots.windows(2).for_each(|pair| _ = components.join(pair[0], pair[1]));
        components
    }
}
