//! One program, so that it is linked once.

mod estimate;
mod outlook;
mod receipts;
mod synthetic;
mod trie;
mod walk;
