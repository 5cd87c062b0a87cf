//! The form in which an instance file is sent, copied and stored. Any bytes come back exactly, and an `.stp` file takes
//! under half of what zstd alone makes of it. `journal/packed-files.md` has the figures.
//!
//! After a header come seven sections, each with its length:
//!
//! | Section | Holds |
//! |---|---|
//! | Layout | The kind of each line |
//! | Places | The `DD` lines |
//! | Edges | The `E` lines, predicted from the places |
//! | Sites | The `T` and `G` lines |
//! | Prizes | The `TP` lines |
//! | Rest | Every other line that is no comment, and any that is not spelt in the usual way |
//! | Comments | The `#` lines, with a map's names and geometry. No other section depends on them |
//!
//! Whatever a reader computes is part of the format, predictions included.

mod census;
mod column;
mod edges;
mod error;
mod format;
mod line;
mod number;
mod places;
mod sites;
mod stream;
mod text;

pub use census::{Census, Size};
pub use error::Error;
pub use format::FORMAT;

use edges::{EdgeReader, EdgeWriter};
use error::Result;
use format::MAGIC;
use line::{Kind, Line};
use places::Places;
use sites::{SiteReader, SiteWriter};
use stream::{ByteReader, ByteWriter, Sink, Source};
use text::{TextReader, TextWriter};

pub fn is_packed(bytes: &[u8]) -> bool {
    bytes.starts_with(MAGIC)
}

/// The same text always gives the same bytes, on any machine.
pub fn pack(text: &[u8]) -> Result<Vec<u8>> {
    let (places, mut layout) = (Places::of(text), ByteWriter::new()?);
    let (mut edges, mut sites, mut prizes) =
        (EdgeWriter::new(&places)?, SiteWriter::new()?, SiteWriter::new()?);
    let (mut rest, mut comments) = (TextWriter::new()?, TextWriter::new()?);
    let mut unread = text;
    while !unread.is_empty() {
        let (line, tag) = line::take(&mut unread);
        layout.extend(&[tag])?;
        match line {
            Line::Edge(ends, cost) => edges.push(ends, cost)?,
            Line::Place(..) => {}
            Line::Site(vertex) => sites.push(vertex, Default::default())?,
            Line::Prize(vertex, prize) => prizes.push(vertex, prize)?,
            Line::Comment(text) => comments.push_with_numbers(text)?,
            Line::Other(text) => rest.push(text)?,
        }
    }
    let Size { bytes, lines, prizes: prize_lines } = Size::of(text);
    let mut packed = Sink::new()?;
    packed.bytes.extend(MAGIC);
    [FORMAT, bytes, lines, prize_lines].into_iter().for_each(|number| packed.number(number));
    packed.bytes.extend(blake3::hash(text).as_bytes());
    let [edges, sites, prizes] = [edges.finish()?, sites.finish()?, prizes.finish()?];
    for section in
        [layout.finish()?, places.pack()?, edges, sites, prizes, rest.finish()?, comments.finish()?]
    {
        packed.section(section);
    }
    Ok(packed.bytes)
}

/// The memory that [`pack`] takes beside the text and its result, apart from a few blocks.
pub fn bytes_to_pack(text: &[u8]) -> u64 {
    places::BYTES_EACH * places::starts(text).count() as u64
}

/// The most that [`unpack`] takes, the text included.
pub fn bytes_to_unpack(size: Size) -> u64 {
    size.bytes + places::BYTES_EACH * most_places(size)
}

fn most_places(size: Size) -> u64 {
    size.lines.min(size.bytes / places::SHORTEST_LINE)
}

/// What the header says. [`unpack`] refuses a file that is otherwise, and stops before it is much larger.
pub fn size(packed: &[u8]) -> Result<Size> {
    header(packed).map(|(size, ..)| size)
}

/// The bytes may be anything. Time and memory follow their [`size`], which the caller must bound. What follows the last
/// section is ignored.
pub fn unpack(packed: &[u8]) -> Result<Vec<u8>> {
    let (size, digest, mut source) = header(packed)?;
    let mut layout = ByteReader::new(source.section()?);
    let places = Places::unpack(source.section()?, most_places(size))?;
    let mut edges = EdgeReader::new(source.section()?, &places);
    let (mut sites, mut prizes) = (SiteReader::new(source.section()?), SiteReader::new(source.section()?));
    let (mut rest, mut comments) = (TextReader::new(source.section()?)?, TextReader::new(source.section()?)?);

    let length = usize::try_from(size.bytes).map_err(|_| Error::NoMemory)?;
    let (mut text, mut placed) = (Vec::new(), places.lines());
    text.try_reserve_exact(length.saturating_add(line::SLACK)).map_err(|_| Error::NoMemory)?;
    while text.len() < length {
        let (kind, end) = line::untag(layout.byte()?)?;
        let line = match kind {
            Kind::Edge => edges.next()?,
            Kind::Place => placed.next().ok_or(Error::Damaged)?,
            Kind::Terminal | Kind::Group => Line::Site(sites.next()?.0),
            Kind::Prize => prizes.next().map(|(vertex, prize)| Line::Prize(vertex, prize))?,
            Kind::Comment => Line::Comment(comments.write_next(&mut text, length).map(|()| &[])?),
            Kind::Other => Line::Other(rest.write_next(&mut text, length).map(|()| &[])?),
        };
        line.write(kind, end, &mut text);
    }
    if blake3::hash(&text) == *digest && Size::of(&text) == size { Ok(text) } else { Err(Error::Damaged) }
}

fn header(packed: &[u8]) -> Result<(Size, &[u8], Source<'_>)> {
    let mut source = Source(packed.strip_prefix(MAGIC).ok_or(Error::Damaged)?);
    match source.number()? {
        FORMAT => {}
        other => return Err(Error::Format(other)),
    }
    let size = Size { bytes: source.number()?, lines: source.number()?, prizes: source.number()? };
    Ok((size, source.take(blake3::OUT_LEN)?, source))
}

#[test]
fn imports_go_one_way() {
    layering::assert_no_circles(env!("CARGO_MANIFEST_DIR"));
}
