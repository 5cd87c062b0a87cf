//! GIS files and earlier plans, as the command line names them.

use crate::input::{self, Input};
use anyhow::{Context, Result};
use api::{Answer, Status};
use maps::Budget;
use maps::gis::{Dataset, Format, Source};
use maps::plan::{Drawing, Figures};
use peer::loader::Loaded;
use serde::de::IgnoredAny;
use std::path::{Path, PathBuf};
use steiner::format::Amount;

pub struct Opened {
    /// Each with its name. A Shapefile's companions follow it.
    files: Vec<(String, Vec<u8>)>,
    layer: Option<String>,
    was_answer: bool,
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
                let beside = ["dbf", "DBF", "shx", "SHX", "prj", "PRJ", "cpg", "CPG"]
                    .map(|extension| path.with_extension(extension));
                beside
                    .iter()
                    .filter(|path| path.exists())
                    .try_for_each(|path| read(path).map(|file| files.push(file)))?;
            }
            Some(Format::GeoPackage) => crate::output::ensure_closed(&path)?,
            _ => {}
        }
        Ok(Self { files, layer, was_answer: false })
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
            let Some(plan) = <[_; 1]>::try_from(answers(path)).ok().and_then(|[answer]| draw(&answer, path))
            else {
                return Ok(None);
            };
            (*bytes, opened.was_answer) = (plan, true);
        }
        Ok(Some(opened))
    }

    pub fn was_answer(&self) -> bool {
        self.was_answer
    }

    pub fn dataset(&self) -> Dataset<'_> {
        let mut companions: Vec<_> = self.files.iter().map(|(name, bytes)| Source { name, bytes }).collect();
        Dataset { file: companions.remove(0), companions, layer: self.layer.as_deref() }
    }

    pub fn drawing(&self) -> Result<Drawing> {
        Ok(Drawing::read(&self.dataset(), &Budget::unlimited())?)
    }
}

/// Those at the start of a file. A plan has none.
pub fn answers(path: &Path) -> Vec<Answer> {
    let text = std::fs::read(path).unwrap_or_default();
    serde_json::Deserializer::from_slice(&text).into_iter().map_while(Result::ok).collect()
}

/// Of a plan, or of each answer in a file.
pub fn figures(path: &Path) -> Result<Vec<Figures>> {
    let answers = answers(path);
    if answers.is_empty() {
        return Ok(vec![Opened::new(path)?.drawing()?.figures()]);
    }
    let of = |answer| match instance_of(answer, path).and_then(|input| input.loaded.atlas(&input.bytes).ok())
    {
        Some(atlas) => atlas.plan(answer).figures(),
        None => Figures::of_answer(answer),
    };
    Ok(answers.iter().map(of).collect())
}

/// The answer to this very instance that a file holds, as such or as a plan. Of several it is the last.
pub fn own_answer(path: &Path, input: &Input) -> Result<Option<Answer>> {
    let mut answers = answers(path);
    if answers.is_empty()
        && let Some(plan) = Opened::plan(path)?
    {
        // A plan with no places on Earth cannot be read as one, and is refused later.
        answers.extend(
            plan.drawing().ok().and_then(|plan| input.loaded.atlas(&input.bytes).ok()?.answer_of(&plan)),
        );
    }
    Ok(answers.into_iter().rfind(|answer| answer.instance.is_some() && fits(answer, input)))
}

/// Whether it names no other instance, and its tree, or that there is none, is true of this one.
pub fn fits(answer: &Answer, input: &Input) -> bool {
    let Loaded::Steiner(instance) = &input.loaded else { return false };
    let edge = |(from, to, cost): &api::Edge| Some((*from, *to, Amount::parse(cost.as_str())?));
    let edges = answer.edges.as_ref().and_then(|edges| edges.iter().map(edge).collect::<Option<Vec<_>>>());
    let cost = answer.cost.as_ref().and_then(|cost| Amount::parse(cost.as_str()));
    answer.instance.as_ref().is_none_or(|hash| hash == instance.hash())
        && match edges.zip(cost) {
            Some((edges, cost)) => instance.check(&edges, &cost).is_ok(),
            None => answer.status == Status::Infeasible && !instance.is_feasible(),
        }
}

/// An answer has only vertex numbers. The rest is in its instance, which is sought under its name, beside it or here.
fn instance_of(answer: &Answer, path: &Path) -> Option<Input> {
    let names = ["stp", "gr"].map(|extension| PathBuf::from(format!("{}.{extension}", answer.name)));
    let read =
        |file: PathBuf| Input::read(&file, input::any_rounding()).ok().filter(|input| fits(answer, input));
    let folder = path.parent()?;
    names.iter().flat_map(|name| [folder.join(name), name.clone()]).find_map(read)
}

fn draw(answer: &Answer, path: &Path) -> Option<Vec<u8>> {
    let Input { bytes, loaded, .. } = answer.edges.as_ref().and_then(|_| instance_of(answer, path))?;
    let (atlas, mut plan) = (loaded.atlas(&bytes).ok().filter(maps::Atlas::is_geographic)?, Vec::new());
    atlas.plan(answer).write_geojson(&mut plan).ok().map(|()| plan)
}
