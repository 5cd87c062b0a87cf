//! Where the jobs' files are, and whether some machines may be wiped.

use serde::{Deserialize, Serialize};
use std::time::Duration;
use utoipa::{IntoParams, ToSchema};

/// A question about a wipe waits this long for the other machines to read back their copies. They go on after it.
pub const READ_BACK_WAIT: Duration = Duration::from_secs(22);

/// By the word of the keepers and gateways that answer, a moment ago.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Copies {
    /// How many jobs there are, but for the forgotten.
    pub jobs: usize,
    /// Those whose files would be lost with one site. A fleet of one site names none.
    pub in_one_site: Vec<String>,
    /// Those whose files no disk within reach has.
    pub nowhere: Vec<String>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct WipeParameters {
    /// Names, identities or addresses, with commas between them.
    pub machines: Option<String>,
    /// All the machines of these sites, with commas between them.
    pub sites: Option<String>,
    /// Wait for up to so many seconds, at most 60, until they may be wiped.
    pub wait: Option<f64>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Wipe {
    /// Whether all of them may lose their disks at once, now.
    pub may_wipe: bool,
    /// The names of the machines that this is about.
    pub machines: Vec<String>,
    /// Why not.
    pub reasons: Vec<String>,
}
