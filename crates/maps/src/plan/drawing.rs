//! A plan as its file has it.

use super::bill::{self, Bill};
use super::columns::fee;
use super::cover::Cover;
use super::figures::Figures;
use super::items::amount;
use super::seal;
use crate::error::quote;
use crate::parallel::drop_aside;
use crate::price::row::SHAPEFILE_LETTERS;
use crate::read::gis::write::Row;
use crate::read::gis::{self, Dataset, Feature, Fields, Purpose, Reader, is_dropped, is_of_plan};
use crate::{Budget, ImportError};
use rayon::prelude::*;
use steiner::format::Amount;

pub struct Drawing {
    /// It names an instance only if the rest is what was drawn from that.
    pub(super) head: Fields,
    pub(super) cables: Vec<Row>,
    pub(super) sites: Vec<Row>,
}

impl Drawing {
    /// Half a plan would mislead, so a feature that cannot be read fails it.
    pub fn read(dataset: &Dataset, budget: &Budget) -> Result<Self, ImportError> {
        let mut head = Fields::default();
        let (cables, sites) = rayon::in_place_scope(|scope| {
            scope.spawn(|_| head = gis::facts(dataset.file.bytes, &seal::facts()));
            layers(dataset, budget)
        })?;
        match head.text(&[seal::SEAL]) {
            Some(stated) if seal::fits(&stated, &head, [&cables, &sites]) => {}
            // It was edited, so it costs what its features add up to.
            Some(_) => head = Fields::default().with("name", head.get("name")),
            None => head.remove("instance"),
        }
        Ok(Self { head, cables, sites })
    }

    pub fn figures(&self) -> Figures {
        self.figures_by(&self.bill())
    }

    pub(super) fn figures_by(&self, bill: &Bill) -> Figures {
        let figures = Figures::new(&self.head, bill);
        match (self.lacks_cables(), self.is_one_layer()) {
            (true, _) if self.head.text(&["cost"]).is_none() => figures.of_sites_alone(),
            (true, _) | (_, true) => figures.of_one_layer(),
            _ => figures,
        }
    }

    /// A layer's own file has the whole plan's head and a seal, under the layer's name.
    fn is_one_layer(&self) -> bool {
        let name = self.head.get(seal::SEAL).and(self.head.text(&["name"]));
        matches!(name.as_deref(), Some("cables" | "report")) && self.sites.is_empty()
    }

    /// Whether its sites tell of cables that the file does not have. A plan may also need none.
    pub(super) fn lacks_cables(&self) -> bool {
        let has_cable = |Row { fields, .. }: &Row| {
            let metres = fields.text(&["route_metres", &"route_metres"[..SHAPEFILE_LETTERS]]);
            metres.is_some_and(|own| own.parse().is_ok_and(|metres: f64| metres > 0.0))
                || amount(fields, "cost_share") > Some(fee(fields).unwrap_or_default())
        };
        self.cables.is_empty() && self.sites.iter().any(has_cable)
    }

    pub(super) fn bill(&self) -> Bill {
        let lack = self.head.text(&["status"]).filter(|_| self.head.text(&["cost"]).is_none());
        Bill::of(&self.cables, &self.sites, lack)
    }

    /// Of its drops, or of the rest. A drop may run beside a road without being that road.
    pub(super) fn cover(&self, of_drops: bool) -> Cover {
        let cables = Vec::from_par_iter(self.cables.par_iter().filter(|cable| is_drop(cable) == of_drops));
        Cover::new(cables.into_iter().map(|cable| &cable.polyline[..]))
    }

    pub(super) fn served(&self) -> Vec<&Row> {
        self.sites.par_iter().filter(|site| is_served(site)).collect()
    }
}

/// With a place.
pub(super) fn is_served(Row { polyline, fields }: &Row) -> bool {
    let status = fields.text(&["status"]).filter(|_| is_of_plan(fields));
    fields.flag("serve") != Some(false)
        && status.map_or(fields.flag("connected") != Some(false), |status| status == bill::SERVED)
        && !polyline.is_empty()
}

pub(super) fn is_drop(cable: &Row) -> bool {
    bill::class(&cable.fields) == "drop"
}

/// Its cables and its sites.
fn layers(dataset: &Dataset, budget: &Budget) -> Result<(Vec<Row>, Vec<Row>), ImportError> {
    let read = |purpose, budget: &Budget| Reader::plain(budget).read(dataset, purpose);
    let shared = gis::is_one_layer(dataset).then(|| read(Purpose::Cables, budget)).transpose()?;
    let layer = |purpose, amount, budget: &Budget| {
        let own = match purpose {
            _ if shared.is_some() => Vec::new(),
            // A GIS may have saved the sites in any form, or left them out.
            Purpose::Sites if !gis::must_hold_sites(dataset) => {
                let mut sites = read(purpose, budget).unwrap_or_default();
                sites.retain(|site| is_of_plan(&site.attributes.fields()));
                sites
            }
            _ => read(purpose, budget)?,
        };
        let rows = rows(shared.as_ref().unwrap_or(&own), dataset.file.name, purpose, amount, budget);
        drop_aside(own);
        rows
    };
    let both =
        budget.join(|own| layer(Purpose::Cables, "cost", own), |own| layer(Purpose::Sites, "revenue", own));
    drop_aside(shared);
    both
}

/// `amount` is the one attribute that counts for these. A site's `cost`, or a cable's `revenue`, is the user's own.
fn rows(
    features: &[Feature],
    file: &str,
    purpose: Purpose,
    amount: &str,
    budget: &Budget,
) -> Result<Vec<Row>, ImportError> {
    let of_feature = |feature: &Feature, budget: &Budget| {
        let fault = |fault| ImportError::in_file(file, format!("feature {}: {fault}", feature.number));
        let Some(geometry) =
            feature.geometry.clone().map_err(fault)?.filter(|geometry| purpose.takes(geometry.shape))
        else {
            return Ok(Vec::new());
        };
        let (mut fields, mut rows) = (feature.attributes.fields(), Vec::with_capacity(geometry.parts.len()));
        if is_dropped(&fields) || gis::is_equipment(&fields) {
            return Ok(rows);
        }
        if let Some(text) = fields.text(&[amount]).filter(|text| Amount::parse(text).is_none()) {
            return Err(fault(format!("expected an amount of zero or more, found {}", quote(&text))));
        }
        for polyline in geometry.parts {
            budget.spend(fields.bytes(150))?;
            rows.push(Row { polyline, fields: fields.clone() });
            // The first part bears it all.
            fields.remove(amount);
        }
        Ok(rows)
    };
    let mut rows = Vec::new();
    budget.map_spending(features, of_feature).try_for_each(|own| own.map(|own| rows.extend(own)))?;
    Ok(rows)
}
