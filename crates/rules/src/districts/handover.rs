//! Cuts a district's share out of the whole LP and the whole plan, and puts back what has become of it.

use super::division::Division;
use super::task::{Effort, Order, Share};
use crate::blueprint::foreign;
use crate::forest::Forest;
use crate::lp::{SavedCut, SavedLp};
use crate::model::rejected;
use crate::network::{LinkId, NONE, Network, Vertex};
use crate::row::{Cut, feed};
use proof::routes::excerpt::Excerpt;
use rayon::prelude::*;
use search::Failure;

pub struct Handover {
    division: Division,
    /// For each vertex, its number and that of its absence in its district.
    numbers: Vec<(Vertex, LinkId)>,
    /// Those within each district, and last those across borders.
    pub cuts: Vec<Vec<SavedCut>>,
    /// What the cuts across borders take off each district's links.
    rebates: Vec<Vec<(LinkId, f64)>>,
}

impl Handover {
    pub fn new(network: &Network, division: Division, all: Vec<SavedCut>) -> Self {
        let mut numbers = vec![(0, 0); network.points.len()];
        for members in &division.members {
            // The outside comes first.
            let mut absence = 1;
            for (&vertex, number) in members.iter().zip(1..) {
                numbers[vertex as usize] = (number, absence);
                absence += 1 + network.ways_in(vertex).len() as LinkId;
            }
        }
        let count = division.members.len();
        let mut own =
            Self { division, numbers, cuts: vec![Vec::new(); count + 1], rebates: vec![Vec::new(); count] };
        let home = |SavedCut { cut, .. }: &SavedCut| {
            let home = own.division.district_of[cut.site as usize] as usize;
            if cut.links.iter().all(|&link| own.district(network, link) == home) { home } else { count }
        };
        let homes: Vec<_> = all.par_iter().map(home).collect();
        for (saved, home) in all.into_iter().zip(homes) {
            for link in saved.cut.terms(network).take_while(|_| home == count) {
                let (district, link) = (own.district(network, link), own.local(network, link));
                own.rebates[district].push((link, -saved.dual));
            }
            own.cuts[home].push(saved);
        }
        own
    }

    pub fn count(&self) -> usize {
        self.rebates.len()
    }

    pub fn loads(&self) -> &[usize] {
        &self.division.loads
    }

    fn district(&self, network: &Network, link: LinkId) -> usize {
        self.division.district_of[network.link(link).head as usize] as usize
    }

    fn local(&self, network: &Network, link: LinkId) -> LinkId {
        let head = network.link(link).head;
        self.numbers[head as usize].1 + link - network.absence(head)
    }

    /// In its own order, but for the outside's absence.
    fn links(&self, network: &Network, district: usize) -> Vec<LinkId> {
        let members = self.division.members[district].iter();
        members.flat_map(|&vertex| network.absence(vertex)..network.ways_in(vertex).end).collect()
    }

    fn is_entry(&self, network: &Network, link: LinkId) -> bool {
        let from = self.division.district_of.get(network.link(link).tail as usize);
        from.is_some_and(|&from| from as usize != self.district(network, link))
    }

    pub fn cut_out(
        &self,
        district: usize,
        (network, checker): (&Network, &proof::routes::Network),
        (lp, plan): (&SavedLp, &Forest),
        effort: Effort,
    ) -> Result<(Excerpt, Order), Failure> {
        let (members, links) = (&self.division.members[district], self.links(network, district));
        let in_file = Vec::from_iter(members.iter().map(|&vertex| network.in_file(vertex)));
        let excerpt = Excerpt::new(checker, &in_file).map_err(rejected)?;
        let arcs = links.iter().filter(|&&link| network.link(link).tail != NONE);
        if !arcs.map(|&link| network.choice(link)).eq(excerpt.ways().iter().map(|way| way.number)) {
            return Err(rejected(proof::Rejection("the two allow different arcs".into())));
        }
        let mut surcharges = self.rebates[district].clone();
        let exits = members.iter().flat_map(|&vertex| network.ways_out(vertex));
        for &link in links.iter().chain(exits).filter(|&&link| self.is_entry(network, link)) {
            let own = feed(network, link).filter(|&term| self.district(network, term) == district);
            surcharges.extend(own.map(|term| (self.local(network, term), lp.feeds[link as usize])));
        }
        let inner_feed =
            |&link: &LinkId| if self.is_entry(network, link) { 0.0 } else { lp.feeds[link as usize] };
        let site = |site: Vertex| self.numbers[site as usize].0;
        let cuts =
            self.cuts[district].iter().map(|own| renumbered(own, site, |link| self.local(network, link)));
        let lp = SavedLp {
            cuts: cuts.collect(),
            feeds: [0.0].into_iter().chain(links.iter().map(inner_feed)).collect(),
            values: [0.0].into_iter().chain(links.iter().map(|&link| lp.values[link as usize])).collect(),
            age: lp.age,
        };
        let choices = members.iter().map(|&vertex| plan.chosen[vertex as usize] - network.absence(vertex));
        let share = Share { lp, choices: [0].into_iter().chain(choices).collect() };
        Ok((excerpt, Order { share, surcharges, effort }))
    }

    pub fn put_back(
        &mut self,
        district: usize,
        network: &Network,
        (lp, plan): (&mut SavedLp, &mut Forest),
        Share { lp: own, choices }: Share,
    ) -> Result<(), Failure> {
        let (members, links) = (&self.division.members[district], self.links(network, district));
        let is_among = |number: u32, count: usize| (1..=count).contains(&(number as usize));
        let fits = |SavedCut { cut, .. }: &SavedCut| {
            is_among(cut.site, members.len()) && cut.links.iter().all(|&link| is_among(link, links.len()))
        };
        let is_choice =
            |(&vertex, &choice): (&Vertex, &u32)| choice as usize <= network.ways_in(vertex).len();
        if [own.feeds.len(), own.values.len(), choices.len()]
            != [links.len(), links.len(), members.len()].map(|n| n + 1)
            || !own.cuts.iter().all(fits)
            || !members.iter().zip(&choices[1..]).all(is_choice)
        {
            return Err(foreign());
        }
        for (&link, (&dual, &value)) in links.iter().zip(own.feeds.iter().zip(&own.values).skip(1)) {
            lp.values[link as usize] = value;
            if !self.is_entry(network, link) {
                lp.feeds[link as usize] = dual;
            }
        }
        for (&vertex, choice) in members.iter().zip(&choices[1..]) {
            plan.chosen[vertex as usize] = network.absence(vertex) + choice;
        }
        let whole = |own| renumbered(own, |site| members[site as usize - 1], |link| links[link as usize - 1]);
        self.cuts[district] = own.cuts.iter().map(whole).collect();
        Ok(())
    }
}

/// Both numberings have the same order.
fn renumbered(own: &SavedCut, site: impl Fn(Vertex) -> Vertex, link: impl Fn(LinkId) -> LinkId) -> SavedCut {
    let cut = Cut { site: site(own.cut.site), links: own.cut.links.iter().copied().map(link).collect() };
    SavedCut { cut, dual: own.dual, seal: own.seal }
}
