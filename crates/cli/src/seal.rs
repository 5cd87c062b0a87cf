//! The proof that a file is an unchanged output: a hash of its kind and its bytes, which is kept when it is written.
//!
//! It is kept twice. An extended attribute serves any user, and one with no home. A list in the user's state serves copies
//! of the file, and file systems with no such attributes. `journal/seals.md` has the alternatives.

use rustix::fs::{XattrFlags, fgetxattr, fsetxattr};
use std::fs::{self, File};
use std::io::{self, Read, Seek, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::PathBuf;

const ATTRIBUTE: &str = "user.gridwise.seal";
/// BLAKE3 is fastest on blocks that begin at a multiple of their length.
const BLOCK_BYTES: usize = 1 << 18;
/// Then the older half of the list goes. That leaves 16,000 outputs.
const MOST_BYTES_OF_LIST: usize = 1 << 20;

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum Kind {
    Instance,
    Plan,
    Bill,
    Report,
    Comparison,
    Curve,
    Certificate,
    /// Python's copy of an instance, beside its answer.
    Job,
    Answer,
}

impl Kind {
    /// Seals depend on it.
    pub fn noun(self) -> &'static str {
        match self {
            Self::Instance => "instance",
            Self::Plan => "plan",
            Self::Bill => "bill",
            Self::Report => "report",
            Self::Comparison => "comparison",
            Self::Curve => "curve",
            Self::Certificate => "certificate",
            Self::Job => "copy of a job",
            Self::Answer => "answer",
        }
    }
}

/// As a line of the list.
pub struct Seal(String);

impl Seal {
    pub fn of(kind: Kind, mut file: &File) -> io::Result<Self> {
        file.rewind()?;
        let (mut hasher, mut block) = (blake3::Hasher::new(), format!("{}\n", kind.noun()).into_bytes());
        while file.take((BLOCK_BYTES - block.len()) as u64).read_to_end(&mut block)? + block.len() > 0 {
            hasher.update(&block);
            block.clear();
        }
        Ok(Self(format!("{}\n", &hasher.finalize().to_hex()[..31])))
    }

    /// If it can be kept nowhere, the next output of that name is refused, and nothing is lost.
    pub fn put_on(&self, file: &File) {
        let _ = fsetxattr(file, ATTRIBUTE, self.0.as_bytes(), XattrFlags::empty());
        let _ = list().map(|path| self.append_to(path));
    }

    pub fn is_on(&self, file: &File) -> bool {
        let mut own = [0; 32];
        fgetxattr(file, ATTRIBUTE, &mut own).is_ok_and(|count| own[..count] == *self.0.as_bytes())
            || list().and_then(|path| fs::read(path).ok()).is_some_and(|all| self.is_in(&all))
    }

    fn is_in(&self, list: &[u8]) -> bool {
        list.split_inclusive(|&byte| byte == b'\n').any(|line| line.ends_with(self.0.as_bytes()))
    }

    fn append_to(&self, path: PathBuf) -> io::Result<()> {
        fs::create_dir_all(durable::folder_of(&path))?;
        let mut file = File::options().append(true).create(true).mode(0o600).open(&path)?;
        file.write_all(self.0.as_bytes())?;
        if file.metadata()?.len() > MOST_BYTES_OF_LIST as u64 {
            let all = fs::read(&path)?;
            durable::replace(&path, &all[all.len() / 2..], 0o600)?;
        }
        Ok(())
    }
}

fn list() -> Option<PathBuf> {
    Some(crate::home::user_directory("XDG_STATE_HOME", ".local/state")?.join("outputs"))
}
