//! A starting tree travels in front of its file, as a section that is no part of the instance.

use super::line::{Line, unexpected};
use super::stp::{BYTE_ORDER_MARK, is, line_end};
use super::{Amount, Fault, ParseError};
use std::fmt::Display;

const OPENING: &[u8] = b"SECTION Start";

/// The section for edges with these ends, in the file's own numbers.
pub fn write(ends: impl Iterator<Item = [u32; 2]>) -> Vec<u8> {
    section(ends.map(|[from, to]| format!("E {from} {to}\n")))
}

/// The same with their costs, which tell parallel edges apart. Only a longest route can make the dearer one the better.
pub fn write_with_costs(edges: impl Iterator<Item = (u32, u32, impl Display)>) -> Vec<u8> {
    section(edges.map(|(from, to, cost)| format!("E {from} {to} {cost}\n")))
}

fn section(lines: impl Iterator<Item = String>) -> Vec<u8> {
    [OPENING, b"\n", String::from_iter(lines).as_bytes(), b"END\n"].concat()
}

/// An edge's ends, and the word that follows them.
pub(crate) struct Given<'a>(pub [u64; 2], pub Option<&'a [u8]>);

impl Given<'_> {
    pub fn cost(&self) -> Option<Amount> {
        Amount::parse(str::from_utf8(self.1?).ok()?)
    }
}

/// Each that has a word, with its number, where it ends, that word and the rest. They are read as the file's own are.
fn lines(bytes: &[u8]) -> impl Iterator<Item = (usize, usize, &[u8], Line<'_>)> {
    let (end, mut length) = (line_end(bytes), 0);
    (1..).zip(bytes.split_inclusive(move |&byte| byte == end)).filter_map(move |(number, text)| {
        length += text.len();
        let mut line = Line::new(text.strip_prefix(BYTE_ORDER_MARK).unwrap_or(text));
        Some((number, length, line.word()?, line))
    })
}

/// The section, which is empty if there is none, and the file itself.
pub fn split(bytes: &[u8]) -> (&[u8], &[u8]) {
    let mut lines = lines(bytes);
    let opens = |(_, _, word, mut rest): (_, _, _, Line)| {
        is(word, "section") && rest.word().is_some_and(|name| is(name, "start"))
    };
    // Earlier releases stored jobs whose section has a longer name.
    if !lines.next().is_some_and(opens) && !bytes.starts_with(OPENING) {
        return (&[], bytes);
    }
    bytes.split_at(lines.find(|line| is(line.2, "end")).map_or(bytes.len(), |line| line.1))
}

pub(crate) fn parse(section: &[u8]) -> Result<Vec<Given<'_>>, ParseError> {
    let mut edges = Vec::new();
    for (number, _, word, mut line) in lines(section).skip(1) {
        let edge = match word {
            _ if is(word, "end") => return Ok(edges),
            _ if is(word, "e") => line
                .integer("a vertex")
                .and_then(|from| Ok(Given([from, line.integer("a vertex")?], line.word()))),
            _ => Err(unexpected("E or END in the Start section", Some(word))),
        };
        edges.push(edge.map_err(|fault| ParseError { line: number, fault })?);
    }
    Err(ParseError { line: 1, fault: Fault::Truncated })
}
