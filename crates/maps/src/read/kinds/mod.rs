//! Which of a layer's features are there: cable that is built, lines that are roads, and sites that stand.
//!
//! A column is read by a published schema, by our own documented words, or as the user says. Any other that sorts the features
//! into a few kinds may tell just that, in whatever language, so the user is asked once. `journal/asking-once.md` says why.

mod answers;
mod blanks;
mod census;
mod opened;
mod question;
mod reading;
mod roles;
mod sieve;

pub use answers::{check_used, is_about};
pub use census::with_folders;
pub use question::{in_words, of_tariffs};
pub use reading::is_about_works;
pub use roles::Setting;
pub use sieve::{Saying, Sieve, Status};
