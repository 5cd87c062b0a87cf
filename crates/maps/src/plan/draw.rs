//! Draws an answer's plan.

use super::atlas::{Atlas, Laid};
use super::bid::Bid;
use super::bill::{self, Bill};
use super::columns::{CABLE_COLUMNS, ROUTE_COLUMNS, SITE_COLUMNS, TOWN_COLUMNS, with_all};
use super::detail::Detail;
use super::items::amount;
use super::layers::Plan;
use super::outliers::{self, Outliers};
use super::rows::{Extras, Rows};
use super::{equipment, private, seal, tree};
use crate::error::quote;
use crate::hashing::HashSet;
use crate::price::row::{CROSSES, DROP, LINK};
use crate::read::gis::unused_duct::{self, UNUSED_DUCT};
use crate::read::gis::write::Layer;
use crate::read::gis::write::{Row, Table};
use crate::read::gis::{Fields, Shape};
use crate::read::report::{Finding, report_layer};
use crate::read::site::Site;
use crate::{ImportError, earth};
use api::Answer;
use rayon::prelude::*;

/// Of the site at a vertex. `forgone` are those that are not served, if there is a tree.
pub fn status(vertex: Option<u32>, forgone: Option<&HashSet<u32>>) -> &'static str {
    match (vertex, forgone) {
        (None, _) => bill::LEFT_OUT,
        (_, None) => bill::UNPLANNED,
        (Some(vertex), Some(forgone)) if forgone.contains(&vertex) => bill::DOES_NOT_PAY,
        _ => bill::SERVED,
    }
}

/// The import marked each drop that would cross. These are the ones that are laid.
fn laid_crossings(cables: &[Row]) -> Vec<Finding> {
    let finding = |Row { polyline, fields }: &Row| {
        let what = fields.text(&[CROSSES]).filter(|_| fields.text(&["status"]).as_deref() == Some("new"))?;
        // A road may have an attribute of that name too.
        [DROP, LINK].contains(&&*bill::class(fields)).then_some(())?;
        let (kind, feature) = ("laid_across".into(), "a drop of this plan".into());
        let at = earth::to_centimetres(earth::between([*polyline.first()?, *polyline.last()?], 0.5));
        Some(Finding { kind, feature, detail: format!("it crosses a {what}"), at: Some(at) })
    };
    cables.par_iter().filter_map(finding).collect()
}

pub fn layers(is_of_roads: bool, cables: Vec<Row>, sites: Vec<Row>) -> [Layer; 2] {
    let columns = if is_of_roads { [CABLE_COLUMNS, SITE_COLUMNS] } else { [ROUTE_COLUMNS, TOWN_COLUMNS] };
    [
        Layer { name: "cables", shape: Some(Shape::Line), columns: columns[0], rows: cables },
        Layer { name: "sites", shape: Some(Shape::Point), columns: columns[1], rows: sites },
    ]
}

impl Atlas {
    /// What its plans are to show.
    #[must_use]
    pub fn in_detail(mut self, detail: Detail) -> Self {
        self.detail = detail;
        self
    }

    /// Refuses equipment where it would mislead.
    pub fn check(&self, detail: &Detail) -> Result<(), ImportError> {
        let is_town = |site: &&Site| site.vertex.is_some() && site.premises() > equipment::MOST_PREMISES;
        let fault = match self.sites.iter().find(is_town) {
            _ if detail.equipment.is_none() => return Ok(()),
            _ if !self.is_of_roads() => "equipment needs a map that was imported with --roads".into(),
            _ if self.has_rings() => "equipment cannot yet be placed on rings".into(),
            Some(site) => format!(
                "equipment is for sites of up to {} premises, and {} has more",
                equipment::MOST_PREMISES,
                quote(&site.id)
            ),
            None => return Ok(()),
        };
        Err(ImportError(fault))
    }

    /// They are no cable. Returns the vertices of the exchanges that stay closed.
    pub(super) fn take_gates(&self, laid: &mut Vec<Laid>) -> Vec<u32> {
        let opened = laid.extract_if(.., |laid| self.gates.contains_key(&laid.ends[1]));
        let opened = HashSet::from_iter(opened.map(|laid| laid.ends[0]));
        self.gates.values().copied().filter(|own| !opened.contains(own)).collect()
    }

    /// The edges that are laid, and the vertices of the sites that are not served.
    pub(super) fn as_served(&self, found: Vec<Laid>, edges: &[api::Edge]) -> (Vec<Laid>, HashSet<u32>) {
        let mut laid = self.as_built(found);
        let unlaid = Vec::from_iter(laid.extract_if(.., |laid| self.forgone.contains(&laid.edge)));
        let unpaying = self.instance.forgone(edges).into_iter().map(|(site, _)| site);
        let closed = self.take_gates(&mut laid);
        let forgone = unlaid.iter().map(|laid| laid.ends[0]).chain(unpaying).chain(closed).collect();
        let stops = self.stops(&|vertex| status(vertex, Some(&forgone)));
        (self.with_its_spot(self.rerouted(laid, &stops, &forgone), &stops), forgone)
    }

