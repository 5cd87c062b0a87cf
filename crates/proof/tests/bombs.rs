//! Small certificates that ask for much memory or time. Each is refused or stays cheap, and honest ones never suffer.

use gridwise_proof::Graph;
use gridwise_proof::format::{
    Argument, Case, Cases, Claim, Dual, ExchangeNode, ExchangeRecord, Ground, Inequality, Literal, Method,
    Move, Record, Region, RingRecord, RingRow, Run, Step, Table, Walk,
};
use gridwise_proof::{Checked, Instance, Proved, check, frame};
use peak_alloc::PeakAlloc;
use std::sync::{Arc, Mutex};

#[global_allocator]
static HEAP: PeakAlloc = PeakAlloc;

/// The heap is measured for one test at a time.
static ALONE: Mutex<()> = Mutex::new(());

const VERTICES: u32 = 20_000;

/// Checks the records behind a true claim about a long path, and returns the most megabytes that it took.
/// They prove nothing, so at best the verdict is that something is missing.
fn refusal(records: impl FnOnce() -> Vec<u8>) -> (String, usize) {
    refusal_with(&[], records)
}

/// The same, with further edges.
fn refusal_with(more: &[(u32, u32, u64)], records: impl FnOnce() -> Vec<u8>) -> (String, usize) {
    let _alone = ALONE.lock();
    let edges =
        Vec::from_iter((1..VERTICES).map(|vertex| (vertex - 1, vertex, 1)).chain(more.iter().copied()));
    let (terminals, last) = (vec![0, VERTICES - 1], edges.iter().map(|edge| edge.1).max().unwrap());
    let case = oracle::Case { vertices: last as usize + 1, edges, terminals, decimals: 0 };
    let instance = Instance::parse(case.stp().as_bytes()).unwrap();
    let tree = Some((1..VERTICES).map(|vertex| [vertex - 1, vertex]).collect());
    let claim = Claim { file_hash: instance.hash(), tree, targets: vec![(0, VERTICES.into())] };
    let certificate =
        [&frame::MAGIC[..], &frame::encode(&Record::Claim(claim)).unwrap(), &records()].concat();
    HEAP.reset_peak_usage();
    let before = HEAP.current_usage();
    let verdict: Checked<Proved> = check(&instance, &mut &certificate[..], 1);
    (verdict.unwrap_err().0, (HEAP.peak_usage() - before) >> 20)
}

#[track_caller]
fn assert_refused(reason: &str, megabytes: usize, records: impl FnOnce() -> Vec<u8>) {
    let (why, taken) = refusal(records);
    assert!(why.contains(reason) && taken <= megabytes, "{taken} MB: {why:.200}");
}

fn framed(packed: &[u8]) -> Vec<u8> {
    [&(packed.len() as u32).to_le_bytes(), packed].concat()
}

/// As an attacker writes it: about `length` bytes, whatever it holds.
fn forged(plain: &[u8], length: usize) -> Vec<u8> {
    let mut packed = zstd::bulk::compress(plain, 3).unwrap();
    frame::pad(&mut packed, length);
    framed(&packed)
}

fn plain(record: &Record) -> Vec<u8> {
    postcard::to_stdvec(record).unwrap()
}

fn surveys(count: usize) -> Vec<u8> {
    [postcard::to_stdvec(&(1u8, 0u8, count)).unwrap(), vec![3; count]].concat()
}

fn assume(vertex: u32, inside: bool) -> Move {
    Move::Assume(Literal { vertex, inside })
}

fn bound() -> Move {
    Move::Bound(Arc::new(Dual { scale: 1, ..Dual::default() }))
}

#[test]
fn a_record_that_unpacks_hugely() {
    assert_refused("unpacked bytes", 8, || forged(&surveys(60 << 20), 0));
}

#[test]
fn bytes_that_become_large_items() {
    assert_refused("items", 32, || forged(&surveys(1_500_000), 100_000));
    assert_refused("items", 32, || {
        let delete = Step::Delete {
            edge: [0, 1],
            cases: Cases { list: vec![Case::Passes; 1_500_000], walks: Vec::new() },
        };
        forged(&plain(&Record::Reductions { piece: 0, steps: vec![delete] }), 100_000)
    });
}

