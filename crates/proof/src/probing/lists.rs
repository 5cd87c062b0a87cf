//! By vertex, the clauses that have it. A mast may have one for each site, so only the front of a list is ever searched.

use crate::Vertex;
use rustc_hash::FxHashMap;

const FRONT: usize = 64;

#[derive(Clone, Default)]
pub(super) struct Lists {
    ids: Vec<Vec<u32>>,
    /// Where a clause is in a member's list, if it is behind the front. None ever moves back.
    slots: FxHashMap<(Vertex, u32), usize>,
    /// The clauses that were in no front when they were added.
    hidden: FxHashMap<Vec<Vertex>, u32>,
}

impl Lists {
    pub fn new(vertex_count: usize) -> Self {
        Self { ids: vec![Vec::new(); vertex_count], ..Self::default() }
    }

    /// In any order.
    pub fn at(&self, vertex: Vertex) -> &[u32] {
        self.ids.get(vertex as usize).map_or(&[], Vec::as_slice)
    }

    /// It has each clause that has all these members.
    pub fn shortest(&self, members: &[Vertex]) -> &[u32] {
        members.iter().map(|&member| self.at(member)).min_by_key(|list| list.len()).unwrap_or_default()
    }

    /// The clause that `has_just` these members.
    pub fn find(&self, members: &[Vertex], has_just: impl Fn(&u32) -> bool) -> Option<u32> {
        let shortest = self.shortest(members);
        if shortest.len() <= FRONT {
            return shortest.iter().copied().find(has_just);
        }
        let mut fronts = members.iter().flat_map(|&member| &self.at(member)[..FRONT]).copied();
        self.hidden.get(members).copied().or_else(|| fronts.find(has_just))
    }

    pub fn insert(&mut self, id: u32, members: &[Vertex]) {
        let mut is_hidden = true;
        for &member in members {
            let list = &mut self.ids[member as usize];
            if list.len() < FRONT {
                is_hidden = false;
            } else {
                self.slots.insert((member, id), list.len());
            }
            list.push(id);
        }
        if is_hidden {
            self.hidden.insert(members.to_vec(), id);
        }
    }

    pub fn remove(&mut self, id: u32, members: &[Vertex]) {
        self.hidden.remove(members);
        for &member in members {
            let list = &mut self.ids[member as usize];
            let in_front = list.iter().take(FRONT).position(|&other| other == id);
            let Some(slot) = in_front.or_else(|| self.slots.remove(&(member, id))) else { continue };
            list.swap_remove(slot);
            match list.get(slot) {
                Some(&moved) if slot >= FRONT => _ = self.slots.insert((member, moved), slot),
                Some(&moved) if list.len() >= FRONT => _ = self.slots.remove(&(member, moved)),
                None if list.is_empty() => list.shrink_to_fit(),
                _ => {}
            }
        }
    }
}

#[test]
fn long_lists_find_what_a_map_does() {
    use rand::{Rng, SeedableRng};
    let mut random = rand_pcg::Pcg64Mcg::seed_from_u64(1);
    let members = |id: u32| Vec::from_iter((0..9).filter(|bit| id >> bit & 1 == 1));
    let (mut lists, mut all) = (Lists::new(9), std::collections::BTreeSet::new());
    for step in 0..20_000 {
        let (id, share) = (random.random_range(1..512), [0.9, 0.25, 0.05][step / 2000 % 3]);
        assert_eq!(lists.find(&members(id), |&other| other == id), all.get(&id).copied());
        match random.random_bool(share) {
            true if all.insert(id) => lists.insert(id, &members(id)),
            false if all.remove(&id) => lists.remove(id, &members(id)),
            _ => {}
        }
        let mut list = lists.at(0).to_vec();
        list.sort_unstable();
        assert!(list.iter().eq(all.iter().filter(|&id| id & 1 == 1)));
    }
}
