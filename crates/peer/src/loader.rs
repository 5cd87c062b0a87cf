//! The kinds of file that Gridwise solves, told apart by their content.

use api::{Answer, Assurance, Decimal, Rounded, Start, Status};
use search::synthetic::Synthetic;
use search::tasks::{Output, Task};
use search::{Cost, Failure, Instance, Solution};
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use steiner::format::{Amount, Scale};
use steiner::{Ruled, Settings, StatedEdge};

#[derive(Clone)]
pub enum Loaded {
    Steiner(Arc<steiner::Instance>),
    /// With a longest route, or with protected sites.
    Ruled(Arc<dyn Ruled>),
    Synthetic(Synthetic),
}

/// Tasks are told apart by their kinds, since whoever runs one has no file.
pub fn run_task(task: &Task, interrupted: &dyn Fn() -> bool) -> Result<Option<Output>, Failure> {
    let run = match task.kind() {
        Synthetic::TASK => Synthetic::run_task,
        rings::TASK => rings::run_task,
        _ => rules::run_task,
    };
    run(task, interrupted)
}

impl Loaded {
    /// A failure names the line and the fault.
    pub fn parse(file: &[u8], settings: Settings) -> Result<Self, Failure> {
        let loaded = Self::parse_accepted(file, settings)?;
        loaded.ensure_whole().map(|()| loaded)
    }

    /// For a job's file. What an earlier release has accepted stays readable.
    pub fn parse_accepted(file: &[u8], settings: Settings) -> Result<Self, Failure> {
        Self::parse_without_copy(file, settings, None)
    }

    pub fn parse_without_copy(
        file: &[u8],
        settings: Settings,
        again: Option<steiner::Text>,
    ) -> Result<Self, Failure> {
        if Synthetic::is_synthetic(file) {
            if settings.assurance == steiner::Assurance::Certify {
                return Err(Failure("a synthetic tree cannot be certified".into()));
            }
            return Synthetic::parse(file).map(Self::Synthetic);
        }
        let instance = steiner::Instance::parse_without_copy(file, settings, again)
            .map_err(|error| Failure(error.to_string()))?;
        let instance = Arc::new(instance.with_notes(maps::notes(file)));
        Ok(match (instance.routes(), instance.protected()) {
            (None, []) => Self::Steiner(instance),
            // A rule's search closes no node without the checker.
            _ if settings.assurance == steiner::Assurance::Plain => {
                drop(instance);
                return Self::parse_accepted(file, settings.with_assurance(steiner::Assurance::Verify));
            }
            (Some(_), _) => Self::Ruled(Arc::new(rules::Instance::new(instance)?)),
            (None, _) => Self::Ruled(Arc::new(rings::Instance::new(instance)?)),
        })
    }

    /// Its numbers and its map. As a problem it may lack the file's rule. `None` for a synthetic tree.
    pub fn file(&self) -> Option<&Arc<steiner::Instance>> {
        match self {
            Self::Steiner(instance) => Some(instance),
            Self::Ruled(ruled) => Some(ruled.file()),
            Self::Synthetic(_) => None,
        }
    }

    pub fn into_file(self) -> Option<Arc<steiner::Instance>> {
        self.file().cloned()
    }

    /// See [`steiner::Instance::read`].
    pub fn read(file: &[u8]) -> Result<Self, Failure> {
        if Synthetic::is_synthetic(file) {
            return Synthetic::parse(file).map(Self::Synthetic);
        }
        let instance = steiner::Instance::read(file).map_err(|error| Failure(error.to_string()))?;
        let loaded = Self::Steiner(instance.into());
        loaded.ensure_whole().map(|()| loaded)
    }

    pub fn ensure_whole(&self) -> Result<(), Failure> {
        let Some(instance) = self.file() else { return Ok(()) };
        instance.ensure_whole().map_err(|error| Failure(error.to_string()))
    }

    pub fn instance(&self) -> Arc<dyn Instance> {
        match self {
            Self::Steiner(instance) => Arc::new(areas::Divisible::new(instance.clone())),
            Self::Ruled(ruled) => ruled.clone(),
            Self::Synthetic(tree) => Arc::new(*tree),
        }
    }

    /// What will stand behind the answer. A synthetic tree has no steps to check.
    pub fn assurance(&self, wanted: Assurance) -> Assurance {
        match (self, wanted) {
            (Self::Synthetic(_), _) => Assurance::Plain,
            (Self::Ruled(_), Assurance::Plain) => Assurance::Verify,
            _ => wanted,
        }
    }

