//! What an import skipped, joined, left apart or could not reach (rule 12).

use super::gis::write::Row;
use super::gis::{Dataset, Fields, Shape};
use crate::ImportError;
use crate::earth::{self, Position};
use crate::read::gis::write::Layer;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// Something that an import skipped, joined, left apart or could not reach.
#[derive(Clone, Serialize, Deserialize)]
pub struct Finding {
    pub kind: String,
    pub feature: String,
    pub detail: String,
    pub at: Option<Position>,
}

pub(crate) fn report_layer<'a>(findings: impl Iterator<Item = &'a Finding>) -> Layer {
    let row = |Finding { kind, feature, detail, at }: &Finding| Row {
        polyline: at.iter().copied().collect(),
        fields: Fields::default().with("finding", kind).with("feature", feature).with("detail", detail),
    };
    let rows = findings.map(row).collect();
    Layer { name: "report", shape: Some(Shape::Point), columns: &["finding", "feature", "detail"], rows }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    Unreachable,
    Unwanted,
    Unreadable,
    Forbidden,
    Unbuilt,
    UnbuiltCable,
    NoRoad,
    Avoided,
    Island,
    Joined,
    Linked,
    Bridge,
    Crossing,
    NearMiss,
    Barrier,
    ThroughBuilding,
    HiddenTariff,
    UnusedTariff,
    UnknownWord,
    UnknownStatus,
    CutShort,
    NoTariff,
    Rounded,
    Renamed,
    LongDrop,
}

impl Kind {
    /// Its name in the layer, the sentence that counts it in the answer, and its words there.
    fn words(self) -> [&'static str; 3] {
        match self {
            Self::Unreachable => ["unreachable", "NOT SERVED", "sites out of reach"],
            Self::Unwanted => ["unwanted", "NOT SERVED", "sites with `serve` 0"],
            Self::Unreadable => ["unreadable", "Skipped", "unreadable roads"],
            Self::Forbidden => ["forbidden", "Skipped", "forbidden roads"],
            Self::Unbuilt => ["unbuilt", "Skipped", "roads that are not built"],
            Self::UnbuiltCable => ["unbuilt_cable", "Skipped", "cables that are not built or not in service"],
            Self::NoRoad => ["no_road", "Skipped", "lines that are no roads"],
            Self::Avoided => ["avoided", "Skipped", "roads in avoided areas"],
            Self::Island => ["island", "Skipped", "islands of roads"],
            Self::Joined => ["joined", "Joined", "ends that lie on a road"],
            Self::Linked => ["linked", "Joined", "gaps"],
            Self::Bridge => ["bridge", "Not joined", "bridges and tunnels"],
            Self::Crossing => ["crossing", "Not joined", "crossings with no shared point"],
            Self::NearMiss => ["near_miss", "Not joined", "near misses"],
            Self::Barrier => {
                ["barrier", "Beware", "sites with a drop across a river, a railway or a forbidden road"]
            }
            Self::ThroughBuilding => {
                ["through_building", "Beware", "sites whose every drop crosses another's building"]
            }
            Self::HiddenTariff => ["hidden_tariff", "Beware", "tariffs hidden by a row above"],
            Self::UnusedTariff => ["unused_tariff", "Beware", "tariffs that price nothing"],
            Self::UnknownWord => ["unknown_word", "Assumed", "unknown words for no bridge or tunnel"],
            Self::UnknownStatus => ["unknown_status", "Assumed", "unknown statuses for built cable"],
            Self::CutShort => ["cut_short", "Assumed", "roads whose last tags are cut off"],
            Self::Rounded => ["rounded", "Assumed", "rounded revenues"],
            Self::NoTariff => ["no_tariff", "Assumed", "classes at the dearest tariff"],
            Self::Renamed => ["renamed", "Assumed", "new ids"],
            Self::LongDrop => ["long_drop", "Assumed", "long drops"],
        }
    }
}

#[derive(Default)]
pub struct Report {
    pub findings: Vec<Finding>,
    counts: BTreeMap<Kind, usize>,
}

impl Report {
    pub fn add(&mut self, kind: Kind, feature: &str, detail: impl ToString, at: Option<Position>) {
        *self.counts.entry(kind).or_default() += 1;
        let [kind, feature] = [kind.words()[0], feature].map(str::to_owned);
        self.findings.push(Finding {
            kind,
            feature,
            detail: detail.to_string(),
            at: at.map(earth::to_centimetres),
        });
    }

    pub fn append(&mut self, later: Self) {
        self.findings.extend(later.findings);
        later.counts.into_iter().for_each(|(kind, count)| *self.counts.entry(kind).or_default() += count);
    }

    /// For an import that is run again. What is found of sites, links, islands and prices is then found anew.
    pub fn carry_over(&mut self, Finding { kind, feature, detail, at }: &Finding) {
        use Kind::*;
        let lasting = [
            Unreadable,
            Forbidden,
            Unbuilt,
            UnbuiltCable,
            NoRoad,
            Avoided,
            Joined,
            Bridge,
            Crossing,
            UnusedTariff,
            UnknownWord,
            UnknownStatus,
            CutShort,
            Renamed,
        ];
        lasting
            .into_iter()
            .filter(|own| own.words()[0] == kind)
            .for_each(|own| self.add(own, feature, detail, *at));
    }

    /// Whether a finding is of this kind.
    pub fn is(finding: &Finding, kind: Kind) -> bool {
        finding.kind == kind.words()[0]
    }

    /// `first` is how many findings there were before this file's.
    pub fn no_roads(&self, dataset: &Dataset, first: usize) -> ImportError {
        let why = self.findings.get(first).map(|found| format!(" ({}: {})", found.feature, found.detail));
        ImportError::in_file(
            dataset.file.name,
            format!("there is no usable road in it{}", why.unwrap_or_default()),
        )
    }

    pub fn notes(&self) -> Vec<String> {
        let counts: Vec<_> = self.counts.iter().map(|(kind, count)| (kind.words(), count)).collect();
        let sentence = |counts: &[([&str; 3], _)]| {
            let parts: Vec<_> =
                counts.iter().map(|([.., words], count)| format!("{words} ({count})")).collect();
            format!("{}: {}.", counts[0].0[1], parts.join(", "))
        };
        counts.chunk_by(|one, other| one.0[1] == other.0[1]).map(sentence).collect()
    }
}
