//! A cut's set as runs of consecutive vertices. On a long ring each set has much of the map, and only a few runs.

use proof::format::RingRow;

/// On an entry that stands for all the vertices after the last entry, up to its own.
const THROUGH: u32 = 1 << 31;

/// Of a sorted set. It is never longer.
pub fn packed(set: &[u32]) -> Vec<u32> {
    let ends = |run: &[u32]| [run[0], run[run.len() - 1] | THROUGH].into_iter().take(run.len());
    let mut runs = Vec::from_iter(set.chunk_by(|a, b| a + 1 == *b).flat_map(ends));
    runs.shrink_to_fit();
    runs
}

/// A set that is not packed stays as it is. A run ends at the last of so many `vertices`.
pub fn unpacked(runs: &[u32], vertices: usize) -> Vec<u32> {
    let mut set: Vec<u32> = Vec::with_capacity(runs.len());
    for &entry in runs {
        match set.last().filter(|_| entry >= THROUGH) {
            Some(&last) => set.extend(last.saturating_add(1)..=(entry - THROUGH).min(vertices as u32)),
            None => set.push(entry),
        }
    }
    set
}

/// The same row, with each of its sets changed.
pub fn with_sets(row: &RingRow, change: &impl Fn(&[u32]) -> Vec<u32>) -> RingRow {
    match row {
        RingRow::Core { sink, set } => RingRow::Core { sink: *sink, set: change(set) },
        RingRow::Cut { sink, set } => RingRow::Cut { sink: *sink, set: change(set) },
        RingRow::Apart { sink, set, trench } => {
            RingRow::Apart { sink: *sink, set: change(set), trench: *trench }
        }
        RingRow::Half { rows, columns } => RingRow::Half {
            rows: rows.iter().map(|row| with_sets(row, change)).collect(),
            columns: columns.clone(),
        },
        other => other.clone(),
    }
}

#[test]
fn a_set_comes_back_and_a_stretch_of_road_takes_two_entries() {
    for bits in 0..1u32 << 10 {
        let set = Vec::from_iter((0..10).filter(|bit| bits >> bit & 1 == 1));
        assert!(packed(&set).len() <= set.len());
        assert_eq!([unpacked(&packed(&set), 10), unpacked(&set, 10)], [set.clone(), set]);
    }
    assert_eq!(packed(&Vec::from_iter(7..50_000)).capacity(), 2);
}
