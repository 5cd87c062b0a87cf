//! The settings that travel in a job's options.

use super::refusal::{Outcome, bad_input};
use crate::loader::JobSettings;
use protocol::JobOptions;

pub fn settings(options: &JobOptions) -> Outcome<JobSettings> {
    JobSettings::decode(&options.settings).map_err(bad_input)
}
