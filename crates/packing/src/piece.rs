//! Some whole lines of a file. Given the file's places, each piece is packed and unpacked by itself.

use crate::edges::{EdgeReader, EdgeWriter};
use crate::error::{Error, Result};
use crate::line::{self, Kind, Line};
use crate::places::Places;
use crate::sites::{SiteReader, SiteWriter};
use crate::stream::{ByteReader, ByteWriter, Source};
use crate::text::{TextReader, TextWriter};

/// A piece ends with the line that makes it this long.
pub const LEAST_BYTES: usize = 1 << 20;

/// Layout, edges, sites, prizes, rest and comments.
pub type Sections<T> = [T; 6];

pub struct Piece<T> {
    /// Of its text.
    pub bytes: usize,
    /// How many of its lines are places.
    pub places: usize,
    pub sections: Sections<T>,
}

/// Of one piece, so that those in work take little beside the text. A file with lines too long for that is one piece.
pub fn most_bytes(of_file: usize) -> usize {
    (of_file / 16).max(2 * LEAST_BYTES)
}

/// Into one at least.
pub fn cut(text: &[u8]) -> Vec<&[u8]> {
    let (mut pieces, mut rest) = (Vec::new(), text);
    while let Some(end) = rest.get(LEAST_BYTES..).and_then(|beyond| memchr::memchr(b'\n', beyond)) {
        pieces.extend(rest.split_off(..=LEAST_BYTES + end));
    }
    pieces.push(rest);
    if pieces.iter().all(|piece| piece.len() <= most_bytes(text.len())) { pieces } else { vec![text] }
}

pub fn pack(text: &[u8], places: &Places) -> Result<Piece<Vec<u8>>> {
    let (mut layout, mut edges) = (ByteWriter::new()?, EdgeWriter::new(places)?);
    let (mut sites, mut prizes) = (SiteWriter::new()?, SiteWriter::new()?);
    let (mut rest, mut comments) = (TextWriter::new()?, TextWriter::new()?);
    let (mut unread, mut places) = (text, 0);
    while !unread.is_empty() {
        let (line, tag) = line::take(&mut unread);
        layout.extend(&[tag])?;
        match line {
            Line::Edge(ends, cost) => edges.push(ends, cost)?,
            Line::Place(..) => places += 1,
            Line::Site(vertex) => sites.push(vertex, Default::default())?,
            Line::Prize(vertex, prize) => prizes.push(vertex, prize)?,
            Line::Comment(text) => comments.push_with_numbers(text)?,
            Line::Other(text) => rest.push(text)?,
        }
    }
    let sections = [
        layout.finish()?,
        edges.finish()?,
        sites.finish()?,
        prizes.finish()?,
        rest.finish()?,
        comments.finish()?,
    ];
    Ok(Piece { bytes: text.len(), places, sections })
}

/// The pieces before it have had `places_before`.
pub fn unpack(piece: Piece<Source>, places: &Places, places_before: usize) -> Result<Vec<u8>> {
    let (length, [layout, edges, sites, prizes, rest, comments]) = (piece.bytes, piece.sections);
    let (mut layout, mut edges) = (ByteReader::new(layout), EdgeReader::new(edges, places));
    let (mut sites, mut prizes) = (SiteReader::new(sites), SiteReader::new(prizes));
    let (mut rest, mut comments) = (TextReader::new(rest)?, TextReader::new(comments)?);
    let (mut text, mut placed) = (Vec::new(), places.lines_from(places_before));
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
    if text.len() == length { Ok(text) } else { Err(Error::Damaged) }
}
