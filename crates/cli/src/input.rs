//! Instance files, and the values of flags.

use anyhow::{Context, Result, ensure};
use peer::loader::Loaded;
use serde::de::DeserializeOwned;
use std::io::Read;
use std::path::Path;
use std::time::Duration;
use steiner::Settings;
use steiner::format::{Rounding, start};

/// Of a file that stays on this machine, where nothing holds it but one buffer. The limits on vertices and edges come first, unless
/// its sites have outlines or many columns. A fleet takes less.
pub const MAX_FILE_BYTES: u64 = 16 << 30;

#[derive(clap::Args)]
pub struct Threads {
    /// How many threads to work on [default: all cores]
    #[arg(long, value_name = "N", env = "GRIDWISE_THREADS", value_parser = clap::value_parser!(u16).range(1..))]
    threads: Option<u16>,
}

impl Threads {
    pub fn count(&self) -> usize {
        self.threads.map_or_else(|| std::thread::available_parallelism().map_or(1, Into::into), Into::into)
    }
}

pub struct Input {
    pub name: String,
    /// The file, and the section that goes in front of it for a starting tree.
    pub bytes: Vec<u8>,
    pub start: Vec<u8>,
    pub loaded: Loaded,
}

impl Input {
    /// An error names the file, the line and the fault.
    pub fn read(path: &Path, settings: Settings) -> Result<Self> {
        Self::parse(path, Self::text(path)?, settings)
    }

    /// Only for its own numbers and its map. It cannot be solved.
    pub fn read_map(path: &Path) -> Result<Self> {
        Self::parse_map(path, Self::text(path)?)
    }

    pub fn parse_map(path: &Path, bytes: Vec<u8>) -> Result<Self> {
        let loaded = Loaded::read(&bytes).with_context(|| path.display().to_string())?;
        Ok(Self::new(path, bytes, loaded))
    }

    pub fn name_of(path: &Path) -> String {
        api::job_name(&path.file_stem().unwrap_or_default().to_string_lossy())
    }

    pub fn text(path: &Path) -> Result<Vec<u8>> {
        // Asking the system takes longer than a small file does.
        let is_small = std::fs::metadata(path).is_ok_and(|it| it.is_file() && it.len() < 1 << 20);
        let memory = if is_small { peer::LEAST_BUDGET } else { peer::available() };
        read_text(path, memory).with_context(|| path.display().to_string())
    }

    pub fn parse(path: &Path, bytes: Vec<u8>, settings: Settings) -> Result<Self> {
        let loaded = Loaded::parse(&bytes, settings).with_context(|| path.display().to_string())?;
        Ok(Self::new(path, bytes, loaded))
    }

    fn new(path: &Path, mut bytes: Vec<u8>, loaded: Loaded) -> Self {
        let start = bytes.drain(..start::split(&bytes).0.len()).collect();
        Self { name: Self::name_of(path), bytes, start, loaded }
    }
}

/// Refuses what surely cannot be parsed in so much memory, before the system ends the process for trying.
fn read_text(path: &Path, memory: u64) -> Result<Vec<u8>> {
    let fits = |bytes: u64, to_parse: u64| {
        ensure!(bytes <= MAX_FILE_BYTES, "a file may be {} GiB at most", MAX_FILE_BYTES >> 30);
        let [wanted, all] = [to_parse, memory].map(|bytes| bytes >> 20);
        ensure!(
            to_parse <= memory,
            "the file takes over {wanted} MiB of memory to read, and this machine allows {all} MiB"
        );
        Ok(())
    };
    let (file, mut text) = (std::fs::File::open(path)?, Vec::new());
    // A pipe says 0.
    let length = file.metadata()?.len();
    fits(length, length)?;
    text.try_reserve_exact(length as usize)?;
    file.take(memory.min(MAX_FILE_BYTES) + 1).read_to_end(&mut text)?;
    // Counting the edges takes a twentieth as long as parsing them.
    let is_near = text.len() as u64 > memory / 32;
    let to_parse = if is_near { steiner::Instance::least_bytes_to_parse(&text) } else { 0 };
    fits(text.len() as u64, to_parse).map(|()| text)
}

/// The one answer in a file, or of several the one with this name.
pub fn read_answer<T: DeserializeOwned>(
    text: &[u8],
    name: &str,
    name_of: fn(&T) -> &Option<String>,
) -> Result<T> {
    let mut answers: Vec<T> =
        serde_json::Deserializer::from_slice(text).into_iter().collect::<Result<_, _>>()?;
    if answers.len() > 1 {
        answers.retain(|answer| name_of(answer).as_deref() == Some(name));
    }
    ensure!(answers.len() == 1, "expected one answer for `{name}`, found {}", answers.len());
    Ok(answers.remove(0))
}

/// For a file that is read only for its own numbers and its map, however its job was rounded.
pub fn any_rounding() -> Settings {
    let mut settings = Settings::default().with_assurance(steiner::Assurance::Plain);
    settings.rounding = Some(Rounding::Auto);
    settings
}

pub fn seconds(text: &str) -> Result<Duration, &'static str> {
    let seconds = text.parse().ok().filter(|seconds| (0.0..1e9).contains(seconds));
    seconds.map(Duration::from_secs_f64).ok_or("expected a number of seconds")
}

pub fn share(text: &str) -> Result<f64, &'static str> {
    let (number, power) = text.strip_suffix('%').map_or((text, 0), |percent| (percent, -2));
    // A division would leave 0.7% just short of 0.007, and a gap is rounded down.
    let share = number.parse().and_then(|number: f64| format!("{number}e{power}").parse()).ok();
    share.filter(|share| (0.0..=1.0).contains(share)).ok_or("expected a share, such as 0.01 or 1%")
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_file_past_the_limit_or_the_memory_is_refused() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let fault = |memory| super::read_text(file.path(), memory).err().map(|error| error.to_string());
        std::fs::write(&file, "E 1 2 1\n".repeat(1 << 17)).unwrap();
        assert_eq!(fault(20 << 20), None);
        assert!(fault(10 << 20).unwrap().contains("allows 10 MiB"));
        file.as_file().set_len((16 << 30) + 1).unwrap();
        assert!(fault(u64::MAX).unwrap().contains("16 GiB at most"));
    }

    #[test]
    fn a_gap_in_per_cent_loses_no_millionth() {
        for hundredths in 1..=10_000 {
            let share = super::share(&format!("{}.{:02}%", hundredths / 100, hundredths % 100)).unwrap();
            assert_eq!(peer::loader::gap_ppm(share), Some(100 * hundredths));
        }
    }
}