#[test]
fn stated_sizes() {
    assert_refused("malformed", 8, || forged(&postcard::to_stdvec(&(1u8, 0u8, u64::MAX >> 1)).unwrap(), 0));
    assert_refused("cut short", 8, || (1u32 << 30).to_le_bytes().to_vec());
    // An empty frame with a window of 128 MiB.
    assert_refused("too much memory", 8, || framed(&[0x28, 0xb5, 0x2f, 0xfd, 0, 17 << 3, 1, 0, 0]));
}

#[test]
fn many_passes_over_the_graph() {
    assert_refused("passes", 8, || forged(&surveys(10_000), 10_000));
    assert_refused("passes", 8, || {
        let fragment = |moves| forged(&plain(&Record::Fragment { piece: 0, moves }), 2000);
        [fragment(Vec::new()), fragment(vec![bound(); 2000])].concat()
    });
}

#[test]
fn a_graph_for_each_ancestor() {
    assert_refused("no fragment refutes", 16, || {
        let moves = (1..400).flat_map(|vertex| [assume(vertex, true), bound()]).collect();
        frame::encode(&Record::Fragment { piece: 0, moves }).unwrap()
    });
}

#[test]
fn refuted_nodes_that_are_listed_at_each_return() {
    assert_refused("no fragment refutes", 8, || {
        let mut moves: Vec<Move> = (1..1000).map(|vertex| assume(vertex, true)).collect();
        moves.extend((1000..1010).flat_map(|vertex| [assume(vertex, false), bound(), Move::Retract]));
        moves.extend((0..2000).flat_map(|_| [assume(1, true), Move::Retract]));
        frame::encode(&Record::Fragment { piece: 0, moves }).unwrap()
    });
}

/// If each return looked at all that was learned before it, this would take an hour.
#[test]
fn many_refuted_children_of_one_node() {
    assert_refused("no fragment refutes", 1000, || {
        let children = (0..2_000_000).flat_map(|_| [assume(0, false), Move::Narrow, Move::Retract]);
        frame::encode(&Record::Fragment { piece: 0, moves: children.collect() }).unwrap()
    });
}

/// If each looked at all the hub's edges, this would take an hour.
#[test]
fn many_dead_ends_at_one_hub() {
    let spokes = Vec::from_iter((VERTICES..500_000).map(|tip| (5, tip, 1)));
    let moves = (0..10).flat_map(|_| [assume(1, true), bound(), Move::Retract]).collect();
    let (why, _) = refusal_with(&spokes, || frame::encode(&Record::Fragment { piece: 0, moves }).unwrap());
    assert!(why.contains("no fragment refutes"), "{why}");
}

#[test]
fn a_graph_that_moves_from_piece_to_piece() {
    let clique = VERTICES - 1..VERTICES + 299;
    let edges = Vec::from_iter(clique.clone().flat_map(|b| (VERTICES - 1..b).map(move |a| (a, b, 1))));
    let (why, taken) = refusal_with(&edges, || {
        let moved = |piece: u32| {
            let vertices = Vec::from_iter(if piece == 0 { clique.clone() } else { 0..300 });
            let steps = vec![Step::Detach { piece: piece + 1, gate: vertices[0], vertices }];
            frame::encode(&Record::Reductions { piece, steps }).unwrap()
        };
        (0..100).flat_map(moved).collect()
    });
    assert!(why.contains("no fragment refutes") && taken <= 16, "{taken} MB: {why}");
}

fn solve(work: u64, method: Method) -> Vec<Move> {
    vec![Move::Solve(Arc::new(Argument { bound: 1, work, method }))]
}

#[test]
fn arguments_within_arguments() {
    let fragment = |moves| plain(&Record::Fragment { piece: 0, moves });
    let within =
        |moves| solve(0, Method::Steps(vec![Run { piece: 0, steps: vec![Step::Close { cap: 1, moves }] }]));
    let nested = |levels| fragment((0..levels).fold(Vec::new(), |moves, _| within(moves)));
    assert_refused("short of", 128, || forged(&nested(40), 10_000));
    assert_refused("passes", 8, || [forged(&nested(0), 0), forged(&nested(40), 500)].concat());
    assert_refused("passes", 8, || forged(&fragment(within(solve(1 << 40, Method::AllSubsets))), 10_000));
    assert_refused("malformed", 16, || {
        let (shallow, deep) = (nested(1), nested(2));
        let level = &deep[shallow.len() - 1..deep.len() - 1];
        forged(&[&shallow[..2], &level.repeat(100_000), &[0]].concat(), 200_000)
    });
}

