//! Times, which are written in seconds.

use anyhow::{Result, ensure};
use serde::Deserialize;
use std::time::Duration;

/// Written as a number of seconds.
#[derive(Clone, Copy, Debug, Default, Deserialize)]
#[serde(try_from = "f64")]
pub struct Delay(pub Duration);

impl Delay {
    pub fn two_seconds() -> Self {
        Self(Duration::from_secs(2))
    }
}

impl TryFrom<f64> for Delay {
    type Error = anyhow::Error;

    fn try_from(seconds: f64) -> Result<Self> {
        parse_seconds(&seconds.to_string()).map(Self)
    }
}

/// Up to a year, so that adding it to the clock cannot overflow.
pub fn parse_seconds(text: &str) -> Result<Duration> {
    let time = Duration::try_from_secs_f64(text.parse()?)?;
    ensure!(time.as_secs() < 366 * 24 * 3600, "{text} seconds is too long");
    Ok(time)
}
