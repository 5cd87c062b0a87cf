//! The real binary, in real processes, over real sockets and disks.

mod access;
mod answers;
mod certificates;
mod crashes;
mod exporting;
mod harness;
mod http;
mod jobs;
mod keys;
mod machine;
mod memory;
mod monitoring;
mod numbers;
mod planning;
mod receipts;
mod refusals;
mod resuming;
mod saves;
mod sick;
mod sites;
mod solve;
mod starting;
mod tls;
mod upgrades;
mod what_if;
mod writing;
