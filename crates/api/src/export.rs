//! The tar file of an export. It lists its members' digests, since neither tar nor our zstd would notice damage.

use std::io::{self, Read};

/// As `b3sum --check` reads it. It comes first, so that no cut can take it away. Earlier releases wrote none.
const DIGESTS: &str = "B3SUMS";
const MEMBERS: [&str; 3] = ["answer.json", "job.json", "instance.zst"];

pub struct Export<Bytes> {
    /// For people and for `gridwise check`.
    pub answer: Bytes,
    /// What a peer restores the job from.
    pub record: Bytes,
    pub instance: Bytes,
}

impl<Bytes: AsRef<[u8]>> Export<Bytes> {
    pub fn pack(&self) -> io::Result<Vec<u8>> {
        let (digests, mut archive) = (self.digests(), tar::Builder::new(Vec::new()));
        for (name, bytes) in [(DIGESTS, digests.as_bytes())].into_iter().chain(self.members()) {
            let mut header = tar::Header::new_ustar();
            header.set_size(bytes.len() as u64);
            header.set_mode(0o644);
            archive.append_data(&mut header, name, bytes)?;
        }
        archive.into_inner()
    }

    fn members(&self) -> impl Iterator<Item = (&str, &[u8])> {
        MEMBERS.into_iter().zip([&self.answer, &self.record, &self.instance].map(AsRef::as_ref))
    }

    fn digests(&self) -> String {
        self.members().map(|(name, bytes)| format!("{}  {name}\n", blake3::hash(bytes))).collect()
    }
}

impl Export<Vec<u8>> {
    /// Also says whether it had digests to be held against.
    pub fn unpack(archive: &[u8]) -> io::Result<(Self, bool)> {
        let mut parts: [Option<Vec<u8>>; 4] = Default::default();
        // Raw entries are only as large as the archive. A sparse one could be of any size.
        for entry in tar::Archive::new(archive).entries()?.raw(true) {
            let mut entry = entry?;
            let mut names = [DIGESTS].into_iter().chain(MEMBERS);
            let place = names.position(|name| entry.path_bytes() == name.as_bytes());
            if let Some(place) = place.filter(|_| entry.header().entry_type().is_file()) {
                entry.read_to_end(parts[place].get_or_insert_default())?;
            }
        }
        let [digests, Some(answer), Some(record), Some(instance)] = parts else {
            return Err(io::Error::other(format!("it does not hold all of {}", MEMBERS.join(", "))));
        };
        let export = Self { answer, record, instance };
        if digests.as_ref().is_some_and(|digests| digests != export.digests().as_bytes()) {
            return Err(io::Error::other(format!("it is damaged: its contents do not match its {DIGESTS}")));
        }
        Ok((export, digests.is_some()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_flipped_bit_and_no_cut_makes_another_export() {
        let export = Export { answer: "{}", record: "{ }", instance: "E 1 2 3" };
        let whole = export.pack().unwrap();
        let flipped = |bit: usize| {
            let mut archive = whole.clone();
            archive[bit / 8] ^= 1 << (bit % 8);
            archive
        };
        let cuts = (0..=whole.len()).map(|length| whole[..length].to_vec());
        for archive in (0..8 * whole.len()).map(flipped).chain(cuts) {
            if let Ok((read, has_digests)) = Export::unpack(&archive) {
                assert!(has_digests && read.members().eq(export.members()));
            }
        }
        assert!(Export::unpack(&whole).is_ok());
    }
}
