//! Checks a whole certificate. One thread follows the reductions, and the others take lemmas and fragments.
//! Memory holds the graph, the refuted frontier and a record or two for each thread.

use crate::format::{
    Claim, Division, Ends, ExchangeRecord, Literal, Move, PieceId, Record, RingRecord, RouteRecord, Step,
};
use crate::network::Network;
use crate::reduce::{Piece, Sequel};
use crate::rejection::{ensure, rejection};
use crate::search::{Coverage, Problem};
use crate::trenches::Trenches;
use crate::{
    Areas, Checked, Cost, Instance, Outline, Rejection, allowance, exchanges, frame, rings, routes,
    start_search,
};
use std::collections::BTreeMap;
use std::io::Read;
use std::sync::mpsc::sync_channel;
use std::sync::{Arc, Mutex, OnceLock, PoisonError};
use std::thread::Builder;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Proved {
    Optimum(Cost),
    Infeasible,
}

type Job<'a> = Box<dyn FnOnce() -> Checked + Send + 'a>;

/// A piece that is searched.
struct SearchedPiece {
    problem: Arc<Problem>,
    target: Cost,
    refuted: Mutex<Coverage>,
}

pub fn check(instance: &Instance, certificate: &mut dyn Read, threads: usize) -> Checked<Proved> {
    Certificate::open(certificate)?.check(instance, threads)
}

/// One that has been read as far as its claim.
pub struct Certificate<'a> {
    claim: Claim,
    records: Records<'a>,
}

impl<'a> Certificate<'a> {
    pub fn open(input: &'a mut dyn Read) -> Checked<Self> {
        frame::read_magic(input)?;
        let mut records = Records { input, count: 0, unspent: 0 };
        let Some(Record::Claim(claim)) = records.next_decoded()? else {
            return Err(rejection!("the certificate does not start with a claim"));
        };
        Ok(Self { claim, records })
    }

    /// The one that it calls optimal.
    pub fn tree(&self) -> Option<&[Ends]> {
        self.claim.tree.as_deref()
    }

    /// The file's graph that it is about.
    pub fn choose(&self, file: Instance) -> Instance {
        if self.claim.file_hash == file.hash_without_penalties() { file.without_penalties() } else { file }
    }

    /// With a longest route, a claim with a tree shows the optimum without that rule, and so only a bound.
    pub fn check(self, instance: &Instance, threads: usize) -> Checked<Proved> {
        let Self { claim, mut records } = self;
        ensure!(claim.file_hash == instance.hash, "the certificate is for another file");
        let Some(tree) = &claim.tree else {
            if let Some(network) = instance.routes().filter(|network| network.is_feasible()) {
                return Ok(Proved::Optimum(
                    optimum_with_routes(network, &mut records, threads)? + instance.offset(),
                ));
            }
            if let Some(map) = instance.rings().filter(|map| map.is_feasible()) {
                let optimum = optimum_with_rings(map, &mut records, threads)?;
                return Ok(Proved::Optimum(optimum + instance.offset()));
            }
            if instance.terms().is_some() && instance.is_feasible() {
                return proved_with_terms(instance, &mut records, threads);
            }
            ensure!(!instance.is_feasible(), "the claim: the terminals can be joined");
            return Ok(Proved::Infeasible);
        };
        let cost = instance.cost_of(tree).map_err(|why| why.at("the claim"))?;
        let bound = match records.next_decoded()? {
            Some(Record::Division(division)) => bound_by_areas(instance, &division, &mut records, threads)?,
            first => bound_by_pieces(instance, &claim, first, &mut records, threads)?,
        };
        ensure!(bound >= cost, "the tree costs {cost} units, but the proof shows only {bound}");
        Ok(Proved::Optimum(cost))
    }
}

fn optimum_with_routes(network: &Arc<Network>, records: &mut Records, threads: usize) -> Checked<Cost> {
    let Some(Record::Routes(RouteRecord::Plan(edges))) = records.next_decoded()? else {
        return Err(rejection!("the claim: the terminals can be joined"));
    };
    let cost = network.cost_of(&edges).map_err(|why| why.at("the claim"))?;
    let network = network.clone();
    refute_all(records, threads, cost, move |record, _| {
        let Record::Routes(RouteRecord::Nodes { cuts, nodes }) = record else {
            return Err(rejection!("it is out of order"));
        };
        let cuts = cuts.into_iter().map(|cut| routes::pass(&network, cut)).collect::<Checked<Vec<_>>>()?;
        let cuts = Vec::from_iter(&cuts);
        nodes
            .into_iter()
            .map(|node| routes::bound(&network, &node, &cuts).map(|bound| (node.code, bound)))
            .collect()
    })
}

