use super::*;
use crate::Effect;
use crate::base::message::Envelope;
use crate::base::tuning::{CHUNK_BYTES, MOST_ACTIVE_DOWNLOADS};
use crate::base::wire;
use std::time::Duration;

/// How long it takes to fetch a batch of files that a dead peer offered first, and a live one second.
fn time_to_fetch(files: u8, dead: PeerId, live: PeerId) -> Duration {
    let (mut downloads, mut out) = (Downloads::default(), Outbox::for_test(0, 0));
    let (start, file) = (out.now(), vec![0; 10 * CHUNK_BYTES]);
    for number in 0..files {
        let job = crate::Digest::of(&[number]);
        [dead, live].into_iter().for_each(|source| downloads.offer(job, BlobId::of(&file), source, &out));
    }
    while !downloads.active.is_empty() {
        out.begin_tick();
        downloads.advance(|_| false, &Overlay::default(), &mut out);
        let mut wake = out.next_tick();
        for effect in out.take_effects() {
            if let Effect::Send { to, message, .. } = effect
                && to == live.address
                && let Some(Envelope { body: Body::WantChunk { job, blob, index }, .. }) =
                    wire::decode(&message)
            {
                downloads.on_chunk(job, blob, index, vec![0; CHUNK_BYTES], &mut out);
                wake = out.now();
            }
        }
        out.set_time(wake);
    }
    out.since(start)
}

#[test]
fn a_long_history_is_copied_a_few_files_at_a_time() {
    let (mut downloads, mut out) = (Downloads::default(), Outbox::for_test(0, 0));
    let blob = BlobId::of(&[]);
    for job in (0..1000u32).map(|number| crate::Digest::of(&number.to_le_bytes())) {
        downloads.offer(job, blob, PeerId::for_test(0, 1), &out);
        downloads.rank(job, blob, Purpose { need: Need::Copy, ..Purpose::default() }, &out);
    }
    for _ in 0..1000 {
        downloads.advance(|_| false, &Overlay::default(), &mut out);
        assert!(downloads.active.len() <= MOST_ACTIVE_DOWNLOADS);
        let asked = downloads.active.iter().find(|(_, download)| !download.in_flight.is_empty());
        let (&(job, _), _) = asked.unwrap();
        assert!(downloads.on_chunk(job, blob, 0, Vec::new(), &mut out).is_some());
    }
}

#[test]
fn the_chunks_of_a_blob_that_nobody_offers_any_more_are_dropped() {
    let (mut downloads, mut out) = (Downloads::default(), Outbox::for_test(0, 0));
    let (job, blob) = (crate::Digest::of(&[]), BlobId::of(&vec![0; 2 * CHUNK_BYTES]));
    downloads.offer(job, blob, PeerId::for_test(1, 1), &out);
    for second in 0..60 {
        downloads.advance(|_| false, &Overlay::default(), &mut out);
        if second == 0 {
            downloads.on_chunk(job, blob, 0, vec![0; CHUNK_BYTES], &mut out);
        }
        assert!(second > 15 || downloads.active[&(job, blob)].chunks.len() == 1);
        out.set_time(out.now() + out.timing.beat);
    }
    assert!(downloads.active.is_empty());
}

#[test]
fn a_dead_source_delays_a_whole_batch_once() {
    let timing = crate::Timing::default();
    let (home, abroad) = (|number| PeerId::for_test(0, number), |site| PeerId::for_test(site, 1));
    assert_eq!(time_to_fetch(40, home(1), home(2)), timing.retry());
    assert_eq!(time_to_fetch(40, home(1), abroad(1)), timing.chunk_timeout());
    assert_eq!(time_to_fetch(40, abroad(1), PeerId::for_test(1, 2)), timing.chunk_timeout());
}