    pub fn name(&self) -> Option<&str> {
        self.file().map_or(Some("synthetic"), |instance| instance.name())
    }

    /// It is not among a job's settings: they go into its id, which must be the same in every release.
    pub fn hash(&self) -> Option<String> {
        Some(self.file()?.hash().into())
    }

    /// The memory that a worker takes before it can first be stopped.
    pub fn bytes_to_start(&self) -> u64 {
        match self {
            Self::Steiner(instance) => instance.bytes_to_start(),
            Self::Ruled(ruled) => ruled.file().bytes_to_start() + ruled.bytes_to_start(),
            Self::Synthetic(_) => 0,
        }
    }

    pub fn units(&self) -> Units {
        match self {
            Self::Steiner(instance) => Units { places: instance.scale().places, offset: instance.offset() },
            Self::Ruled(ruled) => Units { places: ruled.file().scale().places, offset: ruled.offset() },
            Self::Synthetic(_) => Units::default(),
        }
    }

    /// How many decimals were kept, if any cost had more.
    pub fn rounded_to(&self) -> Option<u32> {
        self.file()?.rounded_to()
    }

    /// `file` is what this was parsed from.
    pub fn atlas(&self, file: &[u8]) -> Result<maps::Atlas, Failure> {
        let instance = self.file().ok_or_else(|| Failure("a synthetic tree has no map".into()))?;
        maps::ensure_legend_fits(file, instance).map_err(|fault| Failure(fault.to_string()))?;
        Ok(maps::Atlas::new(file, instance.clone()))
    }

    fn mended_start(&self) -> Option<&steiner::Start> {
        if let Self::Ruled(ruled) = self { ruled.start() } else { self.file()?.start() }
    }

    pub fn start(&self) -> Option<Start> {
        let (instance, start) = self.file().zip(self.mended_start())?;
        Some(Start {
            cost: json_number(start.cost.clone().less(instance.tolls().total())),
            missing_edges: start.missing,
            added_edges: start.added,
        })
    }

    pub fn solution_of_start(&self) -> Option<Solution> {
        self.mended_start()?.solution.clone()
    }

    pub fn edges_of_start(&self) -> Option<Vec<api::Edge>> {
        let (instance, start) = self.file().zip(self.mended_start())?;
        Some(shown_edges(instance, instance.stated_edges(&start.edges)))
    }

    /// `None` unless the solution is valid, and costs what it says.
    pub fn stated_edges(&self, solution: &Solution) -> Option<Vec<StatedEdge>> {
        let Self::Ruled(ruled) = self else { return self.file()?.stated_edges_if_valid(solution) };
        let edges =
            (ruled.cost_of(&solution.bytes)? == solution.cost).then(|| ruled.edges_of(&solution.bytes))??;
        Some(ruled.file().stated_edges(&edges))
    }

    /// A fleet tells which of two trees is cheaper by a number of fixed length.
    pub fn check_for_fleet(&self) -> Result<(), Failure> {
        let most = steiner::Instance::MOST_DROPPED_DECIMALS;
        match self.file() {
            Some(instance) if instance.dropped_decimals() > most => Err(Failure(format!(
                "a fleet cannot round away more than {most} decimals: shorten the file's finest costs, or use `solve`"
            ))),
            _ => Ok(()),
        }
    }

    /// Gives an answer its tree, in the file's own numbers. After rounding, that decides its cost, its gap and
    /// whether it is optimal (rule 12). `None` unless the solution is valid, and costs what it says.
    pub fn with_tree(&self, mut answer: Answer, solution: &Solution) -> Option<Answer> {
        let Some(instance) = self.file() else {
            let is_valid = self.instance().cost_of(&solution.bytes) == Some(solution.cost);
            return is_valid.then(|| Answer { edges: Some(Vec::new()), ..answer });
        };
        let edges = self.stated_edges(solution)?;
        if let Some(decimals) = instance.rounded_to() {
            let cost = shown_cost(instance, &edges);
            let bound = Amount::parse(answer.lower_bound.as_ref()?.as_str())?;
            if answer.status == Status::Optimal && cost != bound {
                answer.status = Status::OptimalRounded;
            }
            answer.rounded =
                Some(Rounded { decimals, cost: answer.cost.replace(json_number(&cost)), tree: None });
            answer.gap = Some(cost.share_above(&bound));
        }
        Some(Answer { edges: Some(shown_edges(instance, edges)), ..answer })
    }
}

