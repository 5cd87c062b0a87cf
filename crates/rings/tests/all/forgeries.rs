//! The checker's rows and bounds, whoever has made them.

use crate::agreement::{certified, checked};
use crate::maps::Map;
use proof::format::{Record, RingRecord, RingRow};
use proof::frame;
use proof::rings::{Model, PassedRow};
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64;

fn random_row(model: &Model, rng: &mut Pcg64) -> RingRow {
    let (vertices, edges) = (model.map().points().len() as u32, model.map().edges().len() as u32);
    let (sink, arc) = (rng.random_range(0..=vertices), rng.random_range(0..=2 * edges));
    let set = Vec::from_iter((0..vertices).filter(|&own| own == sink || rng.random_bool(0.4)));
    match rng.random_range(0..if model.map().shared().is_empty() { 10 } else { 15 }) {
        10.. => RingRow::Apart { sink, set, trench: rng.random_range(0..3) },
        0 => RingRow::Fed(sink),
        1 => RingRow::Once(sink),
        2 => RingRow::Onward(sink),
        3 => RingRow::Held(arc),
        4 => RingRow::Used(arc),
        5 | 6 => RingRow::Core { sink, set },
        7 => RingRow::Cut { sink, set },
        kind => {
            // Blossoms, and halves of anything.
            let rows = match kind {
                8 => set.into_iter().map(|sink| RingRow::Core { sink, set: vec![sink] }).collect(),
                _ => (0..rng.random_range(1..4)).map(|_| random_row(model, rng)).collect(),
            };
            RingRow::Half {
                rows,
                columns: (0..model.columns().len() as u32).filter(|_| rng.random_bool(0.15)).collect(),
            }
        }
    }
}

/// The best bound that the checker grants along subgradient steps, which aim above the optimum.
fn climb(model: &Model, rows: &[PassedRow], optimum: u64) -> u64 {
    let (columns, mut prices, mut best) = (model.columns(), vec![0.0; rows.len()], 0);
    for step in 0..600 {
        let whole =
            Vec::from_iter(rows.iter().zip(&prices).map(|(row, price)| (row, (price * 256.0) as u64)));
        best = best.max(proof::rings::bound(model, &[], 8, &whole).unwrap());
        let mut reduced = Vec::from_iter(columns.iter().map(|column| column.cost as f64));
        for (row, price) in rows.iter().zip(&prices) {
            row.terms()
                .iter()
                .for_each(|&(column, factor)| reduced[column as usize] -= price * f64::from(factor));
        }
        let value =
            |own: usize| i32::from(if reduced[own] < 0.0 { columns[own].most } else { columns[own].least });
        for (row, price) in rows.iter().zip(&mut prices) {
            let sum: i32 = row.terms().iter().map(|&(column, factor)| factor * value(column as usize)).sum();
            let length = (optimum + 2) as f64 / f64::from(100 + 10 * step);
            *price = (*price + length * f64::from(row.least() - sum)).max(0.0);
        }
    }
    best
}

#[test]
fn no_prices_on_any_rows_show_more_than_the_optimum() {
    let mut reached = 0;
    for seed in 0..240 {
        let (map, mut rng) =
            (if seed < 120 { Map::small } else { Map::sharing }(seed), Pcg64::seed_from_u64(seed));
        let Some(optimum) = map.optimum() else { continue };
        let file = proof::Instance::parse(map.file().as_bytes()).unwrap();
        let model = &Model::new(file.rings().unwrap());
        let rows = Vec::from_iter(
            (0..200).filter_map(|_| proof::rings::pass(model, &random_row(model, &mut rng)).ok()),
        );
        let best = climb(model, &rows, optimum);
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
