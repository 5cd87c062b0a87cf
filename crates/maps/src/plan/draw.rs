//! Draws an answer's plan.

use super::atlas::{Atlas, Laid};
use super::bill;
use super::columns::{CABLE_COLUMNS, ROUTE_COLUMNS, SITE_COLUMNS, TOWN_COLUMNS};
use super::detail::Detail;
use super::division::Edges;
use super::layers::Plan;
use super::passed::Passed;
use super::rows::Rows;
use super::{equipment, tree};
use crate::ImportError;
use crate::amounts::decimal;
use crate::error::quote;
use crate::hashing::HashSet;
use crate::read::gis::write::{Keyed, Layer, Row};
use crate::read::gis::{Fields, Shape};
use crate::read::site::Site;
use api::Answer;
use rayon::prelude::*;
use std::borrow::Cow;

/// Of the site at a vertex. `forgone` are those that are not served, if there is a tree.
pub fn status(vertex: Option<u32>, forgone: Option<&HashSet<u32>>) -> &'static str {
    match (vertex, forgone) {
        (None, _) => bill::LEFT_OUT,
        (_, None) => bill::UNPLANNED,
        (Some(vertex), Some(forgone)) if forgone.contains(&vertex) => bill::DOES_NOT_PAY,
        _ => bill::SERVED,
    }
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
            _ if self.has_rings() => equipment::NOT_ON_RINGS.into(),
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

    pub(super) fn listed<'a>(&self, answer: &'a Passed) -> Option<Cow<'a, [api::Edge]>> {
        let listed = |(from, to, cost)| Some((from, to, decimal(&cost)?));
        Some(match answer.edges()? {
            Edges::Listed(edges) => edges.into(),
            Edges::Numbered(edges) => {
                self.solved.stated_edges(edges).into_iter().filter_map(listed).collect()
            }
        })
    }

    /// The edges of the file that an answer's plan is drawn from, counted from 0.
    pub fn laid_edges(&self, answer: &Passed) -> Vec<usize> {
        let edges = &self.listed(answer).unwrap_or_default();
        self.as_served(self.find(edges), edges).0.iter().map(|laid| laid.edge - 1).collect()
    }

    /// The plan names this instance only if the answer does. Without that it proves nothing.
    pub fn plan(&self, answer: &Passed) -> Plan {
        self.plan_with_head(answer, answer.instance == self.lineage.instance)
    }

    /// It names this instance, whatever the answer does.
    pub fn plan_of_its_job(&self, answer: &Passed) -> Plan {
        self.plan_with_head(answer, true)
    }

    fn plan_with_head(&self, answer: &Passed, names_the_instance: bool) -> Plan {
        let edges = self.listed(answer);
        let edges = edges.as_deref();
        let found = self.find(edges.unwrap_or_default());
        let tree = edges.map(|_| tree::write(found.par_iter().map(|laid| laid.edge).collect()));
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
        head: Fields,
        laid: Vec<Laid>,
        forgone: Result<&HashSet<u32>, api::Status>,
    ) -> Plan {
        let status = |vertex| status(vertex, forgone.ok());
        let Rows { cables, sites, extras, .. } = self.rows(laid, &status);
        let layers = layers(self.is_of_roads(), cables, sites);
        let keys = Vec::from_iter(0..layers[0].rows.len().max(layers[1].rows.len()) as u32);
        let sums =
            self.sums(layers.each_ref().map(|Layer { rows, .. }| Keyed { keys: &keys[..rows.len()], rows }));
        self.sum_up(head, layers, (sums, extras), forgone.err())
    }
}
