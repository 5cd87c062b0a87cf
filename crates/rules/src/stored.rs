//! A plan's bytes: the number of its format, and then the plan.

use search::Failure;
use serde::Serialize;
use serde::de::DeserializeOwned;

pub fn encode(format: u8, plan: &impl Serialize) -> Result<Vec<u8>, Failure> {
    postcard::to_stdvec(&(format, plan)).map_err(|error| Failure(format!("cannot encode the plan: {error}")))
}

pub fn decode<T: DeserializeOwned>(format: u8, bytes: &[u8]) -> Result<T, Failure> {
    let Some(bytes) = bytes.strip_prefix(&[format]) else {
        return Err(Failure(format!("the plan is not in format {format}, which this release reads")));
    };
    postcard::from_bytes(bytes).map_err(|error| Failure(format!("cannot decode the plan: {error}")))
}

pub fn foreign() -> Failure {
    Failure("the plan is not for this instance".into())
}
