//! The best cost that this user was told for each job. It is sent with every read, so that not even a
//! later command at another peer shows a worse one. Losing it loses only that extra care.

use api::{Answer, Decimal, Status};
use std::fs;
use std::path::PathBuf;

pub fn recall(job: &str) -> Option<Decimal> {
    // Without its newline, the number may have been cut short.
    fs::read_to_string(directory()?.join(job)).ok()?.strip_suffix('\n')?.parse().ok()
}

pub fn remember(answer: &Answer) {
    let Some(directory) = directory().filter(|_| is_job_id(&answer.job)) else { return };
    let path = directory.join(&answer.job);
    let _ = match answer.cost.as_ref() {
        _ if answer.status == Status::Forgotten => fs::remove_file(path),
        Some(cost) if recall(&answer.job).as_ref() != Some(cost) => {
            fs::create_dir_all(directory).and_then(|()| fs::write(path, format!("{cost}\n")))
        }
        _ => Ok(()),
    };
}

pub fn is_job_id(text: &str) -> bool {
    text.len() == 32 && text.bytes().all(|digit| digit.is_ascii_hexdigit())
}

fn directory() -> Option<PathBuf> {
    Some(crate::home::user_directory("XDG_CACHE_HOME", ".cache")?.join("seen"))
}
