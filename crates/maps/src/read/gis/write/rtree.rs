//! A GeoPackage's spatial index, packed at once by sort-tile-recursive (Leutenegger, Lopez and Edgington, 1997) into the three
//! tables in which SQLite keeps an R-tree.

use super::layer::Row;
use super::pages::{Database, Record};
use rayon::prelude::*;
use std::io::{self, Seek, Write};
use steiner::lists::append;

/// SQLite's own most.
const PER_NODE: usize = 51;
const NODE_BYTES: usize = 4 + 24 * PER_NODE;
const ROOT: u32 = 1;

/// A row, or a node, and its bounds: west, east, south and north.
#[derive(Clone, Copy)]
pub struct Entry(u32, [f32; 4]);

/// The standard's triggers need functions that only a GIS has. Ours fire only for a shape or a key, so that any SQLite can
/// edit an attribute.
pub fn schema(table: &str) -> String {
    let index = format!("rtree_{table}_geom");
    let add = format!(
        "INSERT OR REPLACE INTO {index} VALUES (NEW.fid, ST_MinX(NEW.geom), ST_MaxX(NEW.geom), ST_MinY(NEW.geom), ST_MaxY(NEW.geom));"
    );
    let remove = format!("DELETE FROM {index} WHERE id = OLD.fid;");
    let (placed, unplaced) =
        ("(NEW.geom NOTNULL AND NOT ST_IsEmpty(NEW.geom))", "(NEW.geom ISNULL OR ST_IsEmpty(NEW.geom))");
    format!(
        "CREATE VIRTUAL TABLE {index} USING rtree(id, minx, maxx, miny, maxy);
         INSERT INTO gpkg_extensions VALUES ('{table}', 'geom', 'gpkg_rtree_index', 'http://www.geopackage.org/spec120/#extension_rtree', 'write-only');
         CREATE TRIGGER {index}_insert AFTER INSERT ON {table} WHEN {placed} BEGIN {add} END;
         CREATE TRIGGER {index}_update1 AFTER UPDATE OF geom ON {table} WHEN OLD.fid = NEW.fid AND {placed} BEGIN {add} END;
         CREATE TRIGGER {index}_update2 AFTER UPDATE OF geom ON {table} WHEN OLD.fid = NEW.fid AND {unplaced} BEGIN {remove} END;
         CREATE TRIGGER {index}_update3 AFTER UPDATE OF fid ON {table} WHEN OLD.fid != NEW.fid AND {placed} BEGIN {remove} {add} END;
         CREATE TRIGGER {index}_update4 AFTER UPDATE OF fid ON {table} WHEN OLD.fid != NEW.fid AND {unplaced} BEGIN {remove} END;
         CREATE TRIGGER {index}_delete AFTER DELETE ON {table} WHEN OLD.geom NOTNULL BEGIN {remove} END;"
    )
}

/// Of rows that come after so many.
pub fn add_entries(entries: &mut Vec<Entry>, rows: &[Row], before: usize) {
    let entry = |(number, row): (usize, &Row)| {
        let [low, high] = row.bounds()?;
        let [[west, south], [east, north]] =
            [low.map(|own| (own as f32).next_down()), high.map(|own| (own as f32).next_up())];
        Some(Entry((before + number) as u32 + 1, [west, east, south, north]))
    };
    append(entries, &Vec::from_iter(rows.par_iter().enumerate().filter_map(entry).collect_vec_list()));
}

/// For the layer of this name, which has so many rows.
pub fn fill(
    database: &mut Database<impl Write + Seek>,
    name: &str,
    count: usize,
    entries: Vec<Entry>,
) -> io::Result<()> {
    // The entries of all nodes but the root, from the leaves up.
    let (mut levels, mut top, mut last) = (Vec::new(), entries, ROOT);
    while top.len() > PER_NODE {
        tile(&mut top);
        let nodes = top.par_chunks(PER_NODE).enumerate();
        let nodes =
            Vec::from_par_iter(nodes.map(|(place, node)| Entry(last + 1 + place as u32, bounds(node))));
        last += nodes.len() as u32;
        levels.push(std::mem::replace(&mut top, nodes));
    }
    let nodes =
        Vec::from_iter([&top[..]].into_iter().chain(levels.iter().flat_map(|level| level.chunks(PER_NODE))));
    let table = |ending: &str| format!("rtree_{name}_geom_{ending}");
    database.fill(&table("node"), nodes.len(), |place, record| {
        record.blob(|blob| add_node(nodes[place], if place == 0 { levels.len() } else { 0 }, blob));
        Some(place as u64 + 1)
    })?;

    let leaves = levels.first().map_or(0..1, |rows| 1..1 + rows.len().div_ceil(PER_NODE));
    let (mut of_rows, mut of_nodes) = (vec![0; count + 1], vec![0; nodes.len() + 1]);
    for (place, node) in nodes.iter().enumerate() {
        let holders = if leaves.contains(&place) { &mut of_rows } else { &mut of_nodes };
        node.iter().for_each(|&Entry(own, _)| holders[own as usize] = place as u32 + 1);
    }
    for (ending, holders) in [("rowid", of_rows), ("parent", of_nodes)] {
        let row = |own: usize, record: &mut Record| {
            (holders[own] > 0).then(|| record.integer(holders[own].into())).map(|()| own as u64)
        };
        database.fill(&table(ending), holders.len(), row)?;
    }
    Ok(())
}

/// Brings neighbours together: in strips from west to east, and each from south to north.
fn tile(entries: &mut [Entry]) {
    let by = |side: usize| {
        move |one: &Entry, other: &Entry| {
            let middle = |own: &Entry| own.1[side] + own.1[side + 1];
            middle(one).total_cmp(&middle(other)).then(one.0.cmp(&other.0))
        }
    };
    entries.par_sort_unstable_by(by(0));
    let strip = PER_NODE * (entries.len() / PER_NODE).isqrt();
    entries.par_chunks_mut(strip).for_each(|strip| strip.sort_unstable_by(by(2)));
}

fn bounds(node: &[Entry]) -> [f32; 4] {
    let both = |one: [f32; 4], Entry(_, other): &Entry| {
        [one[0].min(other[0]), one[1].max(other[1]), one[2].min(other[2]), one[3].max(other[3])]
    };
    node.iter().fold(node[0].1, both)
}

/// Only the root states its `depth`.
fn add_node(entries: &[Entry], depth: usize, blob: &mut Vec<u8>) {
    let end = blob.len() + NODE_BYTES;
    [depth, entries.len()].into_iter().for_each(|number| blob.extend((number as u16).to_be_bytes()));
    for Entry(own, sides) in entries {
        blob.extend(u64::from(*own).to_be_bytes());
        sides.iter().for_each(|side| blob.extend(side.to_be_bytes()));
    }
    blob.resize(end, 0);
}
