//! GIS files and earlier plans, as the command line names them.

use crate::input::Input;
use anyhow::{Context, Result, ensure};
use api::{Answer, Status};
use maps::gis::write::Spool;
use maps::gis::{Dataset, Format, Source};
use maps::plan::{Drawing, Figures, Passed, Plan};
use maps::{Atlas, Budget};
use serde_json::value::RawValue;
use std::path::{Path, PathBuf};

/// It is read once, since it may be a pipe.
pub struct Opened {
    pub path: PathBuf,
    /// Each with its name. A Shapefile's companions follow it.
    files: Vec<(String, Vec<u8>)>,
    layer: Option<String>,
}

/// `FILE:LAYER` names one layer of several.
pub fn split(path: &Path) -> (PathBuf, Option<String>) {
    let parts = path.to_str().and_then(|text| text.rsplit_once(':')).filter(|_| !path.exists());
    parts.map_or((path.into(), None), |(file, layer)| (file.into(), Some(layer.into())))
}

/// The file that Windows would find under this name.
fn in_any_case(path: PathBuf) -> Option<PathBuf> {
    if path.exists() {
        return Some(path);
    }
    let wanted = path.file_name()?.to_string_lossy().to_lowercase();
    let names = std::fs::read_dir(path.with_file_name(".")).ok()?.flatten().map(|entry| entry.file_name());
    names
        .filter(|name| name.to_string_lossy().to_lowercase() == wanted)
        .min()
        .map(|name| path.with_file_name(name))
}

impl Opened {
    pub fn new(path: &Path) -> Result<Self> {
        let (path, layer) = split(path);
        let read = |path: &Path| {
            let name = path.display().to_string();
            ensure!(!path.is_dir(), "{name} is a folder. Give each of its files. {}", maps::gis::CONVERT);
            let bytes = std::fs::read(path).context(name.clone())?;
            Ok(maps::gis::unpacked(&name, bytes, &Budget::unlimited()).map(|bytes| (name, bytes))?)
        };
        let mut files = vec![read(&path)?];
        match Format::of(&files[0].1) {
            Some(Format::Shapefile) => {
                let mut beside = ["dbf", "shx", "prj", "cpg", "headings"]
                    .into_iter()
                    .filter_map(|own| in_any_case(path.with_extension(own)));
                beside.try_for_each(|path| read(&path).map(|file| files.push(file)))?;
            }
            Some(Format::GeoPackage) => crate::output::ensure_closed(&path)?,
            _ => {}
        }
        Ok(Self { path, files, layer })
    }

    pub fn bytes(&self) -> &[u8] {
        &self.files[0].1
    }

    /// It is empty from then on.
    pub fn forget(&mut self) {
        self.files[0].1 = Vec::new();
    }

