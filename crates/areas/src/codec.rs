//! How tasks, bookmarks and plans become bytes.

use search::Failure;
use serde::Serialize;
use serde::de::DeserializeOwned;

pub fn encode(value: &impl Serialize) -> Vec<u8> {
    let plain = postcard::to_stdvec(value).expect("it holds only numbers and lists");
    zstd::bulk::compress(&plain, 1).expect("memory takes any write")
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Failure> {
    let plain = zstd::decode_all(bytes).map_err(|_| damaged())?;
    postcard::from_bytes(&plain).map_err(|_| damaged())
}

pub fn damaged() -> Failure {
    Failure("the work on a map's areas is damaged, or is for another map".into())
}
