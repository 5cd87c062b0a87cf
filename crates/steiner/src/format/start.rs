//! A starting tree travels in front of its file, as a section that is no part of the instance.

use super::line::{Line, unexpected};
use super::{Fault, ParseError};

const OPENING: &[u8] = b"SECTION Start";

/// The section for edges with these ends, in the file's own numbers.
pub fn write(ends: impl Iterator<Item = [u32; 2]>) -> Vec<u8> {
    let lines: String = ends.map(|[from, to]| format!("E {from} {to}\n")).collect();
    [OPENING, b"\n", lines.as_bytes(), b"END\n"].concat()
}

/// The section, which is empty if there is none, and the file itself.
pub fn split(bytes: &[u8]) -> (&[u8], &[u8]) {
    let mut length = 0;
    for line in bytes.split_inclusive(|&byte| byte == b'\n').take_while(|_| bytes.starts_with(OPENING)) {
        length += line.len();
        if line.trim_ascii() == b"END" {
            break;
        }
    }
    bytes.split_at(length)
}

/// The ends of each edge. A cost may follow them, and is not read.
pub(crate) fn parse(section: &[u8]) -> Result<Vec<[u64; 2]>, ParseError> {
    let mut edges = Vec::new();
    for (number, text) in (1..).zip(section.split(|&byte| byte == b'\n')).skip(1) {
        let mut line = Line::new(text);
        let edge = match line.word() {
            None => continue,
            Some(b"END") => return Ok(edges),
            Some(b"E") => line.integer("a vertex").and_then(|from| Ok([from, line.integer("a vertex")?])),
            other => Err(unexpected("E or END in the Start section", other)),
        };
        edges.push(edge.map_err(|fault| ParseError { line: number, fault })?);
    }
    Err(ParseError { line: 1, fault: Fault::Truncated })
}
