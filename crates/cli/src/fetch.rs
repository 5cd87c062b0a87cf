//! A job's answer, with what its plan is drawn from.

use crate::input::any_rounding;
use crate::map::{Map, Tree};
use crate::plan_files::PlanFiles;
use crate::progress::Line;
use crate::remote::Session;
use crate::seen;
use anyhow::Result;
use api::{Answer, Edges};
use indicatif::MultiProgress;
use peer::loader::Loaded;

pub struct Fetch<'a> {
    pub session: &'a Session,
    pub job: &'a str,
    /// On the line of progress.
    pub name: &'a str,
    pub files: &'a PlanFiles,
    pub waits: bool,
    pub as_json: bool,
}

impl Fetch<'_> {
    /// The job's `file` is downloaded if it is needed, and not given.
    pub async fn run(&self, file: Option<Vec<u8>>) -> Result<(Answer, Option<Map>)> {
        let (files, mut map) = (self.files, None);
        if files.are_wanted() || files.has_detail() {
            let file = match file {
                Some(file) => file,
                None => self.session.file(self.job).await?.to_vec(),
            };
            if files.are_wanted() && files.draws_by_districts(&file)? {
                return self.country(file).await;
            }
            map = files.map(&file, &Loaded::parse_accepted(&file, any_rounding())?, self.as_json)?;
        }
        Ok((self.answer(!files.no_edges || map.is_some()).await?, map))
    }

    async fn answer(&self, with_edges: bool) -> Result<Answer> {
        let edges = |wanted| if with_edges { wanted } else { Edges::Never };
        if !self.waits {
            return Ok(self.session.read(self.job, edges(Edges::Always)).await?);
        }
        let line = Line::new(&MultiProgress::new(), self.name);
        Ok(self.session.wait_for(self.job, None, &line, edges(Edges::OnceEnded)).await?)
    }

    /// No peer lists its edges, which would have it read the file once the job has ended.
    async fn country(&self, file: Vec<u8>) -> Result<(Answer, Option<Map>)> {
        // A country drops the start, which may be all that there is to show.
        let started = Some(&file).filter(|own| !steiner::format::start::split(own).0.is_empty()).cloned();
        let country = self.files.country(file)?;
        if self.waits {
            country.look_ahead();
            self.answer(false).await?;
        }
        let (packed, file) =
            (self.session.tree(self.job).await?, started.as_deref().unwrap_or(country.file()));
        let (answer, tree) = match self.as_json && !self.files.no_edges {
            _ if packed.is_rounded() => (self.answer(true).await?, Tree::Listed),
            true => (packed.listed(file)?, Tree::Listed),
            false => {
                let passed = packed.passed(file)?;
                (Answer::clone(&passed), Tree::Passed(passed.into()))
            }
        };
        seen::remember(&answer);
        Ok((answer, Some(Map::InPieces(country.into(), tree))))
    }
}
