//! A trie as it travels and is stored. Version 9 knows no receipts for open nodes, so they are left out for it.

use super::version::{self, SHOWN_BOUNDS};
use search::Trie;
use serde::{Deserialize, Serialize, Serializer};
use serde_bytes::ByteBuf;

#[derive(Clone, Debug, Deserialize)]
#[serde(transparent)]
pub struct TrieBytes(ByteBuf);

impl From<&Trie> for TrieBytes {
    fn from(trie: &Trie) -> Self {
        Self(trie.to_bytes().into())
    }
}

impl std::ops::Deref for TrieBytes {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.0
    }
}

impl Serialize for TrieBytes {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let is_old = version::in_use().is_some_and(|version| version < SHOWN_BOUNDS);
        serializer.serialize_bytes(if is_old { Trie::without_open_receipts(self) } else { self })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use search::{Place, Receipt};

    #[test]
    fn the_previous_version_gets_a_trie_that_it_can_read() {
        let trie = Trie::bounded(7).with_receipt(Receipt::issue(Place::root(1), 7));
        for (version, read) in [(version::VERSION, &trie), (version::PREVIOUS_VERSION, &Trie::bounded(7))] {
            let bytes: TrieBytes =
                version::decode(version, &version::encode(version, &TrieBytes::from(&trie))).unwrap();
            assert_eq!(*bytes, read.to_bytes());
        }
    }
}
