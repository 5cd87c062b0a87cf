//! The sites that a planner looks at first: the dearest, the farthest, and those that light will not reach.

use super::bill;
use super::items::amount;
use crate::amounts::float;
use crate::read::gis::write::Row;
use crate::read::report::Finding;
use rayon::prelude::*;

const MOST_LISTED: usize = 10;
const BEYOND_REACH: &str = "beyond_optical_reach";

/// The worst first, in each kind. `reach` is in metres of route.
pub fn of(sites: &[Row], reach: Option<f64>) -> Vec<Finding> {
    let ranked = |measure: fn(&Row) -> Option<f64>| {
        let all =
            sites.par_iter().filter_map(|site| Some((measure(site).filter(|&value| value > 0.0)?, site)));
        let mut all = Vec::from_par_iter(all);
        all.par_sort_by(|one, other| other.0.total_cmp(&one.0));
        all
    };
    let dearest = ranked(|site| {
        let premises = Some(bill::premises(&site.fields)).filter(|&premises| premises > 0)?;
        Some(float(&amount(&site.fields, "cost_share")?) / premises as f64)
    });
    let farthest = ranked(|site| site.fields.text(&["route_metres"])?.parse().ok());
    let finding = |kind: &str, site: &Row, detail| Finding {
        kind: kind.into(),
        feature: format!("site {}", site.fields.text(&["site", "town"]).unwrap_or_default()),
        detail,
        at: site.polyline.first().copied(),
    };
    let dear = |&(cost, site): &(f64, _)| {
        finding("dearest_premise", site, format!("a premise here costs {cost:.2}"))
    };
    let far =
        |kind, &(metres, site): &(f64, _)| finding(kind, site, format!("its route is {metres:.0} m long"));
    let beyond = farthest.iter().take_while(|(metres, _)| reach.is_some_and(|reach| *metres > reach));
    (beyond.map(|site| far(BEYOND_REACH, site)))
        .chain(dearest.iter().take(MOST_LISTED).map(dear))
        .chain(farthest.iter().take(MOST_LISTED).map(|site| far("longest_run", site)))
        .collect()
}

/// For the plan's notes.
pub fn count_beyond(findings: &[Finding], reach: f64) -> String {
    let count = findings.iter().filter(|finding| finding.kind == BEYOND_REACH).count();
    format!("Sites whose route is longer than the optical reach of {reach} m: {count}.")
}
