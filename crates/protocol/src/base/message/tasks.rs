//! Between the peer that holds a job's presolve, its **planner**, and the helpers that run its tasks.

use super::Patched;
use crate::base::snapshot::NamedOutput;
use crate::{BlobId, Digest, Lane, PeerId};
use search::Cost;
use search::tasks::Name;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

#[derive(Debug, Serialize, Deserialize)]
pub enum Tasks {
    /// The planner has tasks to give. It may know only the gateways of another site, so those pass this on to `more` peers.
    Offer {
        planner: PeerId,
        more: u32,
    },
    /// A helper has so many threads for the job. It renews the leases of the tasks that it holds, and gives others back.
    Ask {
        threads: u32,
        held: Vec<Name>,
        /// Those of them whose blocks have yet to come.
        awaited: Vec<Name>,
        returned: Vec<Name>,
    },
    /// From the planner of this boot.
    Give {
        boot: u32,
        name: Name,
        kind: String,
        inputs: Vec<Input>,
        threads: u32,
    },
    Withdraw(Name),
    /// The planner of this boot has them, or is being sent them.
    Outputs(u32, Vec<NamedOutput>),
    /// The planner of this boot asks for those that earlier jobs or planners have left.
    WantOutputs(u32, Vec<Name>),
    /// To the planner's deputy, a few times a beat.
    Appointment(Appointment),
    /// Its answer.
    Following(Following),
    /// A tree for it to verify.
    Second(Box<Patched>),
    Dismissal,
    /// The planner of this boot has taken over from the one that gave this task.
    Adopt(u32, Name),
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Appointment {
    pub boot: u32,
    /// Of the planner's claim.
    pub generation: u32,
    /// As in its [`Means`](crate::Means). A presolve may divide its work by that.
    pub helpers: u32,
    /// Who runs the tasks that would be dear to begin again.
    pub leases: Vec<(Name, PeerId)>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Following {
    /// The cost of the deputy's best tree, if it has verified that. `None` until it has parsed the file.
    pub verified: Option<Cost>,
    pub is_reading: bool,
    /// Of the trees that it could be sent a patch to.
    pub bases: Vec<Digest>,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Input {
    Enclosed(ByteBuf),
    /// One that is large, or shared by several tasks. A helper that lacks it fetches it from the `source`.
    Named {
        id: BlobId,
        source: PeerId,
    },
}

impl Tasks {
    pub fn lane(&self) -> Lane {
        match self {
            Self::Give { .. } | Self::Outputs(..) | Self::Second(_) => Lane::Bulk,
            _ => Lane::Urgent,
        }
    }
}
