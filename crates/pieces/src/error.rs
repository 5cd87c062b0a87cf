//! What can be wrong with a file.

pub type Result<T> = std::result::Result<T, Error>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    #[error("the file is truncated: its manifest names blocks that it lacks")]
    Truncated,
    #[error("the file is damaged. It is binary, so it must not be edited, or copied as text")]
    Damaged,
    #[error("the file's pieces are of format {0}, which needs a later release of Gridwise")]
    Format(u32),
    #[error("there is not the memory to read or write the file's blocks")]
    NoMemory,
}

impl From<packing::Error> for Error {
    fn from(error: packing::Error) -> Self {
        if matches!(error, packing::Error::NoMemory) { Self::NoMemory } else { Self::Damaged }
    }
}

pub fn ensure(holds: bool) -> Result<()> {
    holds.then_some(()).ok_or(Error::Damaged)
}
