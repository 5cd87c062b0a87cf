//! Long messages between sites are compressed. journal/slow-links.md has what that gains for each kind.

use protocol::{Bytes, MAX_MESSAGE_BYTES, WIRE_VERSION};

/// A shorter one is a single packet anyway.
const LEAST_BYTES: usize = 1200;
/// It is some fifty times as fast as a slow link, and runs on the protocol's thread.
const LEVEL: i32 = 1;
const MAGIC: [u8; 4] = zstd::zstd_safe::MAGICNUMBER.to_le_bytes();
const _: () = assert!(MAGIC[0] != WIRE_VERSION, "a plain message begins with its version");

pub fn compress(message: Bytes) -> Bytes {
    let packed = (message.len() >= LEAST_BYTES).then(|| zstd::bulk::compress(&message, LEVEL).ok()).flatten();
    packed.filter(|packed| packed.len() < message.len()).map_or(message, Bytes::from)
}

/// `None` if it is damaged, or longer than a message may be.
pub fn expand(message: Bytes) -> Option<Bytes> {
    if !message.starts_with(&MAGIC) {
        return Some(message);
    }
    let length = usize::try_from(zstd::zstd_safe::get_frame_content_size(&message).ok()??).ok()?;
    (length <= MAX_MESSAGE_BYTES).then(|| zstd::bulk::decompress(&message, length).ok())?.map(Bytes::from)
}

#[test]
fn a_message_comes_back_as_it_was_and_never_grows() {
    let mut noise = vec![0; 40_000];
    blake3::Hasher::new().finalize_xof().fill(&mut noise);
    for (body, most) in [(vec![7; 100], 101), (vec![7; 40_000], 100), (noise, 40_001)] {
        let message = Bytes::from([&[WIRE_VERSION], &body[..]].concat());
        let sent = compress(message.clone());
        assert!(sent.len() <= most && expand(sent) == Some(message));
    }
    let too_long = compress(vec![WIRE_VERSION; MAX_MESSAGE_BYTES + 1].into());
    assert_eq!([expand(too_long[..20].into()), expand(too_long)], [None, None]);
}
