//! The plain solver at work on a node's relaxation, on threads of its own.

use crate::forest::Forest;
use crate::map::{Kind, Map, NONE, rejected};
use crate::tuning::PATIENCE;
use local::{Nested, Options, SavedNested};
use proof::exchanges::Relaxation as Text;
use proof::format::{ExchangeNode, ExchangeRecord, Record};
use search::{Cost, Failure, Instance as _, Receipt};
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use std::time::Duration;
use steiner::graph::Vertex;

pub struct Relaxation {
    pub node: ExchangeNode,
    cap: Option<Cost>,
    /// Of its record in a certificate.
    least_bytes: u64,
    threads: usize,
    text: Text,
    file: Arc<steiner::Instance>,
    run: Nested,
}

#[derive(Serialize, Deserialize)]
pub struct Saved {
    pub run: SavedNested,
    pub cap: Option<Cost>,
}

/// One of its trees, in the map's own terms.
pub struct Relaxed {
    pub forest: Forest,
    /// A vertex that two layers have, and the root of one of them.
    pub shared: Option<(Vertex, Vertex)>,
    /// What the bound would be if that tree were the optimum.
    pub value: Cost,
}

impl Relaxation {
    /// If its trees are too dear to count, it does without the edges that cost the `cutoff` or more.
    pub fn start(
        map: &Map,
        node: ExchangeNode,
        (hint, cutoff): (Option<&Forest>, Cost),
        (threads, seed): (usize, u64),
        saved: Option<Saved>,
    ) -> Result<Self, Failure> {
        let read = |cap: Option<Cost>| {
            let mut text = Text::new(&*map.checker()?, &node, cap).map_err(rejected)?;
            let ends = |forest: &Forest| {
                steiner::format::start::write(forest.edges().map(|edge| map.ends(edge).map(|end| end + 1)))
            };
            let mut bytes = hint.filter(|_| text.layers.is_empty()).map(ends).unwrap_or_default();
            bytes.extend(std::mem::take(&mut text.text).into_bytes());
            let mut settings = map.file.settings();
            (settings.rounding, settings.accepted_tolls) = (None, 0);
            let file = steiner::Instance::parse(&bytes, settings)
                .map_err(|error| Failure(format!("the relaxation cannot be solved: {}", error.fault)))?;
            Ok::<_, Failure>((text, Arc::new(file), cap))
        };
        let ((text, file, cap), saved) = match saved {
            Some(Saved { run, cap }) => (read(cap)?, Some(run)),
            None => (read(None).or_else(|_| read(Some(cutoff)))?, None),
        };
        let (instance, options) =
            (Arc::new(areas::Divisible::new(file.clone())), Options { threads, seed, time_limit: None });
        let run = Nested::new(instance, &options, map.is_certifying(), saved)?;
        let least_bytes = proof::exchanges::least_bytes(&*map.checker()?, &node).map_err(rejected)?;
        Ok(Self { node, cap, least_bytes, threads, text, file, run })
    }

    /// With none it pauses.
    pub fn grant(&mut self, threads: usize) {
        if std::mem::replace(&mut self.threads, threads) != threads {
            self.run.grant(threads);
        }
    }

    pub fn await_pause(&self, is_enough: &dyn Fn() -> bool) {
        self.run.await_pause(is_enough);
    }

    /// Returns whether it has ended.
    pub fn wait(&self, moment: Duration) -> Result<bool, Failure> {
        match self.run.wait_for(moment) {
            true => self.run.finish(PATIENCE, || false).map(|()| true),
            false => Ok(false),
        }
    }

    pub fn save(&self) -> Saved {
        Saved { run: self.run.save(), cap: self.cap }
    }

    pub fn receipt(&self) -> Result<Receipt, Failure> {
        let reading = self.file.checkers_reading().transpose()?;
        Ok(reading.map_or(Receipt::BLANK, |own| self.text.receipt(&own, self.run.view().lower_bound)))
    }

    /// The cost of its best tree, and the share of that which is still open.
    pub fn progress(&self) -> Option<(Cost, f64)> {
        let view = self.run.view();
        let cost = view.best?.cost;
        Some((
            cost,
            cost.saturating_sub(view.lower_bound.max(self.file.offset())) as f64
                / (cost - self.file.offset()).max(1) as f64,
        ))
    }

    pub fn best(&self, map: &Map) -> Option<Relaxed> {
        let best = self.run.view().best?;
        let (count, mut shared) = (map.points.len() as u32, None);
        let (mut edges, mut layers) = (Vec::new(), vec![NONE; map.points.len()]);
        for (from, to, _) in self.file.edges_of(&best.bytes)? {
            let copies = [from, to].map(|number| ((number - 1) % count, (number - 1) / count));
            // An edge within one vertex is that of a stand-in.
            if copies[0].0 == copies[1].0 {
                continue;
            }
            edges.push(map.edge_between(copies.map(|own| own.0))?);
            for (vertex, layer) in copies.into_iter().filter(|own| map.point(own.0).kind != Kind::Group) {
                let other = std::mem::replace(&mut layers[vertex as usize], layer);
                if other != NONE && other != layer {
                    shared = shared.or(Some((vertex, self.text.layers[layer.max(other) as usize - 1])));
                }
            }
        }
        edges.extend(self.text.opened.iter().filter_map(|&ends| map.edge_between(ends)));
        let value = self.text.add_up(Some(best.cost - self.file.offset()));
        Some(Relaxed { forest: Forest::of_edges(map, edges), shared, value })
    }

    /// The node as it stands in a certificate, if one is wanted and it has ended.
    pub fn record(&self, is_wanted: &dyn Fn() -> bool) -> Result<Option<Vec<u8>>, Failure> {
        let Some(proof) = self.run.certificate(is_wanted)? else { return Ok(None) };
        let record = match self.cap {
            Some(cap) => ExchangeRecord::CappedNode(self.node.clone(), proof, cap),
            None => ExchangeRecord::Node(self.node.clone(), proof),
        };
        proof::frame::encode_at_least(&Record::Exchanges(record), self.least_bytes)
            .map(Some)
            .map_err(unwritten)
    }
}

pub fn framed(record: &Record) -> Result<Vec<u8>, Failure> {
    proof::frame::encode(record).map_err(unwritten)
}

fn unwritten(error: std::io::Error) -> Failure {
    Failure(format!("cannot write the certificate: {error}"))
}
