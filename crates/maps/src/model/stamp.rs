//! A digest of an instance's graph and sites, in a comment before them. It shows whether they are still those that its legend
//! tells of, or were edited by hand.

use super::text;

const PREFIX: &str = "#stamp ";
const END_OF_COMMENTS: &str = "END\n";

/// `file` is as a draft writes it, and its comments end at `graph`.
pub fn add(file: &mut String, graph: usize) {
    let line = format!("{PREFIX}{}\n", digest(&file.as_bytes()[graph..]));
    file.insert_str(graph - END_OF_COMMENTS.len(), &line);
}

/// `None` for a file that has none.
pub fn fits(file: &[u8]) -> Option<bool> {
    let mut rest = text::lines_that_begin(file, PREFIX).next()?;
    let mut lines =
        rest.split_inclusive(|byte| b"\r\n".contains(byte)).inspect(|line| rest = &rest[line.len()..]);
    let stated = &lines.next()?[PREFIX.len()..];
    _ = lines.find(|line| line.trim_ascii() == END_OF_COMMENTS.trim().as_bytes());
    Some(stated.trim_ascii() == digest(rest).as_bytes())
}

/// It is the same with any line endings and comments.
fn digest(graph: &[u8]) -> String {
    let plain = |block| {
        let (lines, mut plain) = (text::lines(block), Vec::new());
        for line in
            lines.map(<[u8]>::trim_ascii).filter(|line| line.first().is_some_and(|&first| first != b'#'))
        {
            plain.extend_from_slice(line);
            plain.push(b'\n');
        }
        plain
    };
    let mut hasher = blake3::Hasher::new();
    text::in_blocks(graph, plain).for_each(|plain| _ = hasher.update(&plain));
    hasher.finalize().to_hex()[..32].to_owned()
}
