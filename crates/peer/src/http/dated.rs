//! A ticket with the time of its issue.

use protocol::Ticket;
use serde::{Deserialize, Serialize};

/// The time is part of the ticket, so that a retry at another peer makes the same job. It only orders lists.
#[derive(Clone, Serialize, Deserialize)]
pub struct Dated {
    pub ticket: Ticket,
    /// Since 1970.
    pub milliseconds: u64,
}