    pub fn dataset(&self) -> Dataset<'_> {
        let mut companions: Vec<_> = self.files.iter().map(|(name, bytes)| Source { name, bytes }).collect();
        let path = self.path.is_file().then_some(&*self.path);
        Dataset { file: companions.remove(0), companions, layer: self.layer.as_deref(), path }
    }

    /// Whether it is JSON, and no GeoJSON.
    pub fn is_answer(&self) -> bool {
        /// Reading stops at one of these, and not at the end of a large plan.
        #[derive(serde::Deserialize)]
        enum Unexpected {}
        #[derive(serde::Deserialize)]
        struct Keys {
            r#type: Option<Unexpected>,
            features: Option<Unexpected>,
        }
        let keys = serde_json::Deserializer::from_slice(self.bytes()).into_iter::<Keys>().next();
        keys.and_then(Result::ok).is_some_and(|keys| keys.features.or(keys.r#type).is_none())
    }

    /// A plan has none. Between them may be other objects, such as the difference that `what-if` prints.
    pub fn answers(&self) -> Vec<Answer> {
        // Nearly always there is only the one, which is then read once.
        if let Ok(answer) = serde_json::from_slice(self.bytes()) {
            return vec![answer];
        }
        self.objects()
            .map_while(Result::ok)
            .filter_map(|object| serde_json::from_str(object.get()).ok())
            .collect()
    }

    fn objects(&self) -> impl Iterator<Item = serde_json::Result<&RawValue>> {
        serde_json::Deserializer::from_slice(self.bytes()).into_iter()
    }

    /// Its one answer, with the instance that it is about, if that is to be found and has places.
    pub fn placed(&self) -> Option<(Atlas, Passed<'static>)> {
        let [answer] = <[_; 1]>::try_from(self.answers()).ok().filter(|[own]| own.edges.is_some())?;
        instance_of(&answer, &self.path).filter(|(atlas, _)| atlas.is_geographic())
    }

    /// The same for its `plan`.
    pub fn original_of(&self, plan: &Drawing) -> Option<(Atlas, Passed<'static>)> {
        let named = Answer { name: plan.instance_name()?, ..Answer::default() };
        paths_of_instance(&named, &self.path).find_map(|file| {
            let input = Input::read_map(&file).ok()?;
            let atlas = input.loaded.atlas(&input.bytes).ok()?;
            let answer = atlas.answer_of(plan).filter(|own| own.edges.is_some())?;
            Some((atlas, Passed::owning(&input.bytes, answer).ok()?))
        })
    }

    /// Its one answer as a plan's file.
    pub fn drawn(&self) -> Option<Self> {
        let mut plan = Vec::new();
        match self.country() {
            Some(own) => own.write_geojson(&mut plan).ok()?,
            None => {
                self.placed().and_then(|(atlas, answer)| atlas.plan(&answer).write_geojson(&mut plan).ok())?
            }
        }
        Some(Self { path: self.path.clone(), files: vec![(self.files[0].0.clone(), plan)], layer: None })
    }

    /// Of its one answer, if that is about a file in pieces.
    pub fn country(&self) -> Option<Plan<Spool>> {
        let [answer] = <[_; 1]>::try_from(self.is_answer().then(|| self.answers())?).ok()?;
        self.plan_in_pieces(&answer)
    }

    fn plan_in_pieces(&self, answer: &Answer) -> Option<Plan<Spool>> {
        paths_of_instance(answer, &self.path).find_map(|path| crate::map::plan_in_pieces(&path, answer))
    }

    /// `None` for an answer that cannot be [drawn](Self::drawn).
    pub fn plan(&self) -> Result<Option<Drawing>> {
        if self.is_answer() { self.drawn().map(|plan| plan.drawing()) } else { Some(self.drawing()) }
            .transpose()
    }

    pub fn drawing(&self) -> Result<Drawing> {
        Ok(Drawing::read(&self.dataset(), &Budget::unlimited())?)
    }

    /// Of its plan, or of each of its answers.
    pub fn figures(&self) -> Result<Vec<Figures>> {
        let answers = self.answers();
        if answers.is_empty() {
            return Ok(vec![self.drawing()?.figures()]);
        }
        self.objects()
            .try_for_each(|object| object.map(drop))
            .with_context(|| self.path.display().to_string())?;
        let of = |answer| match instance_of(answer, &self.path) {
            Some((atlas, answer)) => Ok(atlas.plan(&answer).figures()),
            None => self.ensure_unrefuted(answer).map(|()| Figures::of_answer(answer)),
        };
        answers
            .iter()
            .map(|own| self.plan_in_pieces(own).map_or_else(|| of(own), |plan| Ok(plan.figures())))
            .collect()
    }

    /// Fails if the very instance that it names is at hand, and shows it to be wrong.
    pub fn ensure_unrefuted(&self, answer: &Answer) -> Result<()> {
        let is_named = |input: &Input| answer.instance.is_some() && answer.instance == input.loaded.hash();
        let mut inputs = paths_of_instance(answer, &self.path).filter_map(|file| Input::read_map(&file).ok());
        let passed = inputs.find(is_named).map(|input| Passed::new(&input.bytes, answer)).transpose();
        passed.map(drop).with_context(|| self.path.display().to_string())
    }

    /// The answer to this very instance that it holds, as such or as a plan. Of several it is the last.
    /// It fails if that is wrong.
    pub fn own_answer(&self, input: &Input) -> Result<Option<Passed<'static>>> {
        self.own_among(self.answers(), input)
    }

    /// The same, given its [`Self::answers`].
    pub fn own_among(&self, mut answers: Vec<Answer>, input: &Input) -> Result<Option<Passed<'static>>> {
        if answers.is_empty() && !self.is_answer() {
            // A plan with no places on Earth cannot be read as one, and is refused later.
            answers.extend(
                self.drawing().ok().and_then(|plan| input.loaded.atlas(&input.bytes).ok()?.answer_of(&plan)),
            );
        }
        let own = answers.into_iter().rfind(|own| own.instance.is_some() && may_fit(own, input));
        Ok(own.map(|own| Passed::owning(&input.bytes, own)).transpose()?)
    }
}

/// Whether it names no other instance, and has a tree, or says that there is none where that may be so.
pub fn may_fit(answer: &Answer, input: &Input) -> bool {
    let Some(instance) = input.loaded.file() else { return false };
    // Only a search shows that capacities leave no plan.
    let may_have_none = || {
        instance.exchanges().is_some_and(|terms| !terms.capacities.is_empty())
            || proof::Instance::parse_rounded(&input.bytes, Some(0)).is_ok_and(|own| !own.is_feasible())
    };
    answer.instance.as_ref().is_none_or(|hash| hash == instance.hash())
        && (answer.edges.is_some() || answer.status == Status::Infeasible && may_have_none())
}

/// An answer has only vertex numbers. The rest is in its instance, which is sought under its name, beside it or here.
fn instance_of(answer: &Answer, path: &Path) -> Option<(Atlas, Passed<'static>)> {
    paths_of_instance(answer, path).find_map(|file| {
        let input = Input::read_map(&file).ok().filter(|input| may_fit(answer, input))?;
        let (atlas, answer) =
            rayon::join(|| input.loaded.atlas(&input.bytes), || Passed::owning(&input.bytes, answer.clone()));
        atlas.ok().zip(answer.ok())
    })
}

fn paths_of_instance(answer: &Answer, path: &Path) -> impl Iterator<Item = PathBuf> {
    let names = ["stp", "gr"].map(|extension| PathBuf::from(format!("{}.{extension}", answer.name)));
    path.parent()
        .into_iter()
        .flat_map(move |folder| names.clone().map(|name| [folder.join(&name), name]))
        .flatten()
}
