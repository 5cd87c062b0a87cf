//! A plan or a draft, as it is stored and sent.

use crate::lp::SavedLp;
use crate::stored;
use search::tasks::Name;
use search::{Failure, Receipt, Solution};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

/// The first byte. It also covers what a solution's bytes, a code and the numbers of links mean.
pub const FORMAT: u8 = 2;

#[derive(Serialize, Deserialize)]
pub struct Blueprint {
    pub best: Solution,
    /// The plain solver's own plan or draft, unless the rule was seen to bind before it had one.
    #[serde(with = "serde_bytes")]
    pub relaxed: Option<Vec<u8>>,
    pub stage: Stage,
    /// The rest of a root that is under way.
    pub progress: Option<ByteBuf>,
}

#[derive(Serialize, Deserialize)]
pub enum Stage {
    Relaxing,
    /// The plain optimum is proved, and the best plan costs no more.
    Settled,
    /// With the parts of the checker's receipt for the root.
    Bounding {
        lp: SavedLp,
        receipt: (u64, u32),
    },
    /// Its best plan is the one that the pass began with.
    Dividing {
        outset: Outset,
        receipt: (u64, u32),
    },
}

/// What a pass of districts began with, and the outputs that it has had.
#[derive(Clone, Serialize, Deserialize)]
pub struct Outset {
    /// That had ended.
    pub passes: u32,
    #[serde(with = "serde_bytes")]
    pub state: Vec<u8>,
    /// By the name of a district's first task. Only the last of each has its bytes.
    pub outputs: Vec<(Name, ByteBuf)>,
}

impl Stage {
    pub fn receipt(&self) -> Receipt {
        match *self {
            Self::Bounding { receipt: (bound, check), .. }
            | Self::Dividing { receipt: (bound, check), .. } => Receipt::from_parts(bound, check),
            Self::Relaxing | Self::Settled => Receipt::BLANK,
        }
    }
}

impl Blueprint {
    pub fn encode(&self) -> Result<Vec<u8>, Failure> {
        stored::encode(FORMAT, self)
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, Failure> {
        if bytes.first() != Some(&1) {
            return stored::decode(FORMAT, bytes);
        }
        let (best, relaxed, stage): (_, Option<ByteBuf>, _) = stored::decode(1, bytes)?;
        Ok(Self { best, relaxed: relaxed.map(ByteBuf::into_vec), stage, progress: None })
    }
}
