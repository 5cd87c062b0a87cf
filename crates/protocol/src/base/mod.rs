//! What every layer uses.

pub mod chore;
pub mod client;
pub mod codec;
pub mod config;
pub mod host;
pub mod message;
pub mod names;
pub mod outbox;
pub mod record;
pub mod spec;
pub mod verdict;
