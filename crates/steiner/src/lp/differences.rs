//! Rows written as differences from earlier ones.
//!
//! Nested cuts share most of their arcs. A product with the differences, and one addition for each row, gives the
//! same as a product with the rows.

use super::region::Region;
use crate::tuning::ROW_LINK_COST;

const NO_ROW: u32 = u32::MAX;

pub(super) struct Differences {
    /// Each with whether it is negative.
    entries: Vec<(u32, bool)>,
    starts: Vec<usize>,
    /// A row and the earlier row that it adds to, in the order of the rows.
    pub links: Vec<(u32, u32)>,
}

impl Differences {
    /// Leaves out the arcs that are not `wanted`.
    pub fn new(region: &Region, wanted: &[bool]) -> Self {
        let mut all = Self { entries: vec![], starts: vec![0], links: vec![] };
        let is_wanted = |arc: &&u32| wanted[**arc as usize];
        // For each arc: the latest cut that holds it, and the latest whose base does.
        let (mut holder, mut in_base_of) = (vec![NO_ROW; wanted.len()], vec![NO_ROW; wanted.len()]);
        let mut difference = vec![];
        for (index, row) in (0..).zip(&region.rows) {
            let (arcs, (plus, minus)) = (region.arcs(row), region.sides(row));
            let is_long_cut = row.is_cut && arcs.len() > ROW_LINK_COST + 2;
            let holders = arcs.iter().map(|&arc| std::mem::replace(&mut holder[arc as usize], index));
            let base = if is_long_cut { majority(holders) } else { NO_ROW };
            let start = all.entries.len();
            all.entries.extend(plus.iter().filter(is_wanted).map(|&arc| (arc, false)));
            all.entries.extend(minus.iter().filter(is_wanted).map(|&arc| (arc, true)));
            if base != NO_ROW {
                difference.clear();
                for &arc in region.arcs(&region.rows[base as usize]) {
                    in_base_of[arc as usize] = index;
                    if holder[arc as usize] != index && wanted[arc as usize] {
                        difference.push((arc, true));
                    }
                }
                difference.extend(
                    all.entries[start..].iter().filter(|entry| in_base_of[entry.0 as usize] != index),
                );
                if difference.len() + ROW_LINK_COST < all.entries.len() - start {
                    all.entries.truncate(start);
                    all.entries.extend(&difference);
                    all.links.push((index, base));
                }
            }
            all.starts.push(all.entries.len());
        }
        all
    }

    pub fn of(&self, row: usize) -> &[(u32, bool)] {
        &self.entries[self.starts[row]..self.starts[row + 1]]
    }

    pub fn entries(&self) -> &[(u32, bool)] {
        &self.entries
    }
}

/// The item that makes up more than half, if one does (Boyer and Moore 1991).
fn majority(items: impl Iterator<Item = u32>) -> u32 {
    let vote = |(leader, lead), item| match lead {
        0 => (item, 1),
        _ => (leader, if item == leader { lead + 1 } else { lead - 1 }),
    };
    items.fold((NO_ROW, 0u32), vote).0
}