fn bound_by_pieces(
    instance: &Instance,
    claim: &Claim,
    first: Option<Record>,
    records: &mut Records,
    threads: usize,
) -> Checked<Cost> {
    let (outline, parts) = with_workers(threads, |submit| follow(instance, claim, first, records, submit))?;
    for (id, part) in parts.iter() {
        let gap = part.refuted.lock().unwrap_or_else(PoisonError::into_inner).gap();
        if let Some(code) = gap.filter(|_| part.target > 0) {
            return Err(rejection!("piece {id}: no fragment refutes the node [{}]", describe(&code)));
        }
    }
    Ok(outline.lower_bound(&claim.targets))
}

/// Each thread holds one area at a time. An area has one root, so it cannot be divided again.
fn bound_by_areas(
    instance: &Instance,
    division: &Division,
    records: &mut Records,
    threads: usize,
) -> Checked<Cost> {
    let areas = Areas::new(instance, division).map_err(|why| why.at("the division"))?;
    let optima = Arc::new(Mutex::new(Vec::new()));
    with_workers(threads, |submit| {
        (0..areas.count()).try_for_each(|area| {
            let packed = records.next_packed()?.ok_or_else(|| rejection!("area {area} has no proof"))?;
            let (file, optima) = (areas.file(area), optima.clone());
            submit(Box::new(move || {
                let optimum =
                    optimum_of_area(&file, &packed).map_err(|why| why.at(format_args!("area {area}")))?;
                optima.lock().unwrap_or_else(PoisonError::into_inner).push(optimum);
                Ok(())
            }))
        })
    })?;
    ensure!(records.next_packed()?.is_none(), "{}: there are no more areas", records.place());
    Ok(areas.add_up(optima.lock().unwrap_or_else(PoisonError::into_inner).iter().copied()))
}

fn optimum_of_area(file: &str, packed: &[u8]) -> Checked<Cost> {
    let Record::Area(proof) = frame::decode(packed)? else { return Err(rejection!("it is out of order")) };
    optimum_of_text(file, &proof)?.ok_or_else(|| rejection!("it has no plan"))
}

/// Of the plans of a file that the checker has written, if it has any.
fn optimum_of_text(file: &str, mut proof: &[u8]) -> Checked<Option<Cost>> {
    let certificate = Certificate::open(&mut proof)?;
    let own = certificate.choose(Instance::parse(file.as_bytes())?);
    Ok(match certificate.check(&own, 1)? {
        Proved::Optimum(cost) => Some(cost.saturating_sub(own.offset())),
        Proved::Infeasible => None,
    })
}

/// With no plan, its nodes must show that there is none.
fn proved_with_terms(instance: &Instance, records: &mut Records, threads: usize) -> Checked<Proved> {
    let (target, proved) = match records.next_decoded()? {
        Some(Record::Exchanges(ExchangeRecord::Plan(edges))) => {
            let cost = exchanges::cost_of(instance, &edges).map_err(|why| why.at("the claim"))?;
            (cost, Proved::Optimum(cost + instance.offset()))
        }
        Some(Record::Exchanges(ExchangeRecord::NoPlan)) => {
            (exchanges::ceiling(instance)?, Proved::Infeasible)
        }
        _ => return Err(rejection!("the claim: the terminals can be joined")),
    };
    refute_all(records, threads, target, |record, bytes| {
        let (node, proof, cap) = match record {
            Record::Exchanges(ExchangeRecord::Node(node, proof)) => (node, proof, None),
            Record::Exchanges(ExchangeRecord::CappedNode(node, proof, cap)) => (node, proof, Some(cap)),
            _ => return Err(rejection!("it is out of order")),
        };
        ensure!(
            exchanges::least_bytes(instance, &node)? <= bytes,
            "it holds more layers than {bytes} bytes may"
        );
        let relaxation = exchanges::Relaxation::new(instance, &node, cap)?;
        Ok(vec![(node.code, relaxation.add_up(optimum_of_text(&relaxation.text, &proof)?))])
    })?;
    Ok(proved)
}

