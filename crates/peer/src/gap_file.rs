//! The file of a job that searches the gaps of a proof: the [`Gaps`] in a preface that unpacking skips, and then the
//! original's packed file. To all but the workers it is thus a second job on the same file.

use api::Upload;
use search::Gaps;

pub fn join(gaps: &Gaps, packed: &[u8]) -> Option<Vec<u8>> {
    Upload::with_preface(&postcard::to_stdvec(gaps).ok()?, packed)
}

pub fn split(file: &[u8]) -> Option<(Gaps, &[u8])> {
    let (gaps, packed) = Upload::split_preface(file)?;
    Some((postcard::from_bytes(gaps).ok()?, packed))
}
