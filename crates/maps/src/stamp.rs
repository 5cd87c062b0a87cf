//! A digest of an instance's graph and sites, in a comment before them. It shows whether they are still those that its legend
//! tells of, or were edited by hand.

const PREFIX: &str = "#stamp ";
const GRAPH: &str = "\nSECTION Graph";
const END_OF_COMMENTS: &str = "END\n";

/// `file` is as a draft writes it.
pub fn add(file: &mut String) {
    if let Some(start) = file.find(GRAPH) {
        let line = format!("{PREFIX}{}\n", digest(&file.as_bytes()[start..]));
        file.insert_str(start - END_OF_COMMENTS.len(), &line);
    }
}

/// `None` for a file that has none.
pub fn fits(file: &[u8]) -> Option<bool> {
    let mut lines = file.split_inclusive(|&byte| byte == b'\n');
    let mut start = 0;
    let stated = lines.find_map(|line| {
        start += line.len();
        line.strip_prefix(PREFIX.as_bytes())
    })?;
    let rest = file[start..].strip_prefix(END_OF_COMMENTS.trim().as_bytes()).unwrap_or_default();
    Some(stated.trim_ascii() == digest(rest).as_bytes())
}

/// It is the same with any line endings.
fn digest(text: &[u8]) -> String {
    let mut hasher = blake3::Hasher::new();
    for line in text.split(|&byte| byte == b'\n').map(<[u8]>::trim_ascii).filter(|line| !line.is_empty()) {
        hasher.update(line).update(b"\n");
    }
    hasher.finalize().to_hex()[..32].to_owned()
}