fn cases(with: Dual) -> Dual {
    let inequalities = vec![Inequality::Cases { vertex: 1, sides: [Dual::default(), with].into() }];
    Dual { scale: 1, inequalities, ..Dual::default() }
}

fn fragment_of(dual: Dual) -> Vec<u8> {
    plain(&Record::Fragment { piece: 0, moves: vec![Move::Bound(dual.into())] })
}

#[test]
fn cases_within_cases_and_side_by_side() {
    let nested = |levels| fragment_of((0..levels).fold(Dual::default(), |dual, _| cases(dual)));
    assert_refused("no fragment refutes", 32, || forged(&nested(24), 1000));
    assert_refused("too deep", 32, || forged(&nested(25), 1000));
    assert_refused("malformed", 8, || forged(&nested(200), 10_000));
    assert_refused("passes", 48, || {
        let inequalities = vec![cases(Dual::default()).inequalities.remove(0); 60_000];
        let wide = fragment_of(Dual { scale: 1, inequalities, ..Dual::default() });
        [forged(&nested(1), 1000), forged(&wide, 100_000)].concat()
    });
}

#[test]
fn a_case_with_a_table_for_no_vertex() {
    let table = Table { sinks: vec![VERTICES], ..Table::default() };
    assert_refused("table", 16, || forged(&fragment_of(cases(Dual { table, ..Dual::default() })), 100));
}

/// Each would take years. What is stated here costs a record 16 KB.
#[test]
fn programs_that_take_more_than_they_state() {
    let _alone = ALONE.lock();
    let pairs = (0..64).flat_map(|b| (b - 14..b).filter(|&a| a >= 0).map(move |a: i32| [a as u32, b as u32]));
    let band = |terminals| {
        Graph::simplified(64, pairs.clone().map(|ends| (ends, 1)), (0..64).step_by(2).take(terminals))
    };
    let order: Vec<u32> = (0..64).collect();
    let region = Region { edges: pairs.clone().filter(|ends| ends[1] < 20).collect(), cases: Vec::new() };
    let methods = [
        Method::AllSubsets,
        Method::Subsets { root: 0, depths: vec![0; 64 * 31] },
        Method::Tables { regions: Vec::new(), order: order.clone() },
        Method::Tables { regions: vec![region], order },
    ];
    for method in methods {
        HEAP.reset_peak_usage();
        let before = HEAP.current_usage();
        let why = gridwise_proof::check_argument(&Argument { bound: 100, work: 1 << 28, method }, band(32))
            .unwrap_err()
            .0;
        let taken = (HEAP.peak_usage() - before) >> 20;
        assert!(
            (why.contains("more work") || why.contains("too much memory")) && taken <= 32,
            "{taken} MB: {why}"
        );
    }
}

#[test]
fn whatever_is_written_can_be_read() {
    refusal(|| {
        let deep = (0..5000).flat_map(|_| [assume(1, true), bound()]).collect();
        let walks = Cases {
            list: Vec::new(),
            walks: vec![Walk { ground: Ground::Present, vertices: Vec::new() }; 100_000],
        };
        let steps = [
            vec![Step::Survey; 100_000],
            vec![Step::Renumber { vertices: vec![0; 1 << 20] }],
            vec![Step::Delete { edge: [0, 1], cases: walks }],
            vec![Step::Close { cap: 1, moves: deep }],
        ];
        let few = (0..8).map(|count| vec![Step::Survey; count]);
        for record in steps.into_iter().chain(few).map(|steps| Record::Reductions { piece: 0, steps }) {
            assert!(frame::decode(&frame::encode(&record).unwrap()[4..]).unwrap() == record);
        }
        Vec::new()
    });
}

/// If each bound looked at all the rows of the last table, this would take hours.
#[test]
fn many_bounds_after_a_tall_table() {
    let _alone = ALONE.lock();
    let rows = 1 << 19;
    let table =
        Table { sinks: vec![0], vertices: (0..rows).collect(), unit: 1, potentials: vec![1; rows as usize] };
    let tall = Move::Bound(Arc::new(Dual { scale: 1, table, ..Dual::default() }));
    let record = Record::Fragment { piece: 0, moves: [vec![tall], vec![bound(); 100_000]].concat() };
    assert!(frame::decode(&frame::encode(&record).unwrap()[4..]).unwrap() == record);
}

