//! A longest route, as a legend and a file state it.

use crate::ImportError;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// A file counts lengths in millimetres, in 32 bits.
const METRES: std::ops::RangeInclusive<f64> = 1.0..=4e6;

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Limit {
    pub metres: f64,
    pub too_far: Option<TooFar>,
}

/// What becomes of a site that must be served, though its shortest route is over the limit.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TooFar {
    /// It may have 1.1 times that route.
    Serve,
    Leave,
}

/// What became of a site that is too far.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Fate {
    Served,
    LeftOut,
    /// It was optional.
    Forgone,
    /// The same, and its edges went to this vertex, so that cable can pass it on the way to one that is served.
    Bypassed(u32),
}

/// In millimetres.
#[derive(Clone)]
pub struct Routes {
    pub limit: u32,
    /// Any edges after these have none.
    pub lengths: Vec<u32>,
    pub allowances: BTreeMap<usize, u32>,
}

impl Limit {
    /// Of the two flags.
    pub fn of(metres: Option<f64>, too_far: Option<TooFar>) -> Result<Option<Self>, ImportError> {
        match metres {
            Some(metres) if METRES.contains(&metres) => Ok(Some(Self { metres, too_far })),
            Some(_) => {
                Err(ImportError(format!("--max-route is from {} to {} m", METRES.start(), METRES.end())))
            }
            None if too_far.is_some() => Err(ImportError("--too-far is only for --max-route".into())),
            None => Ok(None),
        }
    }

    /// Plans show whole centimetres, and none of those may be over it.
    pub fn millimetres(self) -> u32 {
        10 * (100.0 * self.metres + 1e-6) as u32
    }
}

impl std::str::FromStr for TooFar {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match text {
            "serve" => Ok(Self::Serve),
            "leave" => Ok(Self::Leave),
            _ => Err("--too-far is `serve` or `leave`".into()),
        }
    }
}
