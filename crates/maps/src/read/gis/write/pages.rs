//! Fills the empty tables of an SQLite file, page by page, as <https://www.sqlite.org/fileformat.html> lays them out.
//!
//! Rows come in the order of their keys, so leaves are made on all threads and written once. SQLite itself serves one thread.

use crate::parallel::pipe_ranges;
use rusqlite::Connection;
use std::io::{self, Seek, Write};

pub const PAGE_BYTES: usize = 4096;
/// It holds the byte at 1 GiB, which is kept for locks.
const LOCK_PAGE: u32 = (1 << 30) / PAGE_BYTES as u32 + 1;
/// Of a row, in its leaf. The rest spills into a chain of pages.
const MOST_IN_LEAF: usize = PAGE_BYTES - 35;
const LEAST_IN_LEAF: usize = (PAGE_BYTES - 12) * 32 / 255 - 23;
const LINK_BYTES: usize = 4;
/// So many fit, whatever their keys.
const MOST_CHILDREN: usize = 270;
/// In the file's header.
const PAGE_COUNT: std::ops::Range<usize> = 28..32;

/// The values of a row, but for its key.
#[derive(Default)]
pub struct Record {
    types: Vec<u8>,
    values: Vec<u8>,
}

impl Record {
    pub fn null(&mut self) {
        self.types.push(0);
    }

    pub fn integer(&mut self, value: i64) {
        let bits = 65 - (value ^ (value >> 63)).leading_zeros() as usize;
        let (kind, length) = match (value, bits.div_ceil(8)) {
            (0 | 1, _) => (8 + value as u8, 0),
            (_, length @ ..=4) => (length as u8, length),
            (_, ..=6) => (5, 6),
            _ => (6, 8),
        };
        self.types.push(kind);
        self.values.extend_from_slice(&value.to_be_bytes()[8 - length..]);
    }

    pub fn real(&mut self, value: f64) {
        if value.fract() == 0.0 && value.abs() < 1e9 {
            return self.integer(value as i64);
        }
        self.types.push(7);
        self.values.extend(value.to_be_bytes());
    }

    pub fn text(&mut self, text: &str) {
        add_varint(&mut self.types, 2 * text.len() as u64 + 13);
        self.values.extend_from_slice(text.as_bytes());
    }

    /// `append` adds its bytes to those that it is handed.
    pub fn blob(&mut self, append: impl FnOnce(&mut Vec<u8>)) {
        let start = self.values.len();
        append(&mut self.values);
        add_varint(&mut self.types, 2 * (self.values.len() - start) as u64 + 12);
    }

    /// Leaves it empty.
    fn move_to(&mut self, payload: &mut Vec<u8>) {
        // The header counts its own length, and the key, which is stored as a null. No table has 16,000 bytes of types.
        let length = self.types.len() + 2;
        payload.clear();
        add_varint(payload, (length + usize::from(length > 127)) as u64);
        payload.push(0);
        payload.append(&mut self.types);
        payload.append(&mut self.values);
    }
}

/// Of up to 56 bits.
#[inline]
fn add_varint(out: &mut Vec<u8>, value: u64) {
    if value >= 0x80 {
        (1..value.ilog2() / 7 + 1).rev().for_each(|group| out.push((value >> (7 * group)) as u8 | 0x80));
    }
    out.push(value as u8 & 0x7f);
}

/// A page of a table's tree. Cells fill it from its end.
struct Page {
    bytes: Box<[u8; PAGE_BYTES]>,
    /// Where the list of cells ends, and where the cells begin.
    free: [usize; 2],
    last_key: u64,
}

impl Page {
    fn leaf() -> Self {
        Self::new(0x0d, 8)
    }

    /// Each child is a page, and the last key in it.
    fn above(children: &[(u32, u64)]) -> Self {
        let (mut page, mut cell) = (Self::new(0x05, 12), Vec::new());
        let (&(last, last_key), others) = children.split_last().expect("a page has children");
        for &(child, key) in others {
            cell.clear();
            cell.extend(child.to_be_bytes());
            add_varint(&mut cell, key);
            page.add(&cell, key);
        }
        page.bytes[8..12].copy_from_slice(&last.to_be_bytes());
        Self { last_key, ..page }
    }

