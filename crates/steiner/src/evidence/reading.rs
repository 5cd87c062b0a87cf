//! The checker reads the file for itself, once on each machine.

use super::failure;
use search::Failure;
use std::sync::{Arc, OnceLock};

pub(crate) struct Reading {
    file: Box<[u8]>,
    /// Those that its costs were rounded to.
    decimals: Option<u32>,
    instance: OnceLock<proof::Checked<Arc<proof::Instance>>>,
}

impl Reading {
    pub fn new(file: &[u8], decimals: Option<u32>) -> Self {
        Self { file: file.into(), decimals, instance: OnceLock::new() }
    }

    pub fn file_bytes(&self) -> usize {
        self.file.len()
    }

    pub(super) fn instance(&self) -> Result<Arc<proof::Instance>, Failure> {
        let parse = || proof::Instance::parse_rounded(&self.file, self.decimals).map(Arc::new);
        self.instance.get_or_init(parse).clone().map_err(failure)
    }
}
