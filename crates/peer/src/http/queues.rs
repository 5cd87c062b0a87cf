//! Each credential's own queues. A user who asks for much at once waits for nobody else, and nobody else for them.

use super::caller::credential;
use crate::background::threads_per_user;
use crate::memory::{MIB, Memory};
use crate::turns::{Turn, Turns};
use api::{Serial, Upload};
use protocol::JobOptions;

const AT_ONCE: u32 = 4;
/// A file with less text is read in a few hundredths of a second.
const SMALL_FILE_BYTES: u64 = MIB;
/// About what reading a map takes, for each byte of its text.
const MEMORY_PER_BYTE: u64 = 10;
const KIB: u64 = 1 << 10;
/// A job's options, its entry or its answer, and their JSON.
const KIB_PER_LISTED_JOB: u64 = 2;

pub struct Queues {
    threads: Turns<Option<Serial>>,
    /// These leave a thread over, so that a small upload waits for no batch. They count KiB, up to two shares.
    large_uploads: Turns<Option<Serial>>,
    /// What one counts for. Each core may read one if there is the memory, and three may in any case.
    upload_weights: [u64; 2],
    small_uploads: Turns<Option<Serial>>,
    imports: Turns<Option<Serial>>,
    /// These two count KiB, up to the user's share of the memory. So small ones never wait, and large ones go one by one.
    files: Turns<Option<Serial>>,
    lists: Turns<Option<Serial>>,
    /// All users' together, in two shares. Each has at most one share ahead of another's turn.
    edges: Turns<()>,
}

impl Queues {
    pub fn new(memory: &Memory) -> Self {
        Self::with_threads(threads_per_user(), memory)
    }

    fn with_threads(threads: u32, memory: &Memory) -> Self {
        let share = u32::try_from(memory.share() / KIB).unwrap_or(u32::MAX);
        let ([files, lists], edges) = ([share; 2].map(Turns::new), Turns::new(share.saturating_mul(2)));
        let [small_uploads, imports] = [AT_ONCE; 2].map(Turns::new);
        let for_uploads = share.saturating_mul(2);
        let upload_weights = [threads, AT_ONCE].map(|count| u64::from(for_uploads / (count - 1)));
        let [threads, large_uploads] = [threads, for_uploads].map(Turns::new);
        Self { threads, large_uploads, upload_weights, small_uploads, imports, files, lists, edges }
    }

    pub async fn for_a_thread(&self) -> Turn {
        self.threads.wait(credential()).await
    }

    /// For one that has arrived to be read.
    pub async fn for_an_upload(&self, body: &[u8]) -> Turn {
        let ([least, most], bytes) = (self.upload_weights, Upload::apparent_bytes(body));
        if bytes <= SMALL_FILE_BYTES {
            return self.small_uploads.wait(credential()).await;
        }
        self.large_uploads.wait_for(credential(), (bytes / KIB * MEMORY_PER_BYTE).clamp(least, most)).await
    }

    /// Or for a variant.
    pub async fn for_an_import(&self) -> Turn {
        self.imports.wait(credential()).await
    }

    /// For a reply that is made from the job's file, and so takes about as much as reading that.
    pub async fn for_the_file(&self, job: &JobOptions) -> Turn {
        self.files.wait_for(credential(), u64::from(job.needs.to_read) * MIB / KIB).await
    }

    /// For listing those of an answer, which takes no room. A small file needs no turn.
    pub async fn for_edges(&self, job: &JobOptions) -> Option<Turn> {
        let bytes = u64::from(job.needs.to_read) * MIB;
        if bytes > MIB { Some(self.edges.wait_for((), bytes / KIB).await) } else { None }
    }

    pub async fn for_a_list(&self, jobs: usize) -> Turn {
        self.lists.wait_for(credential(), jobs as u64 * KIB_PER_LISTED_JOB).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures_util::FutureExt;

    #[test]
    fn a_small_upload_finds_a_turn_and_a_thread_beside_a_batch() {
        let queues = Queues::new(&Memory::new(1024 * MIB));
        let read =
            |body: &[u8]| queues.for_an_upload(body).now_or_never().zip(queues.for_a_thread().now_or_never());
        let large = Upload::new(&b"E 1 2 1\n".repeat(200_000)).unwrap().0;
        let batch = Vec::from_iter(std::iter::from_fn(|| read(&large)));
        assert!(!batch.is_empty() && read(b"E 1 2 1\n").is_some());
    }

    #[test]
    fn a_batch_is_read_on_all_cores_unless_memory_is_short() {
        let large = Upload::new(&b"E 1 2 1\n".repeat(200_000)).unwrap().0;
        let at_once = |threads, budget| {
            let queues = Queues::with_threads(threads, &Memory::new(budget * MIB));
            Vec::from_iter(std::iter::from_fn(|| queues.for_an_upload(&large).now_or_never())).len()
        };
        assert_eq!([at_once(9, 8192), at_once(33, 8192), at_once(33, 128)], [8, 32, 3]);
    }
}
