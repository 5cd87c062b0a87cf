//! How the collection of a certificate stands.

use serde::{Deserialize, Serialize};
use std::fmt;
use utoipa::{IntoParams, ToSchema};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "stage", rename_all = "snake_case")]
pub enum Collection {
    /// From the peers that made the fragments, while what has yet to arrive is searched again. Both figures are bytes.
    Fetching {
        fetched: u64,
        listed: u64,
    },
    /// What was lost or out of reach is being searched again.
    Searching,
    Ready {
        bytes: u64,
    },
}

impl fmt::Display for Collection {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Fetching { fetched, listed } => {
                write!(
                    formatter,
                    "collecting the proof, {} of {} MiB",
                    fetched.min(listed) >> 20,
                    listed >> 20
                )
            }
            Self::Searching => write!(formatter, "searching again what was lost of the proof"),
            Self::Ready { bytes } => write!(formatter, "downloading the proof, {} MiB", bytes >> 20),
        }
    }
}

/// The default is everything.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ByteRange {
    pub offset: Option<u64>,
    pub length: Option<u64>,
}
