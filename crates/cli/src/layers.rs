//! GIS files and earlier plans, as the command line names them.

use crate::input::{self, Input};
use anyhow::{Context, Result, ensure};
use api::Answer;
use maps::Budget;
use maps::gis::{Dataset, Format, Source};
use maps::plan::Drawing;
use peer::loader::Loaded;
use serde::de::IgnoredAny;
use std::path::{Path, PathBuf};
use steiner::format::Amount;

pub struct Opened {
    /// Each with its name. A Shapefile's companions follow it.
    files: Vec<(String, Vec<u8>)>,
    layer: Option<String>,
    /// The instance, if it was an answer.
    drawn_from: Option<blake3::Hash>,
}

/// `FILE:LAYER` names one layer of several.
pub fn split(path: &Path) -> (PathBuf, Option<String>) {
    let parts = path.to_str().and_then(|text| text.rsplit_once(':')).filter(|_| !path.exists());
    parts.map_or((path.into(), None), |(file, layer)| (file.into(), Some(layer.into())))
}

impl Opened {
    pub fn new(path: &Path) -> Result<Self> {
        let (path, layer) = split(path);
        let read = |path: &Path| {
            let name = path.display().to_string();
            std::fs::read(path).context(name.clone()).map(|bytes| (name, bytes))
        };
        let mut files = vec![read(&path)?];
        match Format::of(&files[0].1) {
            Some(Format::Shapefile) => {
                let beside = ["dbf", "DBF", "prj", "PRJ", "cpg", "CPG"]
                    .map(|extension| path.with_extension(extension));
                beside
                    .iter()
                    .filter(|path| path.exists())
                    .try_for_each(|path| read(path).map(|file| files.push(file)))?;
            }
            Some(Format::GeoPackage) => {
                let is_open =
                    std::fs::metadata(format!("{}-wal", path.display())).is_ok_and(|log| log.len() > 0);
                ensure!(
                    !is_open,
                    "{}: its latest edits are still in its -wal file; close it first",
                    path.display()
                );
            }
            _ => {}
        }
        Ok(Self { files, layer, drawn_from: None })
    }

    /// A plan's file, or an answer that is made one. `None` for an answer whose instance is not to be found.
    pub fn plan(path: &Path) -> Result<Option<Self>> {
        #[derive(serde::Deserialize)]
        struct Keys {
            r#type: Option<IgnoredAny>,
            features: Option<IgnoredAny>,
        }
        let mut opened = Self::new(path)?;
        let bytes = &mut opened.files[0].1;
        let keys =
            serde_json::Deserializer::from_slice(bytes).into_iter::<Keys>().next().and_then(Result::ok);
        if keys.is_some_and(|keys| keys.features.or(keys.r#type).is_none()) {
            let Some((plan, instance)) =
                serde_json::from_slice(bytes).ok().and_then(|answer| draw(&answer, path))
            else {
                return Ok(None);
            };
            (*bytes, opened.drawn_from) = (plan, Some(instance));
        }
        Ok(Some(opened))
    }

    pub fn was_answer(&self) -> bool {
        self.drawn_from.is_some()
    }

    pub fn was_drawn_from(&self, instance: &[u8]) -> bool {
        self.drawn_from == Some(blake3::hash(instance))
    }

    pub fn dataset(&self) -> Dataset<'_> {
        let mut companions: Vec<_> = self.files.iter().map(|(name, bytes)| Source { name, bytes }).collect();
        Dataset { file: companions.remove(0), companions, layer: self.layer.as_deref() }
    }

    pub fn drawing(&self) -> Result<Drawing> {
        Ok(Drawing::read(&self.dataset(), &Budget::unlimited())?)
    }
}

/// An answer has only vertex numbers. Its places are in the instance of its name, beside it or here, if it fits that.
fn draw(answer: &Answer, path: &Path) -> Option<(Vec<u8>, blake3::Hash)> {
    let name = format!("{}.stp", answer.name);
    let edges = answer
        .edges
        .iter()
        .flatten()
        .map(|(from, to, cost)| Some((*from, *to, Amount::parse(cost.as_str())?)));
    let (edges, cost) = (edges.collect::<Option<Vec<_>>>()?, Amount::parse(answer.cost.as_ref()?.as_str())?);
    [path.parent()?.join(&name), name.into()].iter().find_map(|file| {
        let Input { bytes, loaded, .. } = Input::read(file, input::any_rounding()).ok()?;
        let Loaded::Steiner(instance) = &loaded else { return None };
        instance.check(&edges, &cost).ok()?;
        let (atlas, mut plan) = (loaded.atlas(&bytes).ok().filter(maps::Atlas::is_geographic)?, Vec::new());
        atlas.plan(answer).write_geojson(&mut plan).ok().map(|()| (plan, blake3::hash(&bytes)))
    })
}
