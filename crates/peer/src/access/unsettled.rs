//! A retirement that was sent to the fleet, with no word of what came of it, and then new keys.
//!
//! Only the peers know whether they took it, and `--rekey` asks none. So the new keys sign it too, and peers' files have
//! that line sealed with the old one. A peer that holds the old line can open it, and nobody else.

use super::statement::{Signer, Statement, Verifier};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// The lines that peers may hold, from every set of keys since.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Unsettled(BTreeSet<String>);

impl Unsettled {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Before it is sent.
    pub fn add(&mut self, line: &str) {
        self.0.insert(line.into());
    }

    /// Once the fleet has taken it, or refused.
    pub fn settle(&mut self, retirement: &Statement) {
        self.0.retain(|line| Statement::unchecked(line).as_ref() != Some(retirement));
    }

    /// For new keys. Peers that open a line store it in place of the old one.
    pub(super) fn renewed(&self, signer: &Signer) -> Self {
        Self(self.with_new_lines(signer).flat_map(|(old, new)| [old.clone(), new]).collect())
    }

    pub(super) fn sealed(&self, signer: &Signer) -> Vec<String> {
        let renewed = self.with_new_lines(signer).filter(|(old, new)| *old != new);
        renewed.map(|(old, new)| hex::encode(masked(new.into_bytes(), old, &signer.verifier()))).collect()
    }

    fn with_new_lines(&self, signer: &Signer) -> impl Iterator<Item = (&String, String)> {
        self.0.iter().filter_map(|line| Some((line, signer.statement(&Statement::unchecked(line)?))))
    }
}

/// What the `held` lines make of the `sealed` ones. It checks no signature.
pub(super) fn opened<'a>(
    sealed: &[String],
    keys: &Verifier,
    held: impl Iterator<Item = &'a str>,
) -> Vec<String> {
    let retirements =
        held.filter(|line| matches!(Statement::unchecked(line), Some(Statement::SiteRetired(_))));
    let open = |sealed, old| String::from_utf8(masked(hex::decode(sealed).ok()?, old, keys)).ok();
    retirements.flat_map(|old| sealed.iter().filter_map(move |sealed| open(sealed, old))).collect()
}

/// It undoes itself. Each set of keys has a mask of its own, or two files would give away how two signatures differ.
fn masked(mut bytes: Vec<u8>, old: &str, keys: &Verifier) -> Vec<u8> {
    let mut mask = vec![0; bytes.len()];
    blake3::Hasher::new_derive_key("gridwise unsettled retirement 1")
        .update(keys.0.0.as_bytes())
        .update(old.as_bytes())
        .finalize_xof()
        .fill(&mut mask);
    bytes.iter_mut().zip(mask).for_each(|(byte, mask)| *byte ^= mask);
    bytes
}
