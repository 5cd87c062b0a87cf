//! Finds the cables of earlier plans that lead to a customer, by their `from` and `to`.

use super::exchanges::Fed;
use crate::earth::{self, Position};
use crate::hashing::{HashMap, HashSet};
use crate::model::stated::Live;

struct Cable {
    file: usize,
    from: String,
    course: Vec<Position>,
}

/// By their `to`. Each plan has its own names, and its layers may be in several files.
#[derive(Default)]
pub struct Cables(HashMap<String, Vec<Cable>>);

impl Cables {
    pub fn add(&mut self, file: usize, [from, to]: [String; 2], course: Vec<Position>) {
        if course.len() > 1 {
            self.0.entry(to).or_default().push(Cable { file, from, course });
        }
    }

    /// For those of the `exchanges` that have any of these customers.
    pub fn of(&self, customers: &[Fed], exchanges: impl Iterator<Item = Option<Position>>) -> Vec<Live> {
        let mut all =
            Vec::from_iter(exchanges.map(|at| Live { exchange: at.unwrap_or_default(), ..Live::default() }));
        let mut is_walked = HashSet::default();
        for Fed { identity, exchange, end: (file, end), .. } in customers {
            let (live, mut id, mut at) = (&mut all[*exchange], end, identity.at);
            while let Some(cables) = self.0.get(id) {
                let last = |own: usize| cables[own].course[cables[own].course.len() - 1];
                let rank = |&own: &usize| (cables[own].file != *file, earth::metres(last(own), at).to_bits());
                let own = (0..cables.len()).min_by_key(rank).unwrap_or_default();
                if !is_walked.insert((id, own)) {
                    break;
                }
                live.ends.extend((id == end).then(|| last(own)));
                live.cables.push(cables[own].course.clone());
                (id, at) = (&cables[own].from, cables[own].course[0]);
            }
        }
        all.retain(|own| !own.ends.is_empty());
        all
    }
}
