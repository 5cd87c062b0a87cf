//! The file of a job that searches the gaps of a proof: the [`Gaps`] in a frame that Zstandard skips, and then the
//! original's packed file. To all but the workers it is thus a second job on the same file.

use search::Gaps;

const SKIPPABLE_FRAME: [u8; 4] = [0x50, 0x2a, 0x4d, 0x18];

pub fn join(gaps: &Gaps, packed: &[u8]) -> Option<Vec<u8>> {
    let gaps = postcard::to_stdvec(gaps).ok()?;
    Some([&SKIPPABLE_FRAME[..], &u32::try_from(gaps.len()).ok()?.to_le_bytes(), &gaps, packed].concat())
}

pub fn split(file: &[u8]) -> Option<(Gaps, &[u8])> {
    let (length, rest) = file.strip_prefix(&SKIPPABLE_FRAME)?.split_first_chunk()?;
    let (gaps, packed) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
    Some((postcard::from_bytes(gaps).ok()?, packed))
}
