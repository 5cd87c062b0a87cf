//! What a flag says of a convention, such as the coordinate system: for all files that are silent, or for one by its name.

use crate::error::quote;
use std::str::FromStr;

#[derive(Clone)]
pub struct Given<T> {
    pub(crate) bare: Option<T>,
    named: Vec<(String, T)>,
}

impl<T> From<T> for Given<T> {
    fn from(bare: T) -> Self {
        Self { bare: Some(bare), named: Vec::new() }
    }
}

/// `VALUE` or `FILE=VALUE`, or several with semicolons between them.
impl<T: FromStr<Err: ToString>> FromStr for Given<T> {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        // Well-known text has any sign between its brackets, and a PROJ string begins with `+proj=`.
        let mut depth = 0;
        let entries = text.split(|letter| {
            depth += i32::from(letter == '[') - i32::from(letter == ']');
            depth == 0 && letter == ';'
        });
        let mut given = Self { bare: None, named: Vec::new() };
        for entry in entries.map(str::trim) {
            let parse = |value: &str| value.trim().parse().map_err(|fault: T::Err| fault.to_string());
            let is_twice = match entry
                .split_once('=')
                .filter(|(file, _)| !file.starts_with('+') && !file.contains("[\""))
            {
                Some((file, value)) => {
                    let is_twice = given.named.iter().any(|own| own.0 == file.trim());
                    given.named.push((file.trim().into(), parse(value)?));
                    is_twice
                }
                None => given.bare.replace(parse(entry)?).is_some(),
            };
            if is_twice {
                return Err(format!(
                    "{} is a second value; name the file of each, as FILE=VALUE",
                    quote(entry)
                ));
            }
        }
        Ok(given)
    }
}

fn is_called(file: &str, name: &str) -> bool {
    !name.is_empty() && std::path::Path::new(file).ends_with(name.trim_start_matches("./"))
}

impl<T> Given<T> {
    /// This beats whatever the file says.
    pub(crate) fn named(&self, file: &str) -> Option<&T> {
        let fitting = self.named.iter().filter(|(name, _)| is_called(file, name));
        fitting.max_by_key(|(name, _)| name.len()).map(|(_, value)| value)
    }

    /// A name that none of these files has.
    pub(crate) fn stranger(&self, files: &[&str]) -> Option<&str> {
        self.named
            .iter()
            .map(|(name, _)| &**name)
            .find(|name| !files.iter().any(|file| is_called(file, name)))
    }
}