    fn new(kind: u8, header: usize) -> Self {
        let mut bytes = Box::new([0; PAGE_BYTES]);
        bytes[0] = kind;
        Self { bytes, free: [header, PAGE_BYTES], last_key: 0 }
    }

    fn add(&mut self, cell: &[u8], key: u64) {
        let (start, count) =
            (self.free[1] - cell.len(), u16::from_be_bytes([self.bytes[3], self.bytes[4]]) + 1);
        self.bytes[start..self.free[1]].copy_from_slice(cell);
        for (place, value) in [(3, count), (5, start as u16), (self.free[0], start as u16)] {
            self.bytes[place..place + 2].copy_from_slice(&value.to_be_bytes());
        }
        (self.free, self.last_key) = ([self.free[0] + 2, start], key);
    }
}

/// Those of some rows, before they have their places in the file.
#[derive(Default)]
struct Leaves(Vec<(Page, Vec<Spill>)>);

/// Where a cell links to the rest of its row, and that rest.
type Spill = (usize, Vec<u8>);

impl Leaves {
    fn add(&mut self, key: u64, payload: &[u8], cell: &mut Vec<u8>) {
        let kept = match payload.len() {
            all @ ..=MOST_IN_LEAF => all,
            all => Some(LEAST_IN_LEAF + (all - LEAST_IN_LEAF) % (PAGE_BYTES - LINK_BYTES))
                .filter(|&kept| kept <= MOST_IN_LEAF)
                .unwrap_or(LEAST_IN_LEAF),
        };
        let (kept, rest) = payload.split_at(kept);
        cell.clear();
        [payload.len() as u64, key].into_iter().for_each(|number| add_varint(cell, number));
        cell.extend_from_slice(kept);
        cell.resize(cell.len() + if rest.is_empty() { 0 } else { LINK_BYTES }, 0);
        if self.0.last().is_none_or(|(page, _)| page.free[0] + 2 + cell.len() > page.free[1]) {
            self.0.push((Page::leaf(), Vec::new()));
        }
        let (page, spills) = self.0.last_mut().expect("it has just been made");
        spills.extend((!rest.is_empty()).then(|| (page.free[1] - LINK_BYTES, rest.to_vec())));
        page.add(cell, key);
    }
}

/// A table's leaves so far, each with its last key. The last one waits, since it is the root if it is the only one.
#[derive(Default)]
pub struct Filling(Vec<(u32, u64)>, Option<Page>);

pub struct Database<W> {
    schema: Connection,
    /// The pages that SQLite made, which have each table's root.
    head: Vec<u8>,
    pages: u32,
    out: W,
}

impl<W: Write + Seek> Database<W> {
    pub fn new(mut schema: Connection, mut out: W) -> io::Result<Self> {
        let head = schema.serialize("main").map_err(io::Error::other)?.to_vec();
        out.write_all(&head)?;
        Ok(Self { schema, pages: (head.len() / PAGE_BYTES) as u32, head, out })
    }

    /// Replaces the rows of a table that has one page, no index, and its key as its first column.
    /// `row` fills in each of so many, and returns its key, which rises. It leaves out one for which it has none.
    pub fn fill(
        &mut self,
        table: &str,
        count: usize,
        row: impl Fn(usize, &mut Record) -> Option<u64> + Sync,
    ) -> io::Result<()> {
        let mut filling = Filling::default();
        self.add_rows(&mut filling, count, row)?;
        self.close(table, filling)
    }

    /// The same for some of its rows, whose keys are above those before.
    pub fn add_rows(
        &mut self,
        Filling(level, last): &mut Filling,
        count: usize,
        row: impl Fn(usize, &mut Record) -> Option<u64> + Sync,
    ) -> io::Result<()> {
        let make = |numbers| {
            let (mut leaves, mut record, mut payload, mut cell) = <(Leaves, Record, _, _)>::default();
            for number in numbers {
                let Some(key) = row(number, &mut record) else { continue };
                record.move_to(&mut payload);
                leaves.add(key, &payload, &mut cell);
            }
            leaves.0
        };
        pipe_ranges(count, make, |leaves| {
            for (mut leaf, spills) in leaves {
                for (link, rest) in spills {
                    leaf.bytes[link..link + LINK_BYTES]
                        .copy_from_slice(&self.add_chain(&rest)?.to_be_bytes());
                }
                level.extend(last.replace(leaf).map(|page| self.add_child(page)).transpose()?);
            }
            Ok(())
        })
    }

