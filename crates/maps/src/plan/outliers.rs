//! The sites that a planner looks at first: the dearest, the farthest, and those that light will not reach.

use super::bill;
use super::items::amount;
use crate::amounts::float;
use crate::earth::Position;
use crate::read::gis::write::{Keyed, Row};
use crate::read::report::Finding;
use rayon::prelude::*;

const MOST_LISTED: usize = 10;
const BEYOND_REACH: &str = "beyond_optical_reach";

/// A measure, the site's name in a report, its place and its key.
type Ranked = (f64, String, Option<Position>, u32);

/// Of some sites.
#[derive(Default)]
pub struct Outliers {
    dearest: Vec<Ranked>,
    farthest: Vec<Ranked>,
}

impl Outliers {
    /// `reach` is in metres of route.
    pub fn of(sites: Keyed, reach: Option<f64>) -> Self {
        let cost = |site: &Row| {
            let premises = Some(bill::premises(&site.fields)).filter(|&premises| premises > 0)?;
            Some(float(&amount(&site.fields, "cost_share")?) / premises as f64)
        };
        let route = |site: &Row| site.fields.cell("route_metres")?.parse().ok();
        Self { dearest: worst(sites, cost, None), farthest: worst(sites, route, reach) }
    }

    pub fn merge(&mut self, mut other: Self) {
        self.dearest.append(&mut other.dearest);
        self.farthest.append(&mut other.farthest);
    }

    /// The worst first, in each kind.
    pub fn findings(mut self, reach: Option<f64>) -> Vec<Finding> {
        [&mut self.dearest, &mut self.farthest].into_iter().for_each(|all| {
            all.par_sort_by(|one, other| other.0.total_cmp(&one.0).then(one.3.cmp(&other.3)))
        });
        let finding = |kind: &str, (_, feature, at, _): &Ranked, detail| Finding {
            kind: kind.into(),
            feature: feature.clone(),
            detail,
            at: *at,
        };
        let dear =
            |site: &Ranked| finding("dearest_premise", site, format!("a premise here costs {:.2}", site.0));
        let far = |kind, site: &Ranked| finding(kind, site, format!("its route is {:.0} m long", site.0));
        let beyond = self.farthest.iter().take_while(|site| reach.is_some_and(|reach| site.0 > reach));
        (beyond.map(|site| far(BEYOND_REACH, site)))
            .chain(self.dearest.iter().take(MOST_LISTED).map(dear))
            .chain(self.farthest.iter().take(MOST_LISTED).map(|site| far("longest_run", site)))
            .collect()
    }
}

/// The first few, and all that are over the limit.
fn worst(sites: Keyed, measure: fn(&Row) -> Option<f64>, limit: Option<f64>) -> Vec<Ranked> {
    let all = sites
        .par_iter()
        .filter_map(|(key, site)| Some((measure(site).filter(|&value| value > 0.0)?, site, key)));
    let mut all = Vec::from_par_iter(all);
    let count = all.iter().filter(|site| limit.is_some_and(|limit| site.0 > limit)).count().max(MOST_LISTED);
    if count < all.len() {
        all.select_nth_unstable_by(count, |one, other| other.0.total_cmp(&one.0).then(one.2.cmp(&other.2)));
    }
    Vec::from_iter(all.into_iter().take(count).map(|(value, site, key)| {
        let id = site.fields.text(&["site", "town"]).unwrap_or_default();
        (value, format!("site {id}"), site.polyline.first().copied(), key)
    }))
}

/// For the plan's notes.
pub fn count_beyond(findings: &[Finding], reach: f64) -> String {
    let count = findings.iter().filter(|finding| finding.kind == BEYOND_REACH).count();
    format!("Sites whose route is longer than the optical reach of {reach} m: {count}.")
}
