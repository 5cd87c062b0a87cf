//! A file, once it is read.

use super::costs::{Costs, Count, Counted, StatedGraph};
use super::exchanges::ExchangesSection;
use super::protection::{Protection, ProtectionSection};
use super::routes::RoutesSection;
use super::{Exchanges, Fault, LazyModel, Numbering, ParseError, Routes, Sites};
use crate::graph::{Graph, Vertex};
use std::sync::{Arc, OnceLock};

/// What a file says. Edges keep the file's order.
#[derive(Debug)]
pub struct File {
    pub name: Option<String>,
    pub graph: Arc<Graph>,
    pub sites: Arc<Sites>,
    /// The model knows nothing of them.
    pub routes: Option<Routes>,
    /// Nor does it know of these.
    pub protected: Protection,
    /// Nor of these.
    pub exchanges: Option<Exchanges>,
    pub model: LazyModel,
    pub numbering: Numbering,
    pub costs: Costs,
    /// Signs that the problem may not be the one that was meant.
    pub doubts: Vec<String>,
    /// A sure sign of that. Earlier releases took such files, so it is for the caller to refuse a new one.
    pub cut: Option<ParseError>,
    /// Sorted by the file's vertex numbers, less one. Not every vertex need have any. Those of a file in pieces are read on request.
    pub coordinates: OnceLock<Vec<(Vertex, [f64; 2])>>,
    /// Whether it has any that release 0.2 refuses, even if they change nothing.
    pub has_new_lines: bool,
}

impl File {
    /// With only its problem.
    pub(super) fn of(
        mut stated: StatedGraph,
        routes: Option<RoutesSection>,
        protection: Option<ProtectionSection>,
        exchanges: Option<ExchangesSection>,
        count: Count,
    ) -> Result<Self, ParseError> {
        let (size, has_root) = ((stated.vertices as u64, stated.edges.len()), !stated.roots.is_empty());
        stated.has_routes = routes.is_some();
        let numbering = Numbering::of(&mut stated);
        let doubts = Vec::from_iter(routes.as_ref().and_then(|section| section.note(&stated, &numbering)));
        let routes = routes.map(|section| section.finish(size, has_root, &numbering)).transpose()?;
        let protected = match protection {
            Some(section) if routes.is_some() => {
                return Err(ParseError {
                    line: section.line,
                    fault: Fault::Together("protected sites and a longest route"),
                });
            }
            Some(section) => section.finish(&stated, size.0, &numbering)?,
            None => Protection::default(),
        };
        let (Counted { graph, sites, model }, costs) = count(&stated)?;
        let exchanges = exchanges.map(|section| {
            let clash = match routes {
                Some(_) if section.has_capacities() => "capacities and a longest route",
                None if !protected.sites.is_empty() => "protected sites and an Exchanges section",
                _ => return section.finish(&graph, &sites, &numbering),
            };
            Err(ParseError { line: section.line, fault: Fault::Together(clash) })
        });
        Ok(Self {
            exchanges: exchanges.transpose()?,
            name: None,
            graph,
            sites,
            routes,
            protected,
            model,
            numbering,
            costs,
            doubts,
            cut: None,
            coordinates: OnceLock::new(),
            has_new_lines: true,
        })
    }
}
