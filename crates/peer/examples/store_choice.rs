//! One file a key against redb: the time of a small synced write, and what damage to the disk costs.

use gridwise_peer::store::Store;
use protocol::{Digest, Key};
use rand::{Rng, SeedableRng};
use redb::{Database, ReadableDatabase, TableDefinition};
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Instant;
use std::{fs, thread};

const TABLE: TableDefinition<&str, &[u8]> = TableDefinition::new("records");

trait Backend: Sync + Sized {
    fn open(path: &Path) -> Option<Self>;
    fn put(&self, key: Key, value: &[u8]);
    fn get(&self, key: Key) -> Option<Vec<u8>>;
}

impl Backend for Store {
    fn open(path: &Path) -> Option<Self> {
        Some(Store::open(path, "fleet").ok()?.0)
    }

    fn put(&self, key: Key, value: &[u8]) {
        self.write(key, value).unwrap();
    }

    fn get(&self, key: Key) -> Option<Vec<u8>> {
        Some(self.read(key)?.to_vec())
    }
}

impl Backend for Database {
    fn open(path: &Path) -> Option<Self> {
        Database::create(path.join("redb")).ok()
    }

    fn put(&self, key: Key, value: &[u8]) {
        let transaction = self.begin_write().unwrap();
        transaction.open_table(TABLE).unwrap().insert(&*key.to_string(), value).unwrap();
        transaction.commit().unwrap();
    }

    fn get(&self, key: Key) -> Option<Vec<u8>> {
        Some(self.begin_read().ok()?.open_table(TABLE).ok()?.get(&*key.to_string()).ok()??.value().to_vec())
    }
}

fn key(index: u8) -> Key {
    Key::Job(Digest([index; 16]))
}

fn latency<B: Backend>(writers: u8, beside_large: bool) -> String {
    let directory = tempfile::tempdir().unwrap();
    let (store, done) = (&B::open(directory.path()).unwrap(), AtomicBool::new(false));
    let mut times: Vec<f64> = thread::scope(|scope| {
        scope.spawn(|| {
            while beside_large && !done.load(Ordering::Relaxed) {
                store.put(key(255), &vec![7; 20 << 20]);
                thread::sleep(std::time::Duration::from_millis(5));
            }
        });
        let write = move |index| {
            thread::sleep(std::time::Duration::from_millis(10));
            let started = Instant::now();
            store.put(key(index), &[1; 6000]);
            started.elapsed().as_secs_f64() * 1e3
        };
        let threads: Vec<_> =
            (0..writers).map(|index| scope.spawn(move || [index; 100].map(write))).collect();
        let times = threads.into_iter().flat_map(|thread| thread.join().unwrap()).collect();
        done.store(true, Ordering::Relaxed);
        times
    });
    times.sort_by(f64::total_cmp);
    format!("median {:.1} ms, 90th {:.1} ms", times[times.len() / 2], times[times.len() * 9 / 10])
}

/// Damages one file of a store of 40 records, 100 times over.
fn damage<B: Backend>(truncate: bool) -> String {
    let mut random = rand_pcg::Pcg64::seed_from_u64(1);
    let original = tempfile::tempdir().unwrap();
    let store = B::open(original.path()).unwrap();
    (0..40).for_each(|index| store.put(key(index), &[index + 1; 6000]));
    let files = fs::read_dir(original.path()).unwrap().map(|entry| entry.unwrap());
    let files: Vec<_> = files.map(|entry| (entry.file_name(), fs::read(entry.path()).unwrap())).collect();
    let (mut lost, mut lost_all, mut panics) = (0, 0, 0);
    for _ in 0..100 {
        let mut files = files.clone();
        files.retain(|(_, bytes)| !bytes.is_empty());
        let victim = random.random_range(0..files.len());
        let bytes = &mut files[victim].1;
        let written: Vec<_> = (0..bytes.len() / 512).filter(|sector| bytes[sector * 512] != 0).collect();
        let start = 512 * written[random.random_range(0..written.len())];
        if truncate {
            bytes.truncate(start)
        } else {
            random.fill(&mut bytes[start..start + 512])
        }
        let copy = tempfile::tempdir().unwrap();
        files.iter().for_each(|(name, bytes)| fs::write(copy.path().join(name), bytes).unwrap());
        let intact = std::panic::catch_unwind(|| {
            let Some(store) = B::open(copy.path()) else { return 0 };
            (0..40)
                .filter(|&index| store.get(key(index)).is_some_and(|value| value == [index + 1; 6000]))
                .count()
        });
        panics += usize::from(intact.is_err());
        let intact = intact.unwrap_or(0);
        lost += 40 - intact;
        lost_all += usize::from(intact == 0);
    }
    format!(
        "{:.1} records lost on average, all of them {lost_all} times, {panics} panics",
        lost as f64 / 100.0
    )
}

fn report<B: Backend>(name: &str) {
    println!("{name}: alone: {}", latency::<B>(1, false));
    println!("{name}: 16 at once: {}", latency::<B>(16, false));
    println!("{name}: beside 20 MB writes: {}", latency::<B>(1, true));
    println!("{name}: a garbled sector: {}", damage::<B>(false));
    println!("{name}: a truncated file: {}", damage::<B>(true));
}

fn main() {
    std::panic::set_hook(Box::new(|_| {}));
    report::<Store>("files");
    report::<Database>("redb");
}
