//! What an answer's plan is drawn from.

use crate::input::Input;
use crate::progress::Line;
use anyhow::Result;
use api::Answer;
use indicatif::MultiProgress;
use maps::Atlas;
use maps::gis::write::Spool;
use maps::plan::{Country, Detail, Laying, Passed, Plan};
use std::fs::File;
use std::io::Read;
use std::path::Path;
use std::sync::Mutex;

pub enum Map {
    /// With its file, for the checker.
    Whole(Box<Atlas>, Vec<u8>),
    /// Nothing of it is unpacked until there is an answer.
    InPieces(Box<Country>, Tree),
}

/// What stands for an answer's edges.
pub enum Tree {
    Listed,
    /// Their places in the file.
    Numbered(Vec<u32>),
    Passed(Box<Passed<'static>>),
}

#[allow(clippy::large_enum_variant, reason = "there is one at a time")]
pub enum Drawn {
    Whole(Plan),
    Spooled(Plan<Spool>),
}

impl Map {
    pub fn is_of_roads(&self) -> bool {
        !matches!(self, Self::Whole(atlas, _) if !atlas.is_of_roads())
    }

    pub fn draw(&self, answer: &Answer, needs_rows: bool) -> Result<Drawn> {
        let answer = match self {
            Self::Whole(_, file) => &Passed::new(file, answer)?,
            Self::InPieces(country, Tree::Listed) => &Passed::new(country.file(), answer)?,
            Self::InPieces(country, Tree::Numbered(edges)) => {
                &Passed::numbered(country.file(), answer, edges)?
            }
            Self::InPieces(_, Tree::Passed(answer)) => answer,
        };
        self.draw_passed(answer, needs_rows)
    }

    pub fn draw_passed(&self, answer: &Passed, needs_rows: bool) -> Result<Drawn> {
        match self {
            Self::Whole(atlas, _) => Ok(Drawn::Whole(atlas.plan_of_its_job(answer))),
            Self::InPieces(country, _) => match country.lay(answer) {
                Some(laying) => Drawn::by_districts(laying, answer, needs_rows),
                None => Ok(Drawn::Whole(country.whole(answer)?)),
            },
        }
    }
}

impl Drawn {
    pub fn by_districts(laying: Laying, answer: &Answer, needs_rows: bool) -> Result<Self> {
        let progress = &progress(answer);
        Ok(match needs_rows {
            true => Self::Spooled(laying.draw(answer, progress)?),
            false => Self::Whole(laying.sum_up(answer, progress)?),
        })
    }
}

/// Of an answer to the file at this path, if that is in pieces, and the plan can be drawn so.
pub fn plan_in_pieces(path: &Path, answer: &Answer) -> Option<Plan<Spool>> {
    let mut magic = [0; 32];
    // A text may be gigabytes, and whoever draws it reads it anyway.
    File::open(path).and_then(|mut own| own.read_exact(&mut magic)).ok()?;
    (!magic.starts_with(b"33D32945")).then_some(())?;
    let file = Input::text(path).ok().filter(|file| Country::is_one(file, &Detail::default()))?;
    let country = Country::new(file, Detail::default())
        .ok()
        .filter(|own| answer.instance.as_deref() == Some(own.hash()))?;
    country.lay(&Passed::new(country.file(), answer).ok()?)?.draw(answer, &progress(answer)).ok()
}

fn progress(answer: &Answer) -> impl Fn(f64) + Sync {
    peer::Allocator::suit_districts();
    let line = Mutex::new(Line::new(&MultiProgress::new(), &answer.name));
    move |share| _ = line.lock().map(|line| line.show_share("drawing the plan", share))
}
