//! The checker's rows and bounds, whoever has made them.

use crate::agreement::{certified, checked};
use crate::maps::Map;
use proof::format::{Record, RingRecord, RingRow};
use proof::frame;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64;

fn random_row(map: &Map, rng: &mut Pcg64) -> RingRow {
    let (vertices, edges) = (map.places.len() as u32, map.edges.len() as u32);
    let (sink, arc) = (rng.random_range(0..=vertices), rng.random_range(0..=2 * edges));
    let set = Vec::from_iter((0..vertices).filter(|&own| own == sink || rng.random_bool(0.4)));
    match rng.random_range(0..10) {
        0 => RingRow::Fed(sink),
        1 => RingRow::Once(sink),
        2 => RingRow::Onward(sink),
        3 => RingRow::Held(arc),
        4 => RingRow::Used(arc),
        5 | 6 => RingRow::Core { sink, set },
        7 => RingRow::Cut { sink, set },
        _ => RingRow::Parity { handle: set, teeth: (0..edges).filter(|_| rng.random_bool(0.3)).collect() },
    }
}

/// The forger climbs: he keeps each change of a price that raises the bound.
#[test]
fn no_prices_on_any_rows_show_more_than_the_optimum() {
    let mut reached = 0;
    for seed in 0..120 {
        let (map, mut rng) = (Map::small(seed), Pcg64::seed_from_u64(seed));
        let Some(optimum) = map.optimum() else { continue };
        let file = proof::Instance::parse(map.file().as_bytes()).unwrap();
        let trenches = file.rings().unwrap();
        let rows = Vec::from_iter(
            (0..200).filter_map(|_| proof::rings::pass(trenches, random_row(&map, &mut rng)).ok()),
        );
        let (mut prices, mut best) = (Vec::from_iter(rows.iter().map(|row| (row, 0u64))), 0);
        for _ in 0..6000 {
            let (row, change) = (rng.random_range(0..rows.len()), rng.random_range(-2..=2));
            let before = prices[row].1;
            prices[row].1 = before.saturating_add_signed(change);
            match proof::rings::bound(trenches, &[], 0, &prices).unwrap() {
                bound if bound >= best && bound > 0 => best = bound,
                _ => prices[row].1 = before,
            }
        }
        assert!(best <= optimum, "seed {seed}: {best} is above {optimum}");
        reached += usize::from(best == optimum && best > 0);
    }
    assert!(reached > 20, "the forger is too weak to tell: {reached}");
}

#[test]
fn a_certificate_fails_without_its_nodes_or_with_a_dearer_plan() {
    let map = Map::lattice(6, 1, 1);
    let (_, certificate) = certified(&map, 1);
    let (mut rest, mut records) = (&certificate[frame::MAGIC.len()..], Vec::new());
    while let Some(packed) = frame::read(&mut rest).unwrap() {
        records.push(frame::decode(&packed).unwrap());
    }
    let fault = |records: &[Record]| {
        let encoded = Vec::from_iter(records.iter().flat_map(|record| frame::encode(record).unwrap()));
        checked(&map, &[&frame::MAGIC[..], &encoded].concat()).unwrap_err().0
    };
    assert!(fault(&records[..2]).contains("no fragment refutes"));
    records[1] = Record::Rings(RingRecord::Plan((0..map.edges.len() as u32).collect()));
    assert!(fault(&records).contains("its prices show only"));
    records[1] = Record::Rings(RingRecord::Plan(Vec::new()));
    assert!(fault(&records).contains("is not served"));
}
