//! Small maps that are divided by force, held against the whole solve and the checker.

mod agreement;
mod forgeries;
mod maps;
