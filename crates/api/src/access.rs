//! Roles, and the names that credentials are revoked by.

use serde::{Deserialize, Serialize};
use std::fmt;
use std::str::FromStr;
use utoipa::ToSchema;

/// Each may do all that the ones before it may.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// Reads every job, the fleet and its metrics.
    Reader,
    /// Submits jobs, and cancels and resumes its own.
    Planner,
    /// Does so with anyone's, deletes and restores them, and recovers the fleet.
    Admin,
}

impl fmt::Display for Role {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(match self {
            Self::Reader => "reader",
            Self::Planner => "planner",
            Self::Admin => "admin",
        })
    }
}

impl FromStr for Role {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let roles = [Self::Reader, Self::Planner, Self::Admin];
        roles.into_iter().find(|role| role.to_string() == text).ok_or("expected reader, planner or admin")
    }
}

/// How far a revocation has come. A quorum of the keepers has it at least.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct Revoked {
    pub name: String,
    pub serial: String,
    /// How many have it on their disks.
    pub peers: usize,
    /// Peers that are dead, cut off or revoked. They learn of it before any other news.
    pub missing: Vec<String>,
    /// Live peers of an earlier release. There are none, since a fleet is of one release.
    pub outdated: Vec<String>,
    /// The other revocations of that name, which an authority from a backup may lack.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub others: Vec<String>,
}

/// A header of every reply, once a machine is revoked. It changes with [`RevokedMachines`].
pub const REVOKED_MACHINES: &str = "gridwise-revoked-machines";

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct RevokedMachines {
    pub verifier: crate::Verifier,
    /// As the authority signed them.
    pub revocations: Vec<String>,
}