    /// The edges of the file that an answer's plan is drawn from, counted from 0.
    pub fn laid_edges(&self, answer: &Answer) -> Vec<usize> {
        let edges = answer.edges.as_deref().unwrap_or_default();
        self.as_served(self.find(edges), edges).0.iter().map(|laid| laid.edge - 1).collect()
    }

    /// The plan names this instance only if the answer does. Without that it proves nothing.
    pub fn plan(&self, answer: &Answer) -> Plan {
        self.plan_with_head(answer, answer.instance == self.lineage.instance)
    }

    /// That of the [adopted](Self::adopt) answer.
    pub fn plan_of_its_job(&self, answer: &Answer) -> Plan {
        self.plan_with_head(answer, true)
    }

    fn plan_with_head(&self, answer: &Answer, names_the_instance: bool) -> Plan {
        let found = self.find(answer.edges.as_deref().unwrap_or_default());
        let tree =
            answer.edges.as_ref().map(|_| tree::write(found.par_iter().map(|laid| laid.edge).collect()));
        let edges = answer.edges.as_deref();
        let (laid, forgone) = self.as_served(found, edges.unwrap_or_default());
        self.draw(
            self.head(answer, names_the_instance, tree),
            laid,
            edges.map(|_| &forgone).ok_or(answer.status),
        )
    }

    pub(super) fn head(&self, answer: &Answer, names_the_instance: bool, tree: Option<String>) -> Fields {
        let mut head = Fields::default()
            .with("name", &answer.name)
            .with("status", answer.status)
            .with("cost", &answer.cost)
            .with("lower_bound", &answer.lower_bound)
            .with("rounded", &answer.rounded);
        if names_the_instance {
            let ancestors = Some(self.lineage.variant_of.join(" ")).filter(|hashes| !hashes.is_empty());
            head = head
                .with("instance", &self.lineage.instance)
                .with("variant_of", ancestors)
                .with("tree", tree);
            head.set("trend", Some(self.lineage.trend).filter(|&trend| trend != 0));
            head.set("new_rules", self.lineage.has_new_rules.then_some(true));
        }
        head
    }

    /// `forgone` are the vertices of the sites that are not served, or else why there is no tree.
    pub(super) fn draw(
        &self,
        mut head: Fields,
        laid: Vec<Laid>,
        forgone: Result<&HashSet<u32>, api::Status>,
    ) -> Plan {
        let status = |vertex| status(vertex, forgone.ok());
        let duct = self.unused_duct(&laid, &status);
        let Rows { cables, mut sites, extras, .. } = self.rows(laid, &status);
        if let Some(cells) = duct.as_deref().map(unused_duct::cells) {
            for site in sites.iter_mut().filter(|site| site.fields.flag("served") == Some(true)) {
                site.fields = with_all(std::mem::take(&mut site.fields), &cells);
            }
        }
        head.set(UNUSED_DUCT, duct);
        let layers = layers(self.is_of_roads(), cables, sites);
        self.sum_up(head, layers, extras, forgone.err())
    }

    /// `lack` is why there is no tree.
    pub(super) fn sum_up<T: Table>(
        &self,
        mut head: Fields,
        [cables, sites]: [T; 2],
        Extras { mut equipment, mut notes }: Extras,
        lack: Option<api::Status>,
    ) -> Plan<T> {
        let mut bill = Bill::of(&[], &[], lack.map(|status| status.to_string()));
        let (mut terms, mut outliers, mut crossings) =
            (seal::Digest::default(), Outliers::default(), Vec::new());
        let (reach, Detail { equipment: catalogue, outlook, .. }) =
            (self.detail.optical_reach(), &self.detail);
        let (mut bid, mut private_ways) = (Bid::new(catalogue.as_ref(), outlook), Vec::new());
        sites.each(&mut |rows| {
            terms.add_terms(rows, self.is_geographic);
            outliers.add(rows, reach);
            bill.add_rows_of_sites(rows);
            bid.add_sites(rows);
        });
        head.set("terms", terms.finish() + self.price.as_deref().unwrap_or_default());
        cables.each(&mut |rows| {
            crossings.extend(laid_crossings(rows));
            bill.add_rows_of_cables(rows);
            bid.add_cables(rows);
            private_ways.extend(private::among(rows));
        });
        // So that they come in one order, however the plan was parted.
        equipment.par_sort_by_cached_key(|row| row.fields.text(&["exchange"]));
        bid.add_equipment(&equipment);
        bill.bid = bid;
        let (private_ways, of_private_ways) = private::findings(&private_ways);
        notes.extend(of_private_ways);
        let ban = |polyline: &Vec<earth::Position>| {
            let at = polyline.first_chunk().map(|&leg| earth::to_centimetres(earth::between(leg, 0.5)));
            Finding { kind: "banned".into(), feature: "this route".into(), detail: "it is banned".into(), at }
        };
        let banned = Vec::from_iter(self.banned.iter().map(ban));
        let count = format!(
            "Drops of this plan that cross a river, a railway or a forbidden road: {}.",
            crossings.len()
        );
        let (outliers, report) =
            (outliers.findings(reach), crossings.iter().chain(&banned).chain(&private_ways));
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
