//! The plain solver at work on a node's relaxation, on threads of its own.

use crate::forest::Forest;
use crate::map::{Kind, Map, NONE, rejected};
use crate::tuning::PATIENCE;
use local::{Checkpoint, Options, Run};
use proof::exchanges::Relaxation as Text;
use proof::format::{ExchangeNode, ExchangeRecord, Record};
use search::{Archive, Cost, Failure, Instance as _, Receipt, Tape};
use std::sync::Arc;
use steiner::graph::Vertex;

pub struct Relaxation {
    pub node: ExchangeNode,
    pub threads: usize,
    text: Text,
    file: Arc<steiner::Instance>,
    run: Run,
    proof: Option<(Archive, Tape)>,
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
    pub fn start(
        map: &Map,
        node: ExchangeNode,
        hint: Option<&Forest>,
        (threads, seed): (usize, u64),
        checkpoint: Option<Checkpoint>,
    ) -> Result<Self, Failure> {
        let mut text = Text::new(&*map.checker()?, &node).map_err(rejected)?;
        let ends = |forest: &Forest| {
            steiner::format::start::write(forest.edges().map(|edge| map.ends(edge).map(|end| end + 1)))
        };
        let mut bytes = hint.filter(|_| text.layers.is_empty()).map(ends).unwrap_or_default();
        bytes.extend(std::mem::take(&mut text.text).into_bytes());
        let mut settings = map.file.settings();
        (settings.rounding, settings.accepted_tolls) = (None, 0);
        let file = steiner::Instance::parse(&bytes, settings).map(Arc::new);
        let file = file.map_err(|error| Failure(format!("the relaxation cannot be solved: {error}")))?;
        let proof = map.is_certifying().then(Archive::in_memory);
        let (options, archive) =
            (Options { threads, seed, time_limit: None }, proof.as_ref().map(|own| own.0.clone()));
        let checkpoint = checkpoint.filter(|_| proof.is_none());
        let run =
            Run::new(Arc::new(areas::Divisible::new(file.clone())), &options, None, archive, checkpoint)?;
        Ok(Self { node, threads, text, file, run, proof })
    }

    /// For a moment. Returns whether it has ended.
    pub fn wait(&self) -> Result<bool, Failure> {
        match self.run.wait() {
            true => self.run.finish(PATIENCE, || false).map(|()| true),
            false => Ok(false),
        }
    }

    /// A certificate's fragments do not travel with it, so such a solve begins again.
    pub fn checkpoint(&self) -> Option<Checkpoint> {
        self.proof.is_none().then(|| self.run.checkpoint())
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
        let Some((archive, tape)) = &self.proof else { return Ok(None) };
        let Some(mut proof) = self.run.preamble(is_wanted)? else { return Ok(None) };
        proof.extend(tape.since(archive.start()));
        framed(&Record::Exchanges(ExchangeRecord::Node(self.node.clone(), proof))).map(Some)
    }
}

pub fn framed(record: &Record) -> Result<Vec<u8>, Failure> {
    proof::frame::encode(record).map_err(|error| Failure(format!("cannot write the certificate: {error}")))
}
