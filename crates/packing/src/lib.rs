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
//! A file of over a MiB is cut into pieces, so that all cores can work on it. Only the places are the whole file's, and the
//! other six sections are its first piece's. The number of further pieces follows, and for each its bytes, its places and
//! its own six.
//!
//! Whatever a reader computes is part of the format, predictions included.

mod census;
mod column;
mod edges;
mod error;
mod format;
mod line;
mod number;
mod piece;
mod places;
mod sites;
mod stream;
mod text;
mod threads;

pub use census::{Census, Size};
pub use error::Error;
pub use format::FORMAT;

use error::Result;
use format::MAGIC;
use piece::Piece;
use places::Places;
use stream::{Sink, Source};

pub fn is_packed(bytes: &[u8]) -> bool {
    bytes.starts_with(MAGIC)
}

/// The same text always gives the same bytes, on any machine.
pub fn pack(text: &[u8]) -> Result<Vec<u8>> {
    let texts = piece::cut(text);
    let places = Places::of(&texts);
    let (pieces, head) = threads::beside(
        texts.len(),
        || threads::map(texts, |text| piece::pack(text, &places)),
        || (Size::of(text), blake3::hash(text), places.pack()),
    );
    let (Size { bytes, lines, prizes }, digest, places) = head;
    let (mut packed, mut pieces) = (Sink::new()?, pieces.into_iter());
    packed.bytes.extend(MAGIC);
    [FORMAT, bytes, lines, prizes].into_iter().for_each(|number| packed.number(number));
    packed.bytes.extend(digest.as_bytes());
    let [layout, others @ ..] = pieces.next().expect("a text has a piece")?.sections;
    [layout, places?].into_iter().chain(others).for_each(|section| packed.section(section));
    if pieces.len() > 0 {
        packed.number(pieces.len() as u64);
    }
    for piece in pieces {
        let Piece { bytes, places, sections } = piece?;
        [bytes, places].into_iter().for_each(|number| packed.number(number as u64));
        sections.into_iter().for_each(|section| packed.section(section));
    }
    Ok(packed.bytes)
}

/// The memory that [`pack`] takes beside the text and its result, apart from a few blocks.
pub fn bytes_to_pack(text: &[u8]) -> u64 {
    places::BYTES_EACH * places::starts(text).count() as u64
}

/// The most that [`unpack`] takes, the text included, apart from a few pieces.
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

/// The bytes may be anything. Time and memory follow their [`size`], which the caller must bound. Zeros may follow the
/// last section.
pub fn unpack(packed: &[u8]) -> Result<Vec<u8>> {
    let (size, digest, mut source) = header(packed)?;
    let layout = source.section()?;
    let places = Places::unpack(source.section()?, most_places(size))?;
    let length = usize::try_from(size.bytes).map_err(|_| Error::NoMemory)?;
    let mut first = Piece { bytes: length, places: places.count(), sections: sections(layout, &mut source)? };
    let (count, mut others) =
        (if source.0.is_empty() { 0 } else { source.at_most(length / piece::LEAST_BYTES)? }, Vec::new());
    for _ in 0..count {
        let (bytes, places) = (source.at_most(first.bytes)?, source.at_most(first.places)?);
        (first.bytes, first.places) = (first.bytes - bytes, first.places - places);
        others.push(Piece { bytes, places, sections: sections(source.section()?, &mut source)? });
    }
    let text = match count {
        0 => piece::unpack(first, &places, 0)?,
        _ => side_by_side([first].into_iter().chain(others), length, &places)?,
    };
    let (hash, found) = threads::beside(count, || blake3::hash(&text), || Size::of(&text));
    if hash == *digest && found == size { Ok(text) } else { Err(Error::Damaged) }
}

fn sections<'a>(layout: Source<'a>, rest: &mut Source<'a>) -> Result<piece::Sections<Source<'a>>> {
    Ok([layout, rest.section()?, rest.section()?, rest.section()?, rest.section()?, rest.section()?])
}

/// The pieces add up to the `length`.
fn side_by_side<'a>(
    pieces: impl Iterator<Item = Piece<Source<'a>>>,
    length: usize,
    places: &Places,
) -> Result<Vec<u8>> {
    // Only the first can fail softly, and only the second leaves its pages for the threads to touch.
    std::hint::black_box(&mut Vec::<u8>::new()).try_reserve_exact(length).map_err(|_| Error::NoMemory)?;
    let mut text = vec![0; length];
    let (mut rest, mut places_before, mut tasks) = (&mut text[..], 0, Vec::new());
    for piece in pieces {
        let room = rest.split_off_mut(..piece.bytes).filter(|room| room.len() <= piece::most_bytes(length));
        let before = places_before;
        places_before += piece.places;
        tasks.push((room.ok_or(Error::Damaged)?, before, piece));
    }
    let outcomes = threads::map(tasks, |(room, before, piece)| {
        piece::unpack(piece, places, before).map(|text| room.copy_from_slice(&text))
    });
    outcomes.into_iter().collect::<Result<()>>().map(|()| text)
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
