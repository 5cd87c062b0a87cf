//! The checker reads the file for itself, once on each machine.

use super::failure;
use crate::share::{Later, lock};
use search::Failure;
use std::sync::{Arc, Mutex, OnceLock};

/// Gives the file once more.
pub type Text = Box<dyn FnOnce() -> Result<Vec<u8>, Failure> + Send>;

pub(crate) struct Reading {
    /// Until it has been read.
    file: Mutex<Option<Text>>,
    file_bytes: usize,
    /// Those that its costs were rounded to.
    decimals: Option<u32>,
    lacks_penalties: bool,
    instance: OnceLock<Result<Arc<proof::Instance>, Failure>>,
}

impl Reading {
    pub fn new(file: &[u8], decimals: Option<u32>) -> Self {
        let copy = file.to_vec();
        Self::of(Box::new(|| Ok(copy)), file.len(), decimals)
    }

    pub fn of(file: Text, file_bytes: usize, decimals: Option<u32>) -> Self {
        Self {
            file: Mutex::new(Some(file)),
            file_bytes,
            decimals,
            lacks_penalties: false,
            instance: OnceLock::new(),
        }
    }

    /// As the solver's model does.
    pub fn lacking_penalties(self, lacks_penalties: bool) -> Self {
        Self { lacks_penalties, ..self }
    }

    pub fn file_bytes(&self) -> usize {
        self.file_bytes
    }

    /// Has it read on another thread, and its plain graph made.
    pub fn begin(self: &Arc<Self>) {
        let own = self.clone();
        Later::start(move || drop(own.instance().map(|read| read.offset())));
    }

    /// Fails if it has been read, and refused.
    pub(super) fn ensure_not_refused(&self) -> Result<(), Failure> {
        self.instance.get().map_or(Ok(()), |_| self.instance().map(drop))
    }

    pub fn instance(&self) -> Result<Arc<proof::Instance>, Failure> {
        let parse = || {
            let text =
                lock(&self.file).take().ok_or_else(|| Failure("reading the file has panicked".into()))?;
            let file = proof::Instance::parse_rounded(&text()?, self.decimals).map_err(failure)?;
            Ok(Arc::new(if self.lacks_penalties { file.without_penalties() } else { file }))
        };
        self.instance.get_or_init(parse).clone()
    }
}
