use crate::maps::Map;
use gridwise_rules::Instance;
use local::{Options, Outcome};
use proof::format::Record;
use proof::frame;
use search::Archive;
use std::io::{Read, Seek, SeekFrom};
use std::ops::Range;
use std::sync::Arc;
use steiner::{Assurance, Ruled, Settings};

/// `GRIDWISE_TEST_SEEDS=0..1000` runs others.
pub fn seeds(usual: Range<u64>) -> Range<u64> {
    let Ok(text) = std::env::var("GRIDWISE_TEST_SEEDS") else { return usual };
    let (from, to) = text.split_once("..").unwrap();
    from.parse().unwrap()..to.parse().unwrap()
}

pub fn instance(text: &str, assurance: Assurance) -> Arc<Instance> {
    let file = steiner::Instance::parse(text.as_bytes(), Settings::default().with_assurance(assurance));
    Arc::new(Instance::new(file.unwrap().into()).unwrap())
}

/// Into districts of so many links.
pub fn divided(text: &str, assurance: Assurance, links: usize) -> Arc<Instance> {
    let file = steiner::Instance::parse(text.as_bytes(), Settings::default().with_assurance(assurance));
    Arc::new(Instance::with_districts(file.unwrap().into(), links).unwrap())
}

pub struct Solved {
    /// The edges and the cost.
    pub optimum: Option<(Vec<usize>, u64)>,
    pub nodes: u64,
    pub certificate: Vec<u8>,
}

impl Solved {
    pub fn records(&self) -> Vec<Record> {
        let mut input = &self.certificate[frame::MAGIC.len()..];
        std::iter::from_fn(|| Some(frame::decode(&frame::read(&mut input).unwrap()?).unwrap())).collect()
    }

    /// Otherwise the plain optimum has settled it.
    pub fn needed_route_cuts(&self) -> bool {
        self.records().iter().any(|record| matches!(record, Record::Routes(_)))
    }
}

pub fn certify(map: &Map, threads: usize) -> Solved {
    certify_instance(instance(&map.text(), Assurance::Certify), threads)
}

pub fn certify_instance(instance: Arc<Instance>, threads: usize) -> Solved {
    let mut fragments = tempfile::tempfile().unwrap();
    let archive = Archive::new(fragments.try_clone().unwrap(), u64::MAX);
    let options = Options { threads, ..Options::default() };
    let (outcome, preamble) = local::certify(instance.clone(), &options, &archive).unwrap();
    let mut certificate = preamble.unwrap();
    fragments.seek(SeekFrom::Start(archive.start())).unwrap();
    fragments.read_to_end(&mut certificate).unwrap();
    match outcome {
        Outcome::Optimal { best, nodes } => {
            let edges = instance.edges_of(&best.bytes).unwrap().into_iter().map(|edge| edge as usize);
            Solved { optimum: Some((edges.collect(), best.cost)), nodes, certificate }
        }
        Outcome::Infeasible => Solved { optimum: None, nodes: 0, certificate },
        Outcome::Stopped { .. } => panic!("it has no time limit"),
    }
}

/// As `gridwise check` does.
pub fn check(map: &Map, plan: &[usize], cost: u64, certificate: Option<&[u8]>) -> proof::Checked {
    let (costs, cost) =
        (Vec::from_iter(plan.iter().map(|&edge| map.edges[edge].1.to_string())), cost.to_string());
    let ends = plan.iter().map(|&edge| map.edges[edge].0.map(|end| end as u32 + 1));
    let edges = ends.zip(costs.iter().map(String::as_str)).collect();
    let answer = proof::Answer { edges, cost: &cost, lower_bound: None, says_optimal: false, rounded: None };
    match certificate {
        Some(mut certificate) => answer.check_optimal(map.text().as_bytes(), &mut certificate, 1).map(drop),
        None => answer.check(map.text().as_bytes()).map(drop),
    }
}
