//! "What if": an instance with one thing changed, made from the instance alone.
//!
//! Tariffs, a reach and sites along roads change the drops, so the import is run again from its [`Recipe`]. All else is an
//! edit of the graph.

mod routes;
mod sites;

use crate::draft::Draft;
use crate::import::Imported;
use crate::legend::Entry;
use crate::plan::{Atlas, Drawing};
use crate::roads::{Drafted, Recipe, insides};
use crate::{Budget, ImportError};
use serde::Deserialize;
use std::sync::Arc;
use steiner::Instance;
use steiner::format::{Amount, start};

/// The page tells a job's variants by this note.
const NOTE: &str = "Variant of `";

/// The texts are as `gridwise what-if --help` explains them.
#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Change {
    pub force: Vec<String>,
    pub ban: Vec<String>,
    pub tariff: Vec<String>,
    /// With 0, sites get drops.
    pub reach: Option<f64>,
    pub site: Vec<String>,
    pub revenue_factor: Option<f64>,
}

pub struct Variant {
    pub imported: Imported,
    /// The instance that the first of its changes was made to, and all of them in words.
    pub origin: String,
    pub words: String,
    /// Whether its vertices are still the original's.
    keeps_numbers: bool,
}

impl Change {
    /// `instance` is what `file` was parsed to, and `old_name` is what the user calls it.
    pub fn apply(
        &self,
        file: &[u8],
        instance: &Instance,
        [old_name, name]: [&str; 2],
        budget: &Budget,
    ) -> Result<Variant, ImportError> {
        if instance.tolls().total() > 0 {
            return Err(ImportError("this file was made by an older release; import it again first".into()));
        }
        budget.spend(12 * file.len() + 100 * instance.graph().vertex_count())?;
        let mut draft = Draft::of(file, instance);
        let (origin, mut words) =
            take_history(&mut draft).unwrap_or((old_name.replace('`', "'"), Vec::new()));
        let (before, mut imported) = (words.len(), Imported::default());
        let is_of_roads = draft.legend.iter().any(|entry| matches!(entry, Entry::Site(_)));
        let is_imported_again = is_of_roads && self.changes_terms();
        let mut reach = recipe(&draft).and_then(|recipe| recipe.rules.reach);
        if is_imported_again {
            let Drafted { draft: anew, remarks, warnings } = self.import_again(draft, &mut words, budget)?;
            reach = recipe(&anew).and_then(|recipe| recipe.rules.reach);
            (draft, imported.remarks, imported.warnings) = (anew, remarks[..1].into(), warnings);
        } else {
            self.edit(&mut draft, &mut words)?;
        }
        let was_cut_off = draft.cut_off();
        words.extend(routes::force_and_ban(&mut draft, &self.force, &self.ban)?);
        if words.len() == before {
            return Err(ImportError("name a change".into()));
        }
        reach.iter().try_for_each(|&reach| insides::complete(&mut draft, reach, budget))?;
        imported.obstacle = draft.obstacle();
        let lost = Vec::from_iter(&draft.cut_off() - &was_cut_off);
        if imported.obstacle.is_none() && !lost.is_empty() {
            imported.warnings.push(format!(
                "This cuts off {}. Revenues that are forgone for that: {}.",
                draft.names(&lost),
                lost.len()
            ));
        }
        let words = words.join("; ");
        let notes = [format!("{NOTE}{origin}`: {words}.")].into_iter().chain(imported.obstacle.clone());
        let notes = notes.chain(imported.warnings.last().filter(|_| !lost.is_empty()).cloned());
        draft.legend.splice(..0, notes.map(Entry::Note));
        imported.file = draft.file(name);
        Ok(Variant { imported, origin, words, keeps_numbers: !is_imported_again })
    }

    fn changes_terms(&self) -> bool {
        !self.tariff.is_empty() || !self.site.is_empty() || self.reach.or(self.revenue_factor).is_some()
    }

    fn factor(&self, words: &mut Vec<String>) -> Result<Option<Amount>, ImportError> {
        let Some(factor) = self.revenue_factor else { return Ok(None) };
        words.push(format!("revenues × {factor}"));
        let factor = Amount::parse(&factor.to_string()).filter(|_| factor <= 1e6);
        factor.map(Some).ok_or_else(|| ImportError("a factor is from 0 to a million".into()))
    }

    fn import_again(
        &self,
        draft: Draft,
        words: &mut Vec<String>,
        budget: &Budget,
    ) -> Result<Drafted, ImportError> {
        if draft.legend.iter().any(|entry| matches!(entry, Entry::Forced(..) | Entry::Banned(_))) {
            return Err(ImportError("change the original first, and then force or ban its routes".into()));
        }
        let old = || ImportError("this file was made by an older release; import it again first".into());
        let mut recipe = recipe(&draft).ok_or_else(old)?.clone();
        for tariff in &self.tariff {
            words.push(recipe.change_tariff(tariff, &draft)?);
        }
        if let Some(reach) = self.reach {
            recipe.rules.reach = (reach != 0.0).then_some(reach);
            words.push(recipe.rules.reach.map_or("drops".into(), |reach| format!("reach {reach} m")));
        }
        let mut survey = recipe.survey(draft)?;
        self.factor(words)?.iter().try_for_each(|factor| {
            sites::multiply(survey.sites.iter_mut().filter_map(|site| site.revenue.as_mut()), factor)
        })?;
        for site in &self.site {
            words.push(sites::change_along_roads(&mut survey.sites, site)?);
        }
        survey.draft(budget)
    }

    fn edit(&self, draft: &mut Draft, words: &mut Vec<String>) -> Result<(), ImportError> {
        if self.reach.is_some() {
            return Err(ImportError("only a plan along roads has a reach".into()));
        }
        for tariff in &self.tariff {
            words.push(routes::reprice(draft, tariff)?);
        }
        self.factor(words)?.iter().try_for_each(|factor| sites::multiply(draft.revenues(), factor))?;
        for site in &self.site {
            words.push(sites::change_in_graph(draft, site)?);
        }
        Ok(())
    }
}

fn recipe(draft: &Draft) -> Option<&Recipe> {
    draft
        .legend
        .iter()
        .find_map(|entry| if let Entry::Recipe(recipe) = entry { Some(&**recipe) } else { None })
}

/// What a variant was made of, and how.
fn take_history(draft: &mut Draft) -> Option<(String, Vec<String>)> {
    let Some(Entry::Note(note)) = draft.legend.first() else { return None };
    let (origin, words) = note.strip_prefix(NOTE)?.strip_suffix('.')?.split_once("`: ")?;
    let history = (origin.into(), vec![words.into()]);
    draft.legend.remove(0);
    Some(history)
}

impl Variant {
    /// Puts the old plan in front of the file, as its starting tree. `edges` are its answer's, if that is at hand.
    pub fn start_from(&mut self, plan: &Drawing, edges: Option<&[api::Edge]>) -> Result<(), ImportError> {
        let file = &mut self.imported.file;
        let ends = match edges.filter(|_| self.keeps_numbers) {
            Some(edges) => edges.iter().map(|&(from, to, _)| [from, to]).collect(),
            None => {
                let mut settings = steiner::Settings::default().with_assurance(steiner::Assurance::Plain);
                settings.rounding = Some(steiner::format::Rounding::Auto);
                let instance = Instance::parse(file.as_bytes(), settings)
                    .map_err(|error| ImportError(error.to_string()))?;
                Atlas::new(file.as_bytes(), Arc::new(instance)).edges_along(plan)?
            }
        };
        file.insert_str(0, &String::from_utf8_lossy(&start::write(ends.into_iter())));
        Ok(())
    }
}
