//! Runs and times one client's command.

use super::Bench;
use anyhow::Result;
use serde_json::Value;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};
use std::{fs, thread};
use tempfile::NamedTempFile;

/// How long after its limit a command may take to print its best.
pub const GRACE: Duration = Duration::from_secs(10);

/// What a command printed.
pub struct Reply {
    pub text: String,
    pub last_error: String,
    /// From the command's start to its end, so reading the file counts.
    pub time: Duration,
    /// The lab ended it, since it was over its time.
    pub cut_off: bool,
}

impl Reply {
    pub fn field(&self, key: &str) -> Value {
        serde_json::from_str::<Value>(&self.text).map_or(Value::Null, |answer| answer[key].clone())
    }

    /// A batch's answers come in any order. A file that has none gets an empty one.
    pub fn of_each(&self, files: &[PathBuf]) -> Vec<Self> {
        let with = |text: &str| Self { text: text.into(), last_error: self.last_error.clone(), ..*self };
        let mut answers: Vec<_> = self.text.lines().map(with).map(|it| (it.field("name"), it)).collect();
        let mut take = |file: &PathBuf| {
            let stem = file.file_stem()?.to_str();
            let place = answers.iter().position(|(name, _)| name.as_str() == stem)?;
            Some(answers.remove(place).1)
        };
        files.iter().map(|file| take(file).unwrap_or_else(|| with(""))).collect()
    }
}

/// `solve` or `submit`, with the flags that they share.
pub fn command(bench: &Bench, name: &str) -> Command {
    let mut command = bench.binary.command(name);
    command.args(["--json", "--time-limit", &bench.time_limit.as_secs_f64().to_string()]);
    // Not the flag, which an older `--binary` would not know.
    command.env("GRIDWISE_NO_VERIFY", bench.no_verify.to_string());
    command
}

/// `tick` gets the process's id, while it runs.
pub fn time(mut command: Command, dir: &Path, limit: Duration, mut tick: impl FnMut(u32)) -> Result<Reply> {
    let (output, errors) = (NamedTempFile::new_in(dir)?, NamedTempFile::new_in(dir)?);
    command.stdout(output.reopen()?).stderr(errors.reopen()?);
    let start = Instant::now();
    let mut child = command.spawn()?;
    let cut_off = loop {
        if child.try_wait()?.is_some() {
            break false;
        }
        if start.elapsed() > limit {
            child.kill()?;
            child.wait()?;
            break true;
        }
        tick(child.id());
        // Hundreds of these may wait at once.
        thread::sleep((start.elapsed() / 200).clamp(Duration::from_millis(1), Duration::from_millis(50)));
    };
    let time = start.elapsed();
    let last_error = fs::read_to_string(errors)?.lines().last().unwrap_or("nothing was printed").into();
    Ok(Reply { time, cut_off, last_error, text: fs::read_to_string(output)? })
}
