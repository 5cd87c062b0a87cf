//! "What if": an instance with one thing changed, made from the instance alone.
//!
//! Tariffs, a reach and sites along roads change the drops, so the import is run again from its [`Recipe`]. All else is an
//! edit of the graph.

mod along;
mod forcing;
mod ground;
mod made;
mod near;
mod notes;
mod origin;
mod prices;
pub(crate) mod pricing;
mod routes;
mod sites;
mod trend;

pub(crate) use notes::{is_of_pricing, strip};

pub use made::Variant;

use crate::import::Imported;
use crate::model::draft::Draft;
use crate::model::form::Form;
use crate::model::insides;
use crate::model::legend::Entry;
use crate::model::limit::{Limit, TooFar};
use crate::model::lineage::Lineage;
use crate::model::recipe::Recipe;
use crate::model::stated::Stated;
use crate::model::survey::Drafted;
use crate::parallel::drop_aside;
use crate::read::site::Demand;
use crate::{Budget, ImportError, limits};
use ground::Routes;
use serde::Deserialize;
use std::collections::HashSet;
use steiner::Instance;
use steiner::format::Amount;
use trend::Trend;

/// The texts are as `gridwise what-if --help` explains them.
#[derive(Clone, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Change {
    pub force: Vec<String>,
    pub ban: Vec<String>,
    pub tariff: Vec<String>,
    /// With 0, sites get drops.
    pub reach: Option<f64>,
    pub site: Vec<String>,
    pub revenue_factor: Option<f64>,
    /// With 0, routes have no limit.
    pub max_route: Option<f64>,
    pub too_far: Option<TooFar>,
    /// An amount, or `all`.
    #[serde(deserialize_with = "number_or_text")]
    pub per_premise: Option<String>,
    /// The [edges](crate::Atlas::laid_edges) of the original's plan, if that is at hand. Of cables that lie on one another, it forces the plan's.
    #[serde(skip)]
    pub laid: Vec<usize>,
}

/// With all its digits.
fn number_or_text<'de, D: serde::Deserializer<'de>>(deserializer: D) -> Result<Option<String>, D::Error> {
    let json = Option::<Box<serde_json::value::RawValue>>::deserialize(deserializer)?;
    Ok(json.as_deref().map(crate::read::gis::Fields::plain))
}

impl Change {
    /// `instance` is what `file` was parsed to, and `old_name` is what the user calls it.
    pub fn apply(
        &self,
        file: &[u8],
        instance: &Instance,
        names: [&str; 2],
        budget: &Budget,
    ) -> Result<Variant, ImportError> {
        self.written(file, instance, names, budget, Draft::file)
    }

    /// The same, but in pieces if `file` is.
    pub fn apply_in_its_form(
        &self,
        file: &[u8],
        instance: &Instance,
        names: [&str; 2],
        budget: &Budget,
    ) -> Result<Variant<Vec<u8>>, ImportError> {
        self.apply_in_form(file, instance, names, Form::of(file), budget)
    }

    pub fn apply_in_form(
        &self,
        file: &[u8],
        instance: &Instance,
        names: [&str; 2],
        form: Form,
        budget: &Budget,
    ) -> Result<Variant<Vec<u8>>, ImportError> {
        let anew =
            || self.written(file, instance, names, budget, |draft, name| draft.bytes(name, Some(form)));
        (form == Form::Pieces).then(|| self.reprice(file, names)).flatten().map_or_else(anew, Ok)
    }

    fn written<F>(
        &self,
        file: &[u8],
        instance: &Instance,
        [old_name, name]: [&str; 2],
        budget: &Budget,
        write: impl FnOnce(&Draft, &str) -> F,
    ) -> Result<Variant<F>, ImportError> {
        budget.spend(12 * file.len())?;
        let draft = Draft::of(file, instance, budget)?;
        let (draft, Variant { imported, origin, words, rests_on_the_plan, keeps_numbers }) =
            self.apply_to(draft, file, instance, old_name, budget)?;
        let imported = imported.with_file(write(&draft, name));
        drop_aside(draft);
        Ok(Variant { imported, origin, words, rests_on_the_plan, keeps_numbers })
    }

