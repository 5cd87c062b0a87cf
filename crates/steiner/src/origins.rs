//! The instance's edges that each edge of a part stands for. A region has millions of such lists, so they share one array.

use crate::graph::EdgeId;
use serde::de::{DeserializeSeed, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// It is stored as a list of lists.
#[derive(Debug, Default, Hash, PartialEq, Eq)]
pub(crate) struct Origins {
    edges: Vec<EdgeId>,
    ends: Vec<usize>,
}

impl Origins {
    /// Adds a list, which is what `write` appends.
    pub fn push_with<T>(&mut self, write: impl FnOnce(&mut Vec<EdgeId>) -> T) -> T {
        let result = write(&mut self.edges);
        self.ends.push(self.edges.len());
        result
    }

    pub fn of(&self, edge: EdgeId) -> &[EdgeId] {
        let start = edge.checked_sub(1).map_or(0, |before| self.ends[before as usize]);
        &self.edges[start..self.ends[edge as usize]]
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = &[EdgeId]> {
        (0..self.ends.len() as EdgeId).map(|edge| self.of(edge))
    }
}

impl Serialize for Origins {
    fn serialize<S: Serializer>(&self, output: S) -> Result<S::Ok, S::Error> {
        output.collect_seq(self.iter())
    }
}

impl<'de> Deserialize<'de> for Origins {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        input.deserialize_seq(Self::default())
    }
}

impl<'de> Visitor<'de> for Origins {
    type Value = Self;

    fn expecting(&self, output: &mut std::fmt::Formatter) -> std::fmt::Result {
        output.write_str("lists of edges")
    }

    fn visit_seq<A: SeqAccess<'de>>(mut self, mut lists: A) -> Result<Self, A::Error> {
        let mut list = Vec::new();
        while lists.next_element_seed(Refill(&mut list))?.is_some() {
            self.push_with(|edges| edges.extend(&list));
        }
        Ok(self)
    }
}

struct Refill<'a>(&'a mut Vec<EdgeId>);

impl<'de> DeserializeSeed<'de> for Refill<'_> {
    type Value = ();

    fn deserialize<D: Deserializer<'de>>(self, input: D) -> Result<(), D::Error> {
        Vec::deserialize_in_place(input, self.0)
    }
}

#[test]
fn they_are_stored_as_a_list_of_lists_is() {
    let lists: Vec<Vec<EdgeId>> = vec![vec![], vec![7, 300, 1], vec![], vec![2]];
    let bytes = postcard::to_stdvec(&lists).unwrap();
    let origins: Origins = postcard::from_bytes(&bytes).unwrap();
    assert!(origins.iter().eq(&lists));
    assert_eq!(postcard::to_stdvec(&origins).unwrap(), bytes);
}