    pub fn close(&mut self, table: &str, Filling(mut level, mut last): Filling) -> io::Result<()> {
        while let Some(page) = last.take_if(|_| !level.is_empty()) {
            level.push(self.add_child(page)?);
            // They are shared evenly, since a page with one child is not allowed.
            let (children, parents) = (std::mem::take(&mut level), |all: usize| all.div_ceil(MOST_CHILDREN));
            let start = |parent: usize| parent * children.len() / parents(children.len());
            for parent in 0..parents(children.len()) {
                let page = Page::above(&children[start(parent)..start(parent + 1)]);
                level.extend(last.replace(page).map(|page| self.add_child(page)).transpose()?);
            }
        }
        let Some(root) = last else { return Ok(()) };
        let query = "SELECT rootpage - 1 FROM sqlite_schema WHERE name = ?1";
        let place: u32 = self.schema.query_row(query, [table], |row| row.get(0)).map_err(io::Error::other)?;
        self.head[place as usize * PAGE_BYTES..][..PAGE_BYTES].copy_from_slice(&*root.bytes);
        Ok(())
    }

    pub fn finish(mut self) -> io::Result<()> {
        self.head[PAGE_COUNT].copy_from_slice(&self.pages.to_be_bytes());
        self.out.rewind()?;
        self.out.write_all(&self.head)?;
        self.out.flush()
    }

    fn add_child(&mut self, page: Page) -> io::Result<(u32, u64)> {
        Ok((self.add(&page.bytes)?, page.last_key))
    }

    /// Returns its first page.
    fn add_chain(&mut self, rest: &[u8]) -> io::Result<u32> {
        let (first, mut parts) = (after(self.pages), rest.chunks(PAGE_BYTES - LINK_BYTES).peekable());
        while let Some(part) = parts.next() {
            let (mut page, next) = ([0; PAGE_BYTES], parts.peek().map_or(0, |_| after(after(self.pages))));
            page[..LINK_BYTES].copy_from_slice(&next.to_be_bytes());
            page[LINK_BYTES..][..part.len()].copy_from_slice(part);
            self.add(&page)?;
        }
        Ok(first)
    }

    fn add(&mut self, page: &[u8; PAGE_BYTES]) -> io::Result<u32> {
        if self.pages + 1 == LOCK_PAGE {
            self.out.write_all(&[0; PAGE_BYTES])?;
        }
        self.pages = after(self.pages);
        self.out.write_all(page).map(|()| self.pages)
    }
}

fn after(page: u32) -> u32 {
    page + 1 + u32::from(page + 1 == LOCK_PAGE)
}

#[test]
fn sqlite_reads_a_row_that_lies_across_the_page_of_locks() {
    let (folder, schema) = (tempfile::tempdir().unwrap(), Connection::open_in_memory().unwrap());
    let (path, text) = (folder.path().join("sparse.db"), String::from_iter(('a'..='w').cycle().take(20_000)));
    schema.execute_batch("CREATE TABLE texts (key INTEGER PRIMARY KEY, text TEXT)").unwrap();
    let mut database = Database::new(schema, std::fs::File::create(&path).unwrap()).unwrap();
    database.pages = LOCK_PAGE - 3;
    database.out.seek(io::SeekFrom::Start(u64::from(database.pages) * PAGE_BYTES as u64)).unwrap();
    let row = |number, record: &mut Record| {
        record.text(&text);
        Some(number as u64)
    };
    database.fill("texts", 9, row).and_then(|()| database.finish()).unwrap();
    let query = "SELECT count(*) FROM texts WHERE text = ?1";
    assert_eq!(Connection::open(path).unwrap().query_row(query, [&text], |row| row.get(0)), Ok(9));
}