#[test]
fn a_pass_over_a_large_graph_takes_more_bytes_than_one_over_a_small() {
    let (fault, _) = refusal(|| forged(&surveys(50), 1000));
    // A panic's backtrace takes megabytes, which another test would count as its own.
    let _alone = ALONE.lock();
    known::fails("checking-takes-length-times-size", "no fragment refutes", || {
        assert!(fault.contains("passes"), "{fault}");
    });
}

/// A true plan of a file with a rule, and then one node. Returns why it is refused, and the megabytes that it took.
fn refusal_of_node(
    edges: &[(u32, u32)],
    terminals: &str,
    rule: &str,
    [plan, node]: [Record; 2],
) -> (String, usize) {
    let _alone = ALONE.lock();
    let lines = String::from_iter(edges.iter().map(|(from, to)| format!("E {} {} 1\n", from + 1, to + 1)));
    let (vertices, count) =
        (edges.iter().map(|own| own.1 + 1).max().unwrap(), terminals.matches("T ").count());
    let text = format!(
        "SECTION Graph\nNodes {vertices}\nEdges {}\n{lines}END\nSECTION Terminals\nTerminals {count}\n{terminals}END\n{rule}END\nEOF\n",
        edges.len()
    );
    let instance = Instance::parse(text.as_bytes()).unwrap();
    let claim = Record::Claim(Claim { file_hash: instance.hash(), tree: None, targets: Vec::new() });
    let certificate =
        [frame::MAGIC.to_vec(), [claim, plan, node].map(|own| frame::encode(&own).unwrap()).concat()]
            .concat();
    HEAP.reset_peak_usage();
    let before = HEAP.current_usage();
    let verdict = check(&instance, &mut &certificate[..], 1);
    (verdict.unwrap_err().0, (HEAP.peak_usage() - before) >> 20)
}

#[test]
fn a_rings_rows_are_not_held_all_at_once() {
    const DROPS: u32 = 2000;
    let edges =
        Vec::from_iter([(0, 1), (0, 1), (1, 2)].into_iter().chain((3..3 + DROPS).map(|site| (2, site))));
    let sites = || 4..4 + DROPS;
    let terminals = String::from_iter(sites().map(|site| format!("T {site}\n"))) + "T 2\nRootP 1\n";
    let groups = String::from_iter(sites().map(|site| format!("G {site}\n")));
    let rule = format!("SECTION Groups\nGroups {DROPS}\n{groups}END\nSECTION Protection\nP 2\n");
    let rows = vec![RingRow::Onward(2); 4000];
    let half = RingRow::Half { rows: rows.clone(), columns: Vec::new() };
    for rows in [rows, vec![half]] {
        let node = RingRecord::Node {
            code: Vec::new(),
            shift: 0,
            prices: rows.into_iter().map(|own| (own, 0)).collect(),
        };
        let records = [RingRecord::Plan((0..edges.len() as u32).collect()), node].map(Record::Rings);
        let (why, taken) = refusal_of_node(&edges, &terminals, &rule, records);
        assert!(why.contains("its prices show only") && taken <= 10, "{taken} MB: {why:.200}");
    }
}

#[test]
fn a_node_pays_for_each_copy_of_the_graph() {
    const ROOTS: u32 = 100;
    let road = (ROOTS..VERTICES - 1).map(|own| (own, own + 1));
    let edges = Vec::from_iter(road.chain((0..ROOTS).map(|root| (root, ROOTS + 50 * root))));
    let terminals = String::from_iter((1..=ROOTS).map(|root| format!("RootP {root}\n"))) + "T 101\n";
    let rule = String::from_iter((1..=ROOTS).map(|root| format!("C {root} 5\n")));
    let code = (0..ROOTS).map(|root| (root * VERTICES + ROOTS + 5, false)).collect();
    let node = ExchangeRecord::Node(ExchangeNode { code, ..ExchangeNode::default() }, Vec::new());
    let records = [ExchangeRecord::Plan(vec![[0, ROOTS]]), node].map(Record::Exchanges);
    let (why, taken) = refusal_of_node(&edges, &terminals, &format!("SECTION Exchanges\n{rule}"), records);
    assert!(why.contains("more layers than") && taken <= 10, "{taken} MB: {why:.200}");
}