    /// `draft` is the file's. The variant has no file yet.
    pub(crate) fn apply_to(
        &self,
        mut draft: Draft,
        file: &[u8],
        instance: &Instance,
        old_name: &str,
        budget: &Budget,
    ) -> Result<(Draft, Variant), ImportError> {
        if instance.tolls().total() > 0 {
            return Err(origin::too_old());
        }
        if draft.legend.iter().any(|entry| matches!(entry, Entry::Priced(_)))
            && (self.changes_terms() || self.per_premise.is_some())
        {
            return Err(ImportError(
                "its premises have a price in place of their revenues; change the original".into(),
            ));
        }
        // A curve takes such a variant for its original at that price.
        let changes_limit = self.max_route.is_some() || self.too_far.is_some();
        if self.per_premise.is_some()
            && (self.changes_terms() || changes_limit || self.force.len() + self.ban.len() > 0)
        {
            return Err(ImportError(
                "a price for each premise goes with no other change; make that first".into(),
            ));
        }
        if self.per_premise.is_some() && !draft.protected.is_empty() {
            return Err(ImportError("a price for each premise cannot yet be combined with `protect`".into()));
        }
        let (were_exempt, had_rings) = (limits::exempt(&draft), !draft.protected.is_empty());
        let has_lost_edges = limits::has_lost_edges(&draft);
        if has_lost_edges && draft.recipe().is_some() && origin::is_forced_or_banned(&draft) {
            return Err(origin::forgotten("all drops of its protected sites"));
        }
        let mut stated = limits::lift(&mut draft);
        // To force a route changes the plan and not the map, so it lets no route be longer.
        let allowances = draft.routes.iter().flat_map(|routes| &routes.allowances);
        let is_same_map = !self.changes_terms() && !changes_limit && self.ban.is_empty();
        if self.per_premise.is_none() {
            stated.allowances =
                allowances.filter(|_| is_same_map).map(|(&site, &most)| (site as u32 + 1, most)).collect();
        }
        // A price leaves the sites that are too far as they are, so that all prices choose among the same plans.
        let old_limit = if self.per_premise.is_some() { None } else { limits::lift_limit(&mut draft)? };
        let mut lineage = Lineage::of(file, instance);
        let mut ancestors = Vec::from_iter(lineage.hashes().cloned());
        let mut trend = Trend { may_rise: self.force.len() + self.ban.len() > 0, may_fall: false };
        let (origin, mut words) = notes::take(&mut draft).unwrap_or((old_name.replace('`', "'"), Vec::new()));
        let (before, was_cut_off, mut imported) =
            (words.len(), notes::cut_off(&draft, &draft.cut_off()), Imported::default());
        let is_of_roads = draft.legend.iter().any(|entry| matches!(entry, Entry::Site(_)));
        let is_imported_again = is_of_roads && (self.changes_terms() || has_lost_edges);
        let mut has_new_rules = has_lost_edges;
        let mut laid = self.laid.clone();
        if is_imported_again {
            let marks = |draft: &Draft| {
                if self.laid.is_empty() { Vec::new() } else { Routes::new(draft, &[]).marks() }
            };
            let old = marks(&draft);
            let old: HashSet<_> = laid.into_iter().filter_map(move |edge| old.get(edge).copied()).collect();
            has_new_rules |= !origin::is_as_today(file, instance, &draft, budget)?;
            let (Drafted { draft: anew, remarks, warnings }, left_out) =
                self.import_again(draft, &stated, &mut words, &mut trend, budget)?;
            (draft, imported.remarks, imported.warnings) = (anew, remarks[..1].into(), warnings);
            laid = (0..).zip(marks(&draft)).filter(|own| old.contains(&own.1)).map(|own| own.0).collect();
            if let Some(warning) = sites::newcomers(&draft, &left_out) {
                imported.warnings.push(warning);
                ancestors.clear();
            }
        } else {
            self.edit(&mut draft, &stated, &mut words)?;
            trend.add_doubt(self.changes_terms());
        }
        lineage.has_new_rules |= has_new_rules;
        imported.warnings.extend(has_new_rules.then(|| origin::NEW_RULES.into()));
        words.extend(self.per_premise.as_ref().map(|price| pricing::apply(&mut draft, price)).transpose()?);
        trend.add_doubt(self.per_premise.is_some());
        let (routes, has_rivals) = forcing::force_and_ban(&mut draft, &self.force, &self.ban, &laid)?;
        words.extend(routes);
        let limit = self.limit(old_limit, &mut words)?;
        trend.add_doubt(limit != old_limit);
        if words.len() == before {
            return Err(ImportError("name a change".into()));
        }
        let reach = draft.recipe().and_then(|recipe| recipe.rules.reach);
        if !is_imported_again || self.force.len() + self.ban.len() > 0 {
            insides::complete(&mut draft, reach, budget)?;
        }
        imported.remarks.extend(limits::impose(&mut draft, limit, stated)?);
        imported.warnings.extend(sites::newly_exempt(&draft, &were_exempt).filter(|_| limit == old_limit));
        let lost = draft.cut_off();
        imported.obstacle = draft.obstacle(&lost);
        let cut_off = notes::cut_off(&draft, &lost);
        let loss = imported.obstacle.clone().or(cut_off.clone());
        let cut_off = cut_off.filter(|now| Some(now) != was_cut_off.as_ref());
        imported.warnings.extend(cut_off.filter(|_| imported.obstacle.is_none()));
        let words = words.join("; ");
        // Elsewhere the change is all that can move the cost.
        let trend = if is_of_roads || had_rings || limit.is_some() { trend.after(lineage.trend) } else { 0 };
        let has_prizes = draft.demands.values().any(|demand| matches!(demand, Demand::Prize(_)));
        let lineage = Lineage { variant_of: ancestors, trend, ..lineage };
        notes::write(&mut draft.legend, has_prizes, lineage, [&origin, &words], loss);
        imported.warnings.extend(notes::carry_doubts(&mut draft.legend, instance));
        let keeps_numbers = !is_imported_again;
        Ok((draft, Variant { imported, origin, words, rests_on_the_plan: has_rivals, keeps_numbers }))
    }

