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
    pub errors: String,
    /// From the command's start to its end, so reading the file counts.
    pub time: Duration,
    /// The lab ended it, since it was over its time.
    pub cut_off: bool,
}

impl Reply {
    pub fn field(&self, key: &str) -> Value {
        serde_json::from_str::<Value>(&self.text).map_or(Value::Null, |answer| answer[key].clone())
    }

    pub fn last_error(&self) -> &str {
        self.errors.lines().last().unwrap_or("nothing was printed")
    }

    /// A batch's answers come in any order. A file that has none gets an empty one, and the errors that name it, if any do.
    pub fn of_each(&self, files: &[PathBuf]) -> Vec<Self> {
        let with = |text: &str, errors: &str| Self { text: text.into(), errors: errors.into(), ..*self };
        let mut answers: Vec<_> =
            self.text.lines().map(|text| with(text, "")).map(|it| (it.field("name"), it)).collect();
        let take = |file: &PathBuf| {
            let stem = file.file_stem().unwrap_or_default().to_string_lossy();
            if let Some(place) = answers.iter().position(|(name, _)| *name == *stem) {
                return answers.remove(place).1;
            }
            let starts = [format!("error: {stem}:"), format!("error: {}", file.display()), "error:".into()];
            let own =
                starts.iter().find_map(|start| self.errors.lines().rfind(|line| line.starts_with(start)));
            with("", own.unwrap_or(&self.errors))
        };
        files.iter().map(take).collect()
    }
}

/// `solve` or `submit`, with the flags that they share.
pub fn command(bench: &Bench, name: &str) -> Command {
    let mut command = bench.binary.command(name);
    command.args(["--json", "--time-limit", &bench.time_limit.as_secs_f64().to_string()]);
    command.args(bench.gap.iter().flat_map(|gap| ["--gap", gap]));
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
    Ok(Reply { time, cut_off, errors: fs::read_to_string(errors)?, text: fs::read_to_string(output)? })
}

#[test]
fn each_file_of_a_batch_is_given_its_own_error() {
    let errors = "error: a: too large\nerror: b: no quorum\nc: optimal\n".into();
    let batch = Reply { text: r#"{"name":"c"}"#.into(), errors, time: Duration::ZERO, cut_off: false };
    let each = batch.of_each(&["a.stp", "b.stp", "c.stp"].map(PathBuf::from));
    assert_eq!([each[0].last_error(), each[1].last_error()], ["error: a: too large", "error: b: no quorum"]);
    assert_eq!(each[2].text, batch.text);
}