fn shown_cost(instance: &steiner::Instance, stated: &[(u32, u32, Amount)]) -> Amount {
    instance.total(stated).less(instance.tolls().total())
}

fn shown_edges(instance: &steiner::Instance, stated: Vec<(u32, u32, Amount)>) -> Vec<api::Edge> {
    let edges = stated.into_iter().map(|edge| instance.tolls().net(edge));
    edges.map(|(from, to, cost)| (from, to, json_number(cost))).collect()
}

/// Gives an answer its start's cost if it has no better tree, and says whether it did. Its edges must then follow.
///
/// That happens before the first worker has begun, and where a tree is better only after rounding. The start is
/// stored with the file, so it is as safe as the job.
pub fn fall_back_on_start(answer: &mut Answer) -> bool {
    let amount = |cost: Option<&Decimal>| Amount::parse(cost?.as_str());
    let Some(start) = amount(answer.start.as_ref().map(|start| &start.cost)) else { return false };
    if amount(answer.cost.as_ref()).is_some_and(|cost| cost <= start) {
        return false;
    }
    let bound = amount(answer.lower_bound.as_ref());
    match answer.status {
        Status::Queued => answer.status = Status::Running,
        Status::OptimalRounded if bound.as_ref() == Some(&start) => answer.status = Status::Optimal,
        _ => {}
    }
    (answer.cost, answer.gap) = (Some(json_number(&start)), bound.map(|bound| start.share_above(&bound)));
    true
}

/// In whole millionths, and never more than was asked for. A gap of nothing asks for the proof.
pub fn gap_ppm(gap: f64) -> Option<u32> {
    // The product itself may fall just short of a whole number.
    let nearest = (gap * 1e6).round();
    Some(nearest as u32 - u32::from(nearest / 1e6 > gap)).filter(|&ppm| ppm > 0)
}

fn json_number(cost: impl ToString) -> Decimal {
    cost.to_string().parse().expect("a formatted cost is a JSON number")
}

/// Between the search's costs and the user's.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Units {
    /// How many decimal places of the file one unit of cost stands for.
    #[serde(rename = "units")]
    places: u32,
    /// See [`Instance::offset`].
    #[serde(default, skip_serializing_if = "is_zero")]
    offset: Cost,
}

fn is_zero(cost: &Cost) -> bool {
    *cost == 0
}

impl Units {
    pub fn format(self, cost: Cost) -> Decimal {
        json_number(Scale { places: self.places }.format(cost.saturating_sub(self.offset)))
    }

    pub fn parse(self, text: &str) -> Option<Cost> {
        Scale { places: self.places }.parse(text)?.checked_add(self.offset)
    }

    /// Drops what is less than a unit.
    pub fn parse_rounded(self, text: &str) -> Option<Cost> {
        Scale { places: self.places }.parse_rounded(text)?.checked_add(self.offset)
    }

    /// `(cost - lower_bound) / cost`, as the two are shown.
    pub fn gap(self, cost: Cost, lower_bound: Cost) -> f64 {
        let [cost, lower_bound] = [cost, lower_bound].map(|cost| cost.saturating_sub(self.offset));
        cost.saturating_sub(lower_bound) as f64 / cost.max(1) as f64
    }
}

/// What a job carries in [`protocol::JobOptions::settings`], as JSON.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct JobSettings {
    /// Techniques, by name.
    pub without: Vec<String>,
    pub assurance: Assurance,
    /// A number of decimals, or `auto`. See [`Self::keep_prizes`].
    pub round: Option<String>,
    /// What came of that. See [`Loaded::rounded_to`].
    pub rounded_to: Option<u32>,
    /// What the submitter asked for, if the prizes have made `round` finer. A variant starts from this.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub asked_round: Option<String>,
    /// With these, a peer can print a job's costs before it has the file.
    #[serde(flatten)]
    pub units: Units,
    /// See [`Answer::notes`].
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub notes: Vec<String>,
    /// See [`Answer::start`]. The tree itself is in front of the job's file.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub start: Option<Start>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub owner: Option<String>,
    /// See [`api::JobEntry::submitted`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub submitted: Option<u64>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub origin: Option<api::Origin>,
    /// How many jobs of its line came before the one that was restored.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub earlier: Option<usize>,
    /// Ids of jobs that led to the one that was restored, oldest first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub forebears: Vec<String>,
    /// The job whose proof this one mends. Only a peer sets it, and the file is then a [`crate::gap_file`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub gaps_of: Option<String>,
    /// Whether release 0.2 could not have read the file. If it could, the offset of the units is that of its `#toll` lines.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_new_kind: bool,
}

