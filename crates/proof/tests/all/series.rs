//! Potentials and multipliers come back from their bits as they were.

use gridwise_proof::format::{Dual, Move, Multipliers, Record, Table};
use gridwise_proof::frame;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg as Random;

/// Of any length.
fn number(random: &mut Random) -> u64 {
    random.random::<u64>().checked_shr(random.random_range(0..70)).unwrap_or(0)
}

fn any_move(random: &mut Random) -> Move {
    let [width, height, count] = [(); 3].map(|()| random.random_range(0..5));
    if random.random() {
        let mut rows: Vec<_> = (0..4 * count).map(|_| (number(random) as u32, number(random))).collect();
        rows.sort_by_key(|&(row, _)| row);
        return Move::Multipliers(Multipliers { unit: 1, count: 0, rows });
    }
    let size = if random.random_ratio(9, 10) { width * height } else { count };
    let table = Table {
        sinks: (0..width).collect(),
        vertices: (0..height).map(|_| random.random_range(0..6)).collect(),
        unit: number(random),
        potentials: (0..size).map(|_| number(random) as u32).collect(),
    };
    Move::Bound(Dual { scale: number(random), table, ..Dual::default() }.into())
}

#[test]
fn any_numbers_come_back_and_damaged_bits_cause_no_panic() {
    for seed in 0..5_000 {
        let random = &mut Random::seed_from_u64(seed);
        let record = Record::Fragment { piece: 0, moves: (0..8).map(|_| any_move(random)).collect() };
        assert_eq!(frame::decode(&frame::encode(&record).unwrap()[4..]).unwrap(), record, "seed {seed}");

        let mut plain = postcard::to_stdvec(&record).unwrap();
        let start = random.random_range(0..plain.len());
        plain[start..].iter_mut().take(12).for_each(|byte| *byte = number(random) as u8);
        _ = frame::decode(&zstd::bulk::compress(&plain, 1).unwrap());
    }
}

#[test]
fn a_table_that_is_much_like_the_last_takes_few_bits() {
    let random = &mut Random::seed_from_u64(0);
    let first: Vec<u32> = (0..1000).map(|_| random.random_range(0..1 << 20)).collect();
    let bound = |index: u32| {
        let shift = index % 2;
        let potentials =
            first.iter().map(|potential| (potential + random.random_range(0..4)) << shift).collect();
        let table = Table { sinks: (0..100).collect(), vertices: (0..10).collect(), unit: 1, potentials };
        Move::Bound(Dual { scale: 1 << shift, table, ..Dual::default() }.into())
    };
    let bytes = frame::encode(&Record::Fragment { piece: 0, moves: (0..50).map(bound).collect() }).unwrap();
    assert!(bytes.len() < 50 * 1000 * 5 / 8, "{}", bytes.len());
}
