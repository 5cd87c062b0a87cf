//! All that a plan says of its rows as a whole: the bill, the report and the notes. A country's is added up district by district.

use super::atlas::Atlas;
use super::bid::Bid;
use super::bill::{self, Bill};
use super::detail::Detail;
use super::items::amount;
use super::layers::Plan;
use super::outliers::{self, Outliers};
use super::rows::Extras;
use super::{equipment, private, seal, tapped};
use crate::earth;
use crate::price::row::{CROSSES, DROP, LINK};
use crate::read::gis::Fields;
use crate::read::gis::unused_duct::UNUSED_DUCT;
use crate::read::gis::write::{Keyed, Row};
use crate::read::report::{Finding, report_layer};
use rayon::prelude::*;
use std::cmp::Ordering;

/// Of some of a plan's rows. The order in which they are merged changes nothing.
#[derive(Default)]
pub struct Sums {
    bill: Bill,
    terms: seal::Digest,
    outliers: Outliers,
    /// These two have their cables' keys.
    crossings: Vec<(u32, Finding)>,
    private_ways: Vec<(u32, private::Cable)>,
}

impl Sums {
    pub fn merge(&mut self, Self { bill, terms, outliers, crossings, private_ways }: Self) {
        self.bill.merge(bill);
        self.terms.merge(terms);
        self.outliers.merge(outliers);
        self.crossings.extend(crossings);
        self.private_ways.extend(private_ways);
    }
}

/// The import marked each drop that would cross. These are the ones that are laid.
fn laid_crossings(cables: Keyed) -> Vec<(u32, Finding)> {
    let finding = |(key, Row { polyline, fields }): (u32, &Row)| {
        let what = fields.text(&[CROSSES]).filter(|_| fields.text(&["status"]).as_deref() == Some("new"))?;
        // A road may have an attribute of that name too.
        [DROP, LINK].contains(&&*bill::class(fields)).then_some(())?;
        let (kind, feature) = ("laid_across".into(), "a drop of this plan".into());
        let at = earth::to_centimetres(earth::between([*polyline.first()?, *polyline.last()?], 0.5));
        Some((key, Finding { kind, feature, detail: format!("it crosses a {what}"), at: Some(at) }))
    };
    cables.par_iter().filter_map(finding).collect()
}

fn in_order<T>(mut keyed: Vec<(u32, T)>) -> Vec<T> {
    keyed.sort_unstable_by_key(|own| own.0);
    keyed.into_iter().map(|own| own.1).collect()
}

impl Atlas {
    fn bid(&self) -> Bid {
        Bid::new(self.detail.equipment.as_ref(), &self.detail.outlook)
    }

    pub(super) fn sums(&self, [cables, sites]: [Keyed; 2]) -> Sums {
        let (mut bill, mut terms) = (Bill::of_some([cables, sites]), seal::Digest::default());
        bill.bid = self.bid();
        bill.bid.add_sites(sites.rows);
        bill.bid.add_cables(cables.rows);
        terms.add_terms(sites.rows, self.is_geographic);
        let outliers = Outliers::of(sites, self.detail.optical_reach());
        Sums {
            bill,
            terms,
            outliers,
            crossings: laid_crossings(cables),
            private_ways: private::among(cables),
        }
    }

    /// `lack` is why there is no tree.
    pub(super) fn sum_up<T>(
        &self,
        mut head: Fields,
        [cables, sites]: [T; 2],
        (sums, Extras { mut equipment, mut notes, mut tapped }): (Sums, Extras),
        lack: Option<api::Status>,
    ) -> Plan<T> {
        let (reach, Detail { equipment: catalogue, outlook, .. }) =
            (self.detail.optical_reach(), &self.detail);
        let mut bill = Bill::of(&[], &[], lack.map(|status| status.to_string()));
        bill.bid = self.bid();
        bill.merge(sums.bill);
        tapped.sort_by(|one, other| one.polyline.partial_cmp(&other.polyline).unwrap_or(Ordering::Equal));
        head.set(UNUSED_DUCT, tapped::text(tapped));
        head.set("terms", sums.terms.finish() + self.price.as_deref().unwrap_or_default());
        // So that they come in one order, however the plan was parted.
        equipment.par_sort_by_cached_key(|row| row.fields.text(&["exchange"]));
        bill.bid.add_equipment(&equipment);
        let (private_ways, of_private_ways) = private::findings(&in_order(sums.private_ways));
        notes.extend(of_private_ways);
        let ban = |polyline: &Vec<earth::Position>| {
            let at = polyline.first_chunk().map(|&leg| earth::to_centimetres(earth::between(leg, 0.5)));
            Finding { kind: "banned".into(), feature: "this route".into(), detail: "it is banned".into(), at }
        };
        let (banned, crossings) = (Vec::from_iter(self.banned.iter().map(ban)), in_order(sums.crossings));
        let count = format!(
            "Drops of this plan that cross a river, a railway or a forbidden road: {}.",
            crossings.len()
        );
        let (outliers, report) =
            (sums.outliers.findings(reach), crossings.iter().chain(&banned).chain(&private_ways));
        notes.extend(reach.filter(|_| lack.is_none()).map(|reach| outliers::count_beyond(&outliers, reach)));
        notes
            .extend((!crossings.is_empty()).then_some(count).into_iter().chain(self.notes().iter().cloned()));
        bill.cost_at_a_price = self.price.as_ref().and(amount(&head, "cost"));
        notes.extend(catalogue.as_ref().map(|_| equipment::NOTE.into()));
        notes.extend(outlook.note(bill.has_revenues()));
        Plan {
            equipment: catalogue.as_ref().map(|_| equipment::layer(equipment)),
            head,
            is_geographic: self.is_geographic,
            notes,
            bill,
            cables,
            sites,
            report: report_layer(report.chain(&outliers).chain(&self.findings)),
        }
    }
}
