//! A plan's tree with its figures and no drawing, and the plan of a part of it.

use super::atlas::Atlas;
use super::bill::Bill;
use super::draw::status;
use super::feed::{Feed, Node};
use super::layers::Plan;
use super::outlook::Market;
use super::passed::Passed;
use crate::amounts::{decimal, float, sum};
use crate::hashing::HashSet;
use crate::price::role::Role;
use crate::read::gis::Fields;
use steiner::format::Amount;

#[derive(Default)]
pub struct Skeleton {
    /// Each comes after its parent.
    pub joints: Vec<Joint>,
    pub spend: Amount,
    /// Of the sites that no earlier plan served.
    pub market: Market,
    pub sites: usize,
    pub premises: u64,
}

/// A vertex, with the edge that feeds it.
pub struct Joint {
    pub vertex: u32,
    pub parent: Option<usize>,
    /// With the fixed costs of its connections.
    pub cost: f64,
    pub premises: u64,
    /// Whether the file says that it must be in the tree, or the tree is nothing without it.
    pub is_terminal: bool,
    pub is_needed: bool,
    /// Whether the tree could begin here, were its parent left with no other branch.
    pub may_lead: bool,
}

impl Atlas {
    pub(crate) fn skeleton(&self, answer: &Passed) -> Option<Skeleton> {
        Some(self.guess(&self.listed(answer)?))
    }

    /// The same of a tree that may break the rules, so none of its figures may be shown.
    pub(crate) fn guess(&self, edges: &[api::Edge]) -> Skeleton {
        let (laid, forgone) = self.as_served(self.find(edges), edges);
        let stops = self.stops(&|vertex| status(vertex, Some(&forgone)));
        let (feed, number) = (Feed::without_metres(&self.instance, &laid, &stops), |&vertex: &u32| {
            self.instance.number_of(vertex)
        });
        let terminals = HashSet::<u32>::from_iter(self.instance.graph().terminals().iter().map(number));
        let groups = HashSet::<u32>::from_iter(self.instance.sites().groups.iter().map(number));
        let joint = |node: &Node| {
            let above =
                node.parent.map(|(parent, edge)| (&feed.nodes[parent], self.stretch(laid[edge].edge)));
            Joint {
                vertex: node.vertex,
                parent: node.parent.map(|(parent, _)| parent),
                cost: node.cost,
                premises: 0,
                is_terminal: terminals.contains(&node.vertex),
                is_needed: above.is_none_or(|(above, _)| groups.contains(&above.vertex)),
                may_lead: above.is_some_and(|(above, stretch)| {
                    let is_trunk = stretch.map_or(!self.is_of_roads(), |stretch| stretch.1 != Role::Drop);
                    is_trunk && above.stop.is_none() && !terminals.contains(&above.vertex)
                }),
            }
        };
        let mut skeleton = Skeleton { joints: feed.nodes.iter().map(joint).collect(), ..Skeleton::default() };
        let towns =
            self.towns.values().map(|town| town.revenue.as_ref().and_then(|own| Amount::parse(own.as_str())));
        let revenues = self.sites.iter().map(|site| site.revenue.clone()).chain(towns);
        for (stop, revenue) in stops.iter().zip(revenues) {
            let Some(node) = feed.node_of(stop) else { continue };
            skeleton.joints[node].premises += stop.premises;
            skeleton.joints[node].cost += stop.fee.map_or(0.0, float);
            if !stop.was_served {
                skeleton.market.add(stop.premises, revenue.as_ref());
            }
            skeleton.sites += usize::from(!stop.is_source);
            skeleton.premises += stop.premises;
        }
        let fees = stops.iter().filter(|stop| stop.vertex.is_some()).filter_map(|stop| stop.fee);
        let spend = sum(&Vec::from_iter(laid.iter().map(|laid| &laid.cost).chain(fees)));
        Skeleton { spend, ..skeleton }
    }

    pub(crate) fn has_revenues(&self) -> bool {
        self.sites.iter().any(|own| own.revenue.is_some())
            || self.towns.values().any(|own| own.revenue.is_some())
    }

    /// The premises of all sites that are wanted, in reach or not.
    pub(crate) fn premises(&self) -> u64 {
        let sites = self.sites.iter().filter(|site| !site.is_unwanted).map(|site| site.premises());
        sites
            .chain(
                self.towns
                    .iter()
                    .filter(|(vertex, town)| town.serve || self.is_left_out(**vertex))
                    .map(|own| own.1.premises()),
            )
            .map(u64::from)
            .sum()
    }

    /// `is_kept` is for each joint of the answer's skeleton. Such a plan is no answer to any instance, so it names none.
    pub(crate) fn plan_of_part(&self, answer: &Passed, is_kept: &[bool]) -> Plan {
        let edges = &self.listed(answer).unwrap_or_default();
        let (mut laid, mut forgone) = self.as_served(self.find(edges), edges);
        let stops = self.stops(&|vertex| status(vertex, Some(&forgone)));
        let (feed, mut is_laid) =
            (Feed::without_metres(&self.instance, &laid, &stops), vec![false; laid.len()]);
        for (number, (node, &own)) in feed.nodes.iter().zip(is_kept).enumerate() {
            forgone.extend((!own && feed.node_at(node.vertex) == Some(number)).then_some(node.vertex));
            node.parent.iter().for_each(|&(parent, edge)| is_laid[edge] = own && is_kept[parent]);
        }
        let mut is_laid = is_laid.into_iter();
        laid.retain(|_| is_laid.next() == Some(true));
        self.draw(Fields::default(), laid, Ok(&forgone))
    }
}

impl Plan {
    /// Gives the plan of a part its head. As ever, its cost is the spend and the revenue that is forgone.
    pub(crate) fn entitle(&mut self, name: &str, status: &str, note: String) {
        let cost: Amount = [&self.bill.total.spent.cost, &self.bill.forgone.revenue].into_iter().sum();
        self.head = Fields::default()
            .with("name", name)
            .with("status", status)
            .with("cost", decimal(&cost).filter(|_| self.bill.has_plan()));
        self.bill.lack = self.bill.lack.as_ref().map(|_| status.into());
        self.notes.insert(0, note);
    }

    pub(crate) fn totals(&self) -> Skeleton {
        let Bill { total, won, .. } = &self.bill;
        let (sites, premises) = (total.served.sites, total.served.premises);
        let new = self.bill.newly_served().premises;
        let market =
            Market { premises: new, revenue: won.revenue.clone(), unpriced: new - won.count.premises };
        Skeleton { joints: Vec::new(), spend: total.spent.cost.clone(), market, sites, premises }
    }
}
