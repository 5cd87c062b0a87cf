//! How packing and unpacking fail.

use crate::format::FORMAT;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("the packed file is damaged")]
    Damaged,
    #[error("the file is packed in format {0}, and this release reads only format {FORMAT}")]
    Format(u64),
    #[error("there is not the memory to pack or unpack the file")]
    NoMemory,
}

pub type Result<T> = std::result::Result<T, Error>;
