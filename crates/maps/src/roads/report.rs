//! What an import skipped, joined, left apart or could not reach (rule 12).

use crate::ImportError;
use crate::earth::{self, Position};
use crate::gis::{Dataset, Feature, Geometry, Purpose};
use crate::legend::Finding;
use std::collections::BTreeMap;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    Unreachable,
    Unreadable,
    Forbidden,
    Avoided,
    Island,
    Joined,
    Linked,
    Bridge,
    Crossing,
    NearMiss,
    NoTariff,
    Renamed,
    LongDrop,
}

impl Kind {
    /// Its name in the layer, the sentence that counts it in the answer, and its words there.
    fn words(self) -> [&'static str; 3] {
        match self {
            Self::Unreachable => ["unreachable", "NOT SERVED", "sites out of reach"],
            Self::Unreadable => ["unreadable", "Skipped", "unreadable features"],
            Self::Forbidden => ["forbidden", "Skipped", "forbidden roads"],
            Self::Avoided => ["avoided", "Skipped", "roads in avoided areas"],
            Self::Island => ["island", "Skipped", "islands of roads"],
            Self::Joined => ["joined", "Joined", "ends that lie on a road"],
            Self::Linked => ["linked", "Joined", "gaps"],
            Self::Bridge => ["bridge", "Not joined", "bridges and tunnels"],
            Self::Crossing => ["crossing", "Not joined", "crossings with no shared point"],
            Self::NearMiss => ["near_miss", "Not joined", "near misses"],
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

    /// The features that have a shape of use for the purpose, each with its name. There must be one.
    pub fn usable(
        &mut self,
        features: Vec<Feature>,
        dataset: &Dataset,
        purpose: Purpose,
    ) -> Result<Vec<(String, Geometry, Feature)>, ImportError> {
        let (mut usable, first) = (Vec::with_capacity(features.len()), self.findings.len());
        let noun = purpose.noun();
        for mut feature in features {
            let name = format!("{noun} {}", feature.id.clone().unwrap_or_else(|| feature.number.to_string()));
            let (fault, at) = match std::mem::replace(&mut feature.geometry, Ok(None)) {
                Ok(Some(geometry)) if purpose.takes(geometry.shape) => {
                    usable.push((name, geometry, feature));
                    continue;
                }
                // A plan holds both its cables and its sites.
                Ok(Some(_)) if crate::plan::is_own(&feature.attributes.fields()) => continue,
                Ok(Some(other)) => (format!("its shape is not that of a {noun}"), Some(other.parts[0][0])),
                Ok(None) => ("it has no shape".into(), None),
                Err(fault) => (fault, None),
            };
            self.add(Kind::Unreadable, &name, fault, at);
        }
        // Last quarter may have laid nothing, and there may be nothing to avoid.
        let may_be_empty =
            matches!(purpose, Purpose::Cables | Purpose::Areas) && self.findings.len() == first;
        if usable.is_empty() && !may_be_empty {
            return Err(self.nothing_usable(dataset, noun, first));
        }
        Ok(usable)
    }

    /// `first` is how many findings there were before this file's.
    pub fn nothing_usable(&self, dataset: &Dataset, noun: &str, first: usize) -> ImportError {
        let why = self.findings.get(first).map(|found| format!(" ({}: {})", found.feature, found.detail));
        ImportError::in_file(
            dataset.file.name,
            format!("there is no usable {noun} in it{}", why.unwrap_or_default()),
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
