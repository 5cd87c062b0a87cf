//! The checker reads the file for itself, once on each machine.

use super::failure;
use crate::share::{Later, lock};
use search::Failure;
use std::sync::{Arc, Mutex, OnceLock};

pub(crate) struct Reading {
    /// Until it has been read.
    file: Mutex<Box<[u8]>>,
    file_bytes: usize,
    /// Those that its costs were rounded to.
    decimals: Option<u32>,
    instance: OnceLock<proof::Checked<Arc<proof::Instance>>>,
}

impl Reading {
    pub fn new(file: &[u8], decimals: Option<u32>) -> Self {
        Self { file: Mutex::new(file.into()), file_bytes: file.len(), decimals, instance: OnceLock::new() }
    }

    pub fn file_bytes(&self) -> usize {
        self.file_bytes
    }

    /// Has it read on another thread.
    pub fn begin(self: &Arc<Self>) {
        let own = self.clone();
        Later::start(move || drop(own.instance()));
    }

    /// Fails if it has been read, and refused.
    pub(super) fn ensure_not_refused(&self) -> Result<(), Failure> {
        self.instance.get().map_or(Ok(()), |_| self.instance().map(drop))
    }

    pub(super) fn instance(&self) -> Result<Arc<proof::Instance>, Failure> {
        let parse = || {
            let mut file = lock(&self.file);
            let instance = proof::Instance::parse_rounded(&file, self.decimals);
            *file = Box::default();
            instance.map(Arc::new)
        };
        self.instance.get_or_init(parse).clone().map_err(failure)
    }
}
