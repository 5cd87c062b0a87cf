//! What makes a whole file unusable.

/// An error quotes no more of a cell than this.
const QUOTED_LETTERS: usize = 40;
const LISTED_FAULTS: usize = 5;
const LISTED_NAMES: usize = 20;

/// Names the file, and the row and the column or the feature and the property. What a file holds cannot steer a terminal.
#[derive(Debug, thiserror::Error)]
#[error("{}", .0.replace(|letter: char| letter.is_control() && letter != '\n', " "))]
pub struct ImportError(pub(crate) String);

impl ImportError {
    pub(crate) fn in_file(name: &str, fault: impl std::fmt::Display) -> Self {
        Self(format!("{name}: {fault}"))
    }
}

pub fn quote(text: &str) -> String {
    let letters = text.chars().map(|letter| if letter.is_control() { ' ' } else { letter });
    format!("`{}`", letters.take(QUOTED_LETTERS).collect::<String>())
}

/// All of them, unless any is bad. The error then has the first few, and their count.
pub fn all_or_faults<T>(
    outcomes: impl Iterator<Item = Result<T, ImportError>>,
) -> Result<Vec<T>, ImportError> {
    let (mut all, mut faults, mut count) = (Vec::new(), Vec::new(), 0);
    for outcome in outcomes {
        match outcome {
            Ok(good) => all.push(good),
            Err(ImportError(fault)) => {
                count += 1;
                faults.extend((count <= LISTED_FAULTS).then_some(fault));
            }
        }
    }
    faults.extend((count > LISTED_FAULTS).then(|| format!("In all, {count} cannot be read.")));
    if count == 0 { Ok(all) } else { Err(ImportError(faults.join("\n"))) }
}

/// The first few, each in quotes.
pub fn quote_all(texts: impl IntoIterator<Item = impl AsRef<str>>) -> String {
    first_few(texts.into_iter().map(|text| quote(text.as_ref())))
}

pub fn first_few(mut all: impl Iterator<Item = String>) -> String {
    let listed = Vec::from_iter(all.by_ref().take(LISTED_NAMES)).join(", ");
    match all.count() {
        0 => listed,
        more => format!("{listed} and {more} more"),
    }
}
