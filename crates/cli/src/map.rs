//! What an answer's plan is drawn from.

use crate::progress::Line;
use anyhow::Result;
use api::Answer;
use indicatif::MultiProgress;
use maps::Atlas;
use maps::gis::write::Spool;
use maps::plan::{Country, Laying, Plan};
use std::sync::Mutex;

pub enum Map {
    Whole(Box<Atlas>),
    /// Nothing of it is unpacked until there is an answer.
    InPieces(Country),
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
        let line = Mutex::new(Line::new(&MultiProgress::new(), &answer.name));
        let show = |share: f64| _ = line.lock().map(|line| line.show_share("drawing the plan", share));
        Ok(Self::Spooled(laying.draw(answer, &show)?))
    }
}