impl JobSettings {
    pub fn decode(text: &str) -> Result<Self, Failure> {
        serde_json::from_str(text).map_err(|error| Failure(format!("unreadable settings: {error}")))
    }

    /// The [`Self::gaps_of`] of encoded settings. Few have one, so few are decoded.
    pub fn parent(text: &str) -> Option<protocol::JobId> {
        text.contains("\"gaps_of\"").then(|| Self::decode(text).ok()?.gaps_of?.parse().ok())?
    }

    /// With what comes of them once the file is read.
    #[must_use]
    pub fn for_file(self, loaded: &Loaded, notes: Vec<String>) -> Self {
        let (assurance, units) = (loaded.assurance(self.assurance), loaded.units());
        let is_new_kind = match loaded {
            Loaded::Steiner(instance) => instance.is_new_kind(),
            Loaded::Ruled(_) => true,
            Loaded::Synthetic(tree) => tree.tiles > 0,
        };
        Self {
            assurance,
            units,
            is_new_kind,
            rounded_to: loaded.rounded_to(),
            start: loaded.start(),
            notes,
            ..self
        }
    }

    /// For a new job. Where rounding would cut the prizes too short, this keeps as many more decimals as fit, and
    /// returns the file as it is read then. `read` gives `None` if they do not fit.
    pub fn keep_prizes<E>(
        &mut self,
        mut loaded: Loaded,
        read: impl Fn(&Self) -> Result<Option<Loaded>, E>,
    ) -> Result<Loaded, E> {
        let Some(instance) = loaded.file() else { return Ok(loaded) };
        let (mut untried, is_auto) = (instance.decimals_for_prizes(), self.round.as_deref() == Some("auto"));
        let mut most = untried.end;
        while let Some(decimals) = untried.next_back() {
            let finer = Self { round: Some(decimals.to_string()), ..self.clone() };
            let Some(fitting) = read(&finer)? else { continue };
            (*self, loaded) = (finer, fitting);
            untried = match loaded.file() {
                Some(file) if is_auto && decimals + 1 == most => file.decimals_for_penalties(),
                _ => break,
            };
            most = untried.end;
        }
        Ok(loaded)
    }

    pub fn encode(&self) -> String {
        serde_json::to_string(self).expect("plain data is valid JSON")
    }

    /// For a job that is made from another, whose settings may have left no room for more. The notes are in the file
    /// too, and no answer depends on `without`. Of the forebears, the line's first and the last two say most.
    #[must_use]
    pub fn cut_to_fit(mut self) -> Self {
        while self.encode().len() > protocol::MOST_TEXT_BYTES
            && (self.forebears.len() > 3)
                .then(|| self.forebears.remove(1))
                .or_else(|| self.notes.pop().or_else(|| self.without.pop()))
                .is_some()
        {}
        self
    }

    pub fn solver(&self) -> Result<Settings, Failure> {
        let mut settings = Settings::default().with_assurance(match self.assurance {
            Assurance::Plain => steiner::Assurance::Plain,
            Assurance::Verify => steiner::Assurance::Verify,
            Assurance::Certify => steiner::Assurance::Certify,
        });
        settings.accepted_tolls = if self.is_new_kind { 0 } else { self.units.offset };
        settings.rounding = self.round.as_deref().map(str::parse).transpose().map_err(Failure)?;
        settings.without_named(&self.without).map_err(|error| Failure(error.to_string()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_job_that_shows_its_start_is_not_queued() {
        let start = Some(api::Start { cost: json_number(9), missing_edges: 0, added_edges: 0 });
        let mut answer = Answer { status: Status::Queued, start, ..Answer::default() };
        assert!(fall_back_on_start(&mut answer));
        assert_eq!((answer.status, answer.cost), (Status::Running, Some(json_number(9))));
    }

    #[test]
    fn a_gap_is_never_rounded_up_and_a_whole_millionth_is_kept() {
        assert_eq!([0.0, 0.0000006, 0.0000019, 1.0].map(gap_ppm), [None, None, Some(1), Some(1_000_000)]);
        assert!((1..=20_000).all(|ppm| gap_ppm(format!("{ppm}e-6").parse().unwrap()) == Some(ppm)));
    }
}
