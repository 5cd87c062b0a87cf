//! A file that is packed with gzip, as large ones are published.

use super::archive::MOST_GROWTH;
use super::format::GZIP;
use crate::read::encoding::plain_json;
use crate::{Budget, ImportError};
use flate2::read::MultiGzDecoder;
use std::io::Read;

/// Memory is asked for by so much.
const STEP_BYTES: u64 = 1 << 20;

/// What the file of this `name` holds, packed or not. JSON is then in UTF-8.
pub fn unpacked(name: &str, bytes: Vec<u8>, budget: &Budget) -> Result<Vec<u8>, ImportError> {
    if !bytes.starts_with(GZIP) {
        return Ok(plain_json(bytes));
    }
    let (mut packed, mut content) = (MultiGzDecoder::new(&bytes[..]), Vec::new());
    loop {
        // A vector that grows is there twice for a moment.
        budget.borrow(3 * (content.len() + STEP_BYTES as usize))?;
        match packed.by_ref().take(STEP_BYTES).read_to_end(&mut content) {
            Ok(0) => return budget.spend(content.capacity()).map(|()| plain_json(content)),
            Ok(_) if content.len() as u64 <= MOST_GROWTH * bytes.len() as u64 => {}
            Ok(_) => return Err(ImportError::in_file(name, "it unpacks to too much; unpack it first")),
            Err(error) => {
                return Err(ImportError::in_file(name, format!("its gzip is damaged or cut short: {error}")));
            }
        }
    }
}