fn optimum_with_rings(map: &Trenches, records: &mut Records, threads: usize) -> Checked<Cost> {
    let Some(Record::Rings(RingRecord::Plan(edges))) = records.next_decoded()? else {
        return Err(rejection!("the claim: the terminals can be joined"));
    };
    let (cost, model) = (map.cost_of(&edges).map_err(|why| why.at("the claim"))?, rings::Model::new(map));
    refute_all(records, threads, cost, move |record, _| {
        let Record::Rings(RingRecord::Node { code, shift, prices }) = record else {
            return Err(rejection!("it is out of order"));
        };
        let passed = prices.into_iter().map(|(row, price)| Ok((rings::pass(&model, &row)?, price)));
        let bound = rings::bound_by(&model, &code, shift, passed)?;
        Ok(vec![(code, bound)])
    })
}

/// A node's code, and its bound.
type Bounded = (Vec<(u32, bool)>, Cost);

/// Returns `target` if the other records, each with its nodes' codes and bounds, show that nothing costs less.
fn refute_all(
    records: &mut Records,
    threads: usize,
    target: Cost,
    bounds: impl Fn(Record, u64) -> Checked<Vec<Bounded>> + Send + Sync,
) -> Checked<Cost> {
    let refuted = Arc::new(Mutex::new(Coverage::default()));
    let shared = refuted.clone();
    let check = Arc::new(move |packed: Vec<u8>, so_far: u64| {
        let record = frame::decode(&packed)?;
        allowance::spend(packed.len() as u64, &record)?;
        for (code, bound) in bounds(record, so_far)? {
            let code = Vec::from_iter(code.into_iter().map(|(vertex, inside)| Literal { vertex, inside }));
            ensure!(bound >= target, "node [{}]: its prices show only {bound}", describe(&code));
            shared.lock().unwrap_or_else(PoisonError::into_inner).insert(code);
        }
        Ok(())
    });
    with_workers(threads, |submit| {
        // Memory is given back after each node, so the bytes of those before it pay for it too.
        let mut so_far = 0;
        while let Some(packed) = records.next_packed()? {
            so_far += packed.len() as u64;
            let (check, place) = (check.clone(), records.place());
            submit(Box::new(move || check(packed, so_far).map_err(|why: Rejection| why.at(place))))?;
        }
        Ok(())
    })?;
    let gap = refuted.lock().unwrap_or_else(PoisonError::into_inner).gap().filter(|_| target > 0);
    gap.map_or(Ok(target), |code| Err(rejection!("no fragment refutes the node [{}]", describe(&code))))
}

struct Records<'a> {
    input: &'a mut dyn Read,
    count: u64,
    /// Bytes of the decoded records that their own passes did not need.
    unspent: u64,
}

impl Records<'_> {
    fn next_packed(&mut self) -> Checked<Option<Vec<u8>>> {
        self.count += 1;
        frame::read(self.input).map_err(|why| why.at(self.place()))
    }

    fn next_decoded(&mut self) -> Checked<Option<Record>> {
        let Some(packed) = self.next_packed()? else { return Ok(None) };
        let record = frame::decode(&packed).map_err(|why| why.at(self.place()))?;
        let bytes = self.unspent + packed.len() as u64;
        self.unspent = allowance::spend(bytes, &record).map_err(|why| why.at(self.place()))?;
        Ok(Some(record))
    }

    fn place(&self) -> String {
        format!("record {}", self.count)
    }
}

type Parts = Arc<BTreeMap<PieceId, SearchedPiece>>;