    fn changes_terms(&self) -> bool {
        !self.tariff.is_empty() || !self.site.is_empty() || self.reach.or(self.revenue_factor).is_some()
    }

    fn limit(&self, old: Option<Limit>, words: &mut Vec<String>) -> Result<Option<Limit>, ImportError> {
        let metres = self.max_route.or(old.map(|old| old.metres)).filter(|&metres| metres != 0.0);
        let too_far = self.too_far.or(old.and_then(|old| old.too_far).filter(|_| metres.is_some()));
        words
            .extend(self.max_route.map(|_| {
                metres.map_or("routes of any length".into(), |own| format!("routes up to {own} m"))
            }));
        words.extend(self.too_far.map(|too_far| match too_far {
            TooFar::Serve => "serve what is too far".into(),
            TooFar::Leave => "leave what is too far".into(),
        }));
        Limit::of(metres, too_far)
    }

    fn factor(&self, words: &mut Vec<String>) -> Result<Option<Amount>, ImportError> {
        let Some(factor) = self.revenue_factor else { return Ok(None) };
        words.push(format!("revenues × {factor}"));
        let factor = Amount::parse(&factor.to_string()).filter(|_| factor <= 1e6);
        factor.map(Some).ok_or_else(|| ImportError("a factor is from 0 to a million".into()))
    }

    /// Also returns the ids of the sites that were no part of the problem, and that the change does not name.
    fn import_again(
        &self,
        draft: Draft,
        stated: &Stated,
        words: &mut Vec<String>,
        trend: &mut Trend,
        budget: &Budget,
    ) -> Result<(Drafted, HashSet<String>), ImportError> {
        let mut recipe = origin::recipe(&draft)?;
        let rules = recipe.rules;
        self.change_tariffs(&mut recipe, &draft, words, trend)?;
        if let Some(reach) = self.reach {
            recipe.rules.reach = (reach != 0.0).then_some(reach);
            words.push(recipe.rules.reach.map_or("drops".into(), |reach| format!("reach {reach} m")));
        }
        trend.add_doubt(recipe.rules != rules);
        let mut survey = recipe.survey(draft)?;
        let terms = Vec::from_iter(survey.sites.iter().map(trend::Terms::of));
        self.factor(words)?.iter().try_for_each(|factor| {
            sites::multiply(survey.sites.iter_mut().filter_map(|site| site.revenue.as_mut()), factor)
        })?;
        for site in &self.site {
            words.push(sites::change_along_roads(&mut survey.sites, stated, site)?);
        }
        trend.add_sites(&terms, &survey.sites, rules.transit);
        let left_out = survey.sites.iter().filter(|site| !site.stays).map(|site| site.id.clone()).collect();
        Ok((survey.draft(budget)?, left_out))
    }

    fn change_tariffs(
        &self,
        recipe: &mut Recipe,
        draft: &Draft,
        words: &mut Vec<String>,
        trend: &mut Trend,
    ) -> Result<(), ImportError> {
        if self.tariff.is_empty() {
            return Ok(());
        }
        let prices = recipe.prices(draft);
        for tariff in &self.tariff {
            words.push(recipe.change_tariff(tariff, draft)?);
        }
        prices.into_iter().zip(recipe.prices(draft)).for_each(|(old, new)| trend.add(old, new));
        Ok(())
    }

    fn edit(&self, draft: &mut Draft, stated: &Stated, words: &mut Vec<String>) -> Result<(), ImportError> {
        if self.reach.is_some() {
            return Err(ImportError("only a plan along roads has a reach".into()));
        }
        for tariff in &self.tariff {
            words.push(routes::reprice(draft, tariff)?);
        }
        self.factor(words)?.iter().try_for_each(|factor| sites::multiply_in_graph(draft, factor))?;
        for site in &self.site {
            words.push(sites::change_in_graph(draft, stated, site)?);
        }
        Ok(())
    }
}
