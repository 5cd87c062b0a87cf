//! A zip file, which is not trusted to say what it unpacks to.

use super::dataset::Fault;
use crate::Budget;
use std::io::{Cursor, Read};

/// The list of members, once parsed, over the archive's size.
const GROWTH: usize = 10;
/// A member may be this many times the archive. A table of wide, empty columns comes near it.
pub const MOST_GROWTH: u64 = 500;

pub struct Archive<'a> {
    zip: zip::ZipArchive<Cursor<&'a [u8]>>,
    size: usize,
    /// Empty for what macOS adds.
    pub names: Vec<String>,
}

pub fn stem_and_extension(name: &str) -> (&str, String) {
    let (stem, extension) = name.rsplit_once('.').unwrap_or((name, ""));
    (stem, extension.to_lowercase())
}

impl<'a> Archive<'a> {
    pub fn open(bytes: &'a [u8], budget: &Budget) -> Result<Self, Fault> {
        budget.borrow(GROWTH * bytes.len())?;
        let mut zip = zip::ZipArchive::new(Cursor::new(bytes))?;
        let names = (0..zip.len()).map(|index| {
            let name = zip.by_index_raw(index)?.name()?.to_string();
            Ok(if name.starts_with("__MACOSX") { String::new() } else { name })
        });
        Ok(Self { names: names.collect::<Result<_, Fault>>()?, zip, size: bytes.len() })
    }

    pub fn has(&self, extension: &str) -> bool {
        self.names.iter().any(|name| stem_and_extension(name).1 == extension)
    }

    pub fn unpack(&mut self, index: usize, budget: &Budget) -> Result<Vec<u8>, Fault> {
        let member = self.zip.by_index(index)?;
        let size = member.size();
        if size > MOST_GROWTH * self.size as u64 {
            Err("the archive unpacks to too much; unzip it first")?;
        }
        budget.spend(2 * size as usize)?;
        let mut content = Vec::new();
        // Only the read that finds a member's end holds it against its checksum.
        if member.take(size + 1).read_to_end(&mut content)? as u64 != size {
            Err("the archive is damaged")?;
        }
        Ok(content)
    }
}
