//! Reading that tells a file that is not there from one that cannot be read just now.

use protocol::MAX_PACKED_BYTES;
use rustix::io::Errno;
use std::fs::File;
use std::io::{self, Read};
use std::path::Path;
use std::time::Duration;

const BETWEEN_TRIES: Duration = Duration::from_secs(1);
const TRIES_PER_COMPLAINT: u64 = 60;

/// What no peer can have written, such as a folder, is damage, and reads as empty.
pub fn read(path: &Path) -> io::Result<Option<Vec<u8>>> {
    let whole = || {
        let (file, mut bytes) = (File::open(path)?, Vec::new());
        let length = file.metadata()?.len();
        if length <= MAX_PACKED_BYTES as u64 {
            bytes.try_reserve_exact(length as usize)?;
            file.take(MAX_PACKED_BYTES as u64).read_to_end(&mut bytes)?;
        }
        io::Result::Ok(bytes)
    };
    match whole() {
        Ok(bytes) => Ok(Some(bytes)),
        Err(error) => match Errno::from_io_error(&error) {
            Some(Errno::NOENT) => Ok(None),
            Some(Errno::ISDIR | Errno::LOOP) => Ok(Some(Vec::new())),
            _ => Err(error),
        },
    }
}

/// Waits until it can be read. A peer that started without it would speak for a disk that it has not seen, and write over it.
pub fn read_at_start(path: &Path) -> Option<Vec<u8>> {
    for tries in 0u64.. {
        match read(path) {
            Ok(bytes) => return bytes,
            Err(error) if tries.is_multiple_of(TRIES_PER_COMPLAINT) => tracing::error!(
                "cannot read {}: {error}. This peer starts once it can. If the file is beyond repair, put an empty one in its place",
                path.display()
            ),
            Err(_) => {}
        }
        std::thread::sleep(BETWEEN_TRIES);
    }
    None
}
