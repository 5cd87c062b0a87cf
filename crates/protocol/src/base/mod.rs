//! What every layer uses: the contract with the host, messages and the values in them, the clock, and the constants.
//! Nothing here decides what a peer does next.

pub mod activity;
pub mod bookmark;
pub mod claims;
pub mod client;
pub mod codec;
pub mod config;
pub mod disk_format;
pub mod epoch;
pub mod epochs;
pub mod holder;
pub mod host;
pub mod inventory;
pub mod job_set;
pub mod load;
pub mod looks;
pub mod manifest;
pub mod message;
pub mod names;
pub mod outbox;
pub mod outcome;
pub mod priority;
pub mod read_backs;
mod reads;
pub mod record;
mod router;
pub mod snapshot;
pub mod spec;
pub mod sweeps;
pub mod task;
pub mod timing;
pub mod trie_bytes;
pub mod tuning;
pub mod units;
pub mod verdict;
pub mod wire;
pub mod writes;
