//! What a submitter chose for a job, and what came of it once the file was read.

use super::loaded::Loaded;
use super::units::Units;
use api::{Assurance, Start};
use search::Failure;
use serde::{Deserialize, Serialize};
use steiner::Settings;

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
    /// See [`may_lack_room`].
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub may_lack_room: bool,
}

/// Whether only its capacities could leave it without a plan.
pub fn may_lack_room(file: &steiner::Instance) -> bool {
    file.exchanges().is_some_and(|terms| !terms.capacities.is_empty()) && file.is_feasible()
}

impl JobSettings {
    /// A job that was lost before it was forgotten has none.
    pub fn decode(text: &str) -> Result<Self, Failure> {
        if text.is_empty() {
            return Ok(Self::default());
        }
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
        Self {
            assurance,
            units,
            is_new_kind: loaded.problem.is_new_kind(),
            may_lack_room: loaded.file().is_some_and(|file| may_lack_room(file)),
            rounded_to: loaded.rounded_to(),
            start: loaded.start(),
            notes,
            ..self
        }
    }

    /// For a new job. Where rounding would cut the prizes too short, this keeps as many more decimals as fit. With `auto`
    /// it keeps no more than leave the file's rule room. It returns the file as it is read then. `read` gives `None` if they do not fit.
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
        // A stored job keeps the decimals that its `auto` has always meant, so a rule's are written out.
        let cramped = loaded.file().filter(|_| is_auto && !loaded.problem.has_room());
        for decimals in (0..cramped.map_or(0, |file| file.scale().places)).rev() {
            let coarser = Self { round: Some(decimals.to_string()), ..self.clone() };
            if let Some(fitting) = read(&coarser)?.filter(|own| own.problem.has_room()) {
                *self = coarser;
                return Ok(fitting);
            }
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
