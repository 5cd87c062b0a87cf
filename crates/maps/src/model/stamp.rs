//! A digest of an instance's graph and sites, in a comment before them. It shows whether they are still those that its legend
//! tells of, or were edited by hand.

const PREFIX: &str = "#stamp ";
const GRAPH: &str = "\nSECTION Graph";
const END_OF_COMMENTS: &str = "END\n";

/// `file` is as a draft writes it.
pub fn add(file: &mut String) {
    if let Some(start) = file.find(GRAPH) {
        let line = format!("{PREFIX}{}\n", digest(file[start..].lines().map(str::as_bytes)));
        file.insert_str(start - END_OF_COMMENTS.len(), &line);
    }
}

/// `None` for a file that has none.
pub fn fits(file: &[u8]) -> Option<bool> {
    let mut lines = file.split_inclusive(|&byte| byte == b'\n');
    let stated = lines.find_map(|line| line.strip_prefix(PREFIX.as_bytes()))?;
    let graph = lines.skip_while(|line| line.trim_ascii() != END_OF_COMMENTS.trim().as_bytes()).skip(1);
    Some(stated.trim_ascii() == digest(graph).as_bytes())
}

/// It is the same with any line endings and comments.
fn digest<'a>(lines: impl Iterator<Item = &'a [u8]>) -> String {
    let mut hasher = blake3::Hasher::new();
    for line in lines.map(<[u8]>::trim_ascii).filter(|line| line.first().is_some_and(|&first| first != b'#'))
    {
        hasher.update(line).update(b"\n");
    }
    hasher.finalize().to_hex()[..32].to_owned()
}
