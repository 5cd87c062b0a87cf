//! Which of a file's layers or sheets is meant.

use crate::error::quote_all;

pub const EXCHANGES: &str = "exchanges";

/// The name to look for: the flag's own if the file has one like it, and else that of its purpose.
pub fn usual<'a>(names: &[String], flag: &'a str, purpose: &'a str) -> &'a str {
    // All sites would become exchanges.
    let is_meant = flag == EXCHANGES || names.iter().any(|own| own.to_lowercase().contains(flag));
    if is_meant { flag } else { purpose }
}

/// The layer or sheet that was asked for, or the only one, or the one with the usual name. Beside `sites (2)`, that one
/// may be half of them.
pub fn choose(noun: &str, names: &[String], asked: Option<&str>, usual: &str) -> Result<usize, String> {
    let wanted = asked.unwrap_or(usual).to_lowercase();
    let fits = |name: String| name == wanted || (asked.is_none() && name.contains(usual));
    let fitting: Vec<_> = (0..names.len()).filter(|&place| fits(names[place].to_lowercase())).collect();
    match fitting[..] {
        _ if asked.is_none() && names.len() == 1 => Ok(0),
        [only] if names[only].to_lowercase() == wanted => Ok(only),
        _ => Err(format!("choose a {noun}, as FILE:{}, from {}", noun.to_uppercase(), quote_all(names))),
    }
}