fn follow(
    instance: &Instance,
    claim: &Claim,
    mut next: Option<Record>,
    records: &mut Records,
    submit: &dyn Fn(Job<'static>) -> Checked,
) -> Checked<(Outline, Parts)> {
    let mut pieces = BTreeMap::from([(0, Piece::whole(instance))]);
    let first_other = loop {
        match next {
            Some(Record::Reductions { piece, steps }) => {
                for (index, step) in steps.into_iter().enumerate() {
                    let place = || format!("{}, piece {piece}, step {index}", records.place());
                    reduce(&mut pieces, piece, step, &place, submit)?;
                }
                next = records.next_decoded()?;
            }
            other => break other,
        }
    };
    let mut parts = BTreeMap::new();
    for &(id, target) in &claim.targets {
        let piece = pieces.get(&id).ok_or_else(|| rejection!("the claim: there is no piece {id}"))?;
        let part = SearchedPiece { problem: Arc::new(piece.problem()), target, refuted: Mutex::default() };
        ensure!(parts.insert(id, part).is_none(), "the claim: piece {id} has two targets");
    }
    let parts = Arc::new(parts);
    if let Some(record) = first_other {
        let (parts, place) = (parts.clone(), records.place());
        submit(Box::new(move || check_fragment(&parts, record).map_err(|why| why.at(place))))?;
    }
    while let Some(packed) = records.next_packed()? {
        let (parts, place) = (parts.clone(), records.place());
        let check = move || {
            let record = frame::decode(&packed)?;
            allowance::spend(packed.len() as u64, &record)?;
            check_fragment(&parts, record)
        };
        submit(Box::new(move || check().map_err(|why| why.at(place))))?;
    }
    Ok((Outline(pieces.iter().map(|(&id, piece)| (id, piece.summary())).collect()), parts))
}

fn reduce(
    pieces: &mut BTreeMap<PieceId, Piece>,
    id: PieceId,
    step: Step,
    place: &dyn Fn() -> String,
    submit: &dyn Fn(Job<'static>) -> Checked,
) -> Checked {
    let piece = pieces.get_mut(&id).ok_or_else(|| rejection!("{}: there is no such piece", place()))?;
    match piece.apply(step).map_err(|why| why.at(place()))? {
        Sequel::Nothing => {}
        Sequel::Detached(new) => {
            ensure!(pieces.insert(new.id(), *new).is_none(), "{}: the number is taken", place())
        }
        Sequel::Lemma(lemma) => {
            let place = place();
            submit(Box::new(move || lemma.check().map_err(|why| why.at(place))))?;
        }
    }
    Ok(())
}

fn check_fragment(parts: &Parts, record: Record) -> Checked {
    let Record::Fragment { piece, moves } = record else { return Err(rejection!("it is out of order")) };
    let part = parts.get(&piece).ok_or_else(|| rejection!("piece {piece} has no target"))?;
    let codes = refuted_by(part, &moves).map_err(|why| why.at(format_args!("piece {piece}")))?;
    let mut refuted = part.refuted.lock().unwrap_or_else(PoisonError::into_inner);
    codes.into_iter().for_each(|code| refuted.insert(code));
    Ok(())
}

/// A fragment may leave a node that is only partly refuted, so what it has shown is noted before each return.
fn refuted_by(part: &SearchedPiece, moves: &[Move]) -> Checked<Vec<Vec<Literal>>> {
    let mut search = start_search(part.problem.clone(), part.target);
    let mut codes = Vec::new();
    for (index, next) in moves.iter().enumerate() {
        if *next == Move::Retract && !search.is_refuted() {
            codes.extend(search.refuted_children());
        }
        search.make(next).map_err(|why| why.at(format_args!("move {index}")))?;
    }
    codes.extend(search.refuted_codes());
    Ok(codes)
}

/// Runs `body`, and all the jobs that it submits. The first rejection stops everything.
fn with_workers<'a, T>(
    threads: usize,
    body: impl FnOnce(&dyn Fn(Job<'a>) -> Checked) -> Checked<T>,
) -> Checked<T> {
    if threads <= 1 {
        return body(&|job| job());
    }
    let failure: OnceLock<Rejection> = OnceLock::new();
    let verdict = || failure.get().cloned().map_or(Ok(()), Err);
    let (sender, receiver) = sync_channel::<Job<'a>>(1);
    let receiver = Mutex::new(receiver);
    let next_job = || receiver.lock().unwrap_or_else(PoisonError::into_inner).recv().ok();
    let outcome = std::thread::scope(|scope| {
        let work = || {
            for why in std::iter::from_fn(next_job).filter_map(|job| job().err()) {
                failure.get_or_init(|| why);
            }
        };
        // Those that the machine refuses are done without.
        if (0..threads).map_while(|_| Builder::new().spawn_scoped(scope, work).ok()).count() == 0 {
            return body(&|job| job());
        }
        body(&move |job| sender.send(job).map_err(|_| rejection!("the workers are gone")).and(verdict()))
    });
    verdict().and(outcome)
}

fn describe(code: &[Literal]) -> String {
    let sign = |literal: &Literal| format!("{}{}", if literal.inside { '+' } else { '-' }, literal.vertex);
    code.iter().map(sign).collect::<Vec<_>>().join(" ")
}
