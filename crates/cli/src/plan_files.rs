//! A plan as files for QGIS and for spreadsheets.

use crate::show;
use anyhow::{Context, Result, ensure};
use api::Answer;
use maps::Atlas;
use peer::loader::Loaded;
use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::{Path, PathBuf};

/// What `solve` and `result` share.
#[derive(clap::Args)]
pub struct PlanFiles {
    /// Write the plan as GeoJSON: one line a cable, and one named point a town
    #[arg(long, value_name = "OUT")]
    geojson: Option<PathBuf>,

    /// Write the plan as CSV: one row a cable
    #[arg(long, value_name = "OUT")]
    csv: Option<PathBuf>,
}

impl PlanFiles {
    pub fn paths(&self) -> impl Iterator<Item = &PathBuf> {
        self.geojson.iter().chain(&self.csv)
    }

    pub fn are_wanted(&self) -> bool {
        self.paths().next().is_some()
    }

    /// It is called before any waiting, so that a plan that cannot be written is refused at once.
    pub fn atlas(&self, file: &[u8], loaded: &Loaded) -> Result<Option<Atlas>> {
        if !self.are_wanted() {
            return Ok(None);
        }
        let atlas = loaded.atlas(file)?;
        ensure!(
            self.geojson.is_none() || atlas.has_coordinates(),
            "--geojson needs an instance with coordinates"
        );
        Ok(Some(atlas))
    }

    /// Writes the files and prints the answer. A file that cannot be written does not cost the answer.
    pub fn deliver(&self, atlas: Option<&Atlas>, answer: &Answer, as_json: bool) -> Result<()> {
        let written = self.write(atlas, answer);
        if as_json { show::json(answer) } else { show::answer(answer) }?;
        written
    }

    fn write(&self, atlas: Option<&Atlas>, answer: &Answer) -> Result<()> {
        let Some(atlas) = atlas else { return Ok(()) };
        write(self.geojson.as_deref(), |out| atlas.write_geojson(answer, out))?;
        write(self.csv.as_deref(), |out| atlas.write_csv(answer, out))?;
        if answer.edges.is_none() {
            eprintln!("{} has no tree, so the plan has no cables.", answer.name);
        }
        for note in atlas.notes() {
            eprintln!("{}", note.replace(char::is_control, " "));
        }
        Ok(())
    }
}

fn write(path: Option<&Path>, fill: impl FnOnce(&mut dyn Write) -> std::io::Result<()>) -> Result<()> {
    let Some(path) = path else { return Ok(()) };
    let written = File::create(path).map(BufWriter::new).and_then(|mut out| fill(&mut out).and(out.flush()));
    written.with_context(|| path.display().to_string())
}
