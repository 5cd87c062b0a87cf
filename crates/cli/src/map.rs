//! What an answer's plan is drawn from.

use crate::input::Input;
use crate::progress::Line;
use anyhow::Result;
use api::Answer;
use indicatif::MultiProgress;
use maps::Atlas;
use maps::gis::write::Spool;
use maps::plan::{Country, Detail, Laying, Plan};
use std::path::Path;
use std::sync::Mutex;

pub enum Map {
    Whole(Box<Atlas>),
    /// Nothing of it is unpacked until there is an answer.
    InPieces(Box<Country>),
}

pub enum Drawn {
    Whole(Plan),
    Spooled(Plan<Spool>),
}

impl Map {
    pub fn is_of_roads(&self) -> bool {
        !matches!(self, Self::Whole(atlas) if !atlas.is_of_roads())
    }

    pub fn draw(&self, answer: &Answer) -> Result<Drawn> {
        match self {
            Self::Whole(atlas) => Ok(Drawn::Whole(atlas.plan_of_its_job(answer))),
            Self::InPieces(country) => match answer.edges.as_ref().and_then(|edges| country.lay(edges)) {
                Some(laying) => Drawn::by_districts(laying, answer),
                None => Ok(Drawn::Whole(country.atlas()?.plan_of_its_job(answer))),
            },
        }
    }
}

impl Drawn {
    pub fn by_districts(laying: Laying, answer: &Answer) -> Result<Self> {
        spooled(laying, answer).map(Self::Spooled)
    }
}

/// Of an answer to the file at this path, if that is in pieces, and the plan can be drawn so.
pub fn plan_in_pieces(path: &Path, answer: &Answer) -> Option<Plan<Spool>> {
    let file = Input::text(path).ok().filter(|file| Country::is_one(file, &Detail::default()))?;
    let country = Country::new(file, Detail::default())
        .ok()
        .filter(|own| answer.instance.as_deref() == Some(own.hash()))?;
    spooled(country.lay(answer.edges.as_ref()?)?, answer).ok()
}

fn spooled(laying: Laying, answer: &Answer) -> Result<Plan<Spool>> {
    peer::Allocator::suit_districts();
    let line = Mutex::new(Line::new(&MultiProgress::new(), &answer.name));
    let show = |share: f64| _ = line.lock().map(|line| line.show_share("drawing the plan", share));
    Ok(laying.draw(answer, &show)?)
}
