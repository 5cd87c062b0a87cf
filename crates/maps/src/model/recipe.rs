//! An instance holds its roads and its sites. With a little more, it can be made again with one change and without the
//! files that it came from.

use super::spare::Spare;
use crate::ImportError;
use crate::earth::Position;
use crate::price::avoid::{Areas, Rings};
use crate::price::barriers::Barrier;
use crate::price::quote::{Quote, Rates};
use crate::price::role::Role;
use crate::price::tariffs::Tariffs;
use crate::read::gis::Fields;
use crate::roads::chains::Tracing;
use crate::roads::rules::Rules;
use serde::{Deserialize, Serialize};

/// A release that finds other drops or links counts this up.
pub(super) fn edition(tracing: Tracing) -> u32 {
    match tracing {
        Tracing::ByFeature => 2,
        Tracing::ByShape => 3,
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Recipe {
    pub rules: Rules,
    pub(super) tariffs: Tariffs,
    /// The file's first edges are the streets'. Each piece was cut into so many.
    pub(super) pieces: Vec<usize>,
    /// `None` in a file from before this was kept, whose drops and links were found by other rules too.
    pub(super) spare: Option<Spare>,
    pub(super) areas: Vec<Rings>,
    pub(super) barriers: Vec<Barrier>,
    /// See [`Barriers::roads`].
    #[serde(default)]
    pub(super) forbidden: usize,
    /// Of the rules by which its drops and links were found.
    #[serde(default)]
    pub(super) edition: u32,
    /// Whether a road through a building may end at any of its walls. Up to 0.4 only one would do.
    #[serde(default)]
    pub(super) taps_every_wall: bool,
    /// Whether its drops keep out of other sites' buildings. Up to 0.5 they did not.
    #[serde(default)]
    pub(super) spares_buildings: bool,
    /// Whether a spot on a long leg is placed by its metres. Up to 0.6 it went by its degrees.
    #[serde(default)]
    pub(super) measures_spots: bool,
    pub(super) notes: Vec<String>,
}

impl Recipe {
    /// Whether running it again with no change would give the same instance.
    pub fn is_current(&self) -> bool {
        self.spare.is_some()
    }

    pub fn has_fees(&self) -> bool {
        !self.tariffs.fees.are_none()
    }

    pub fn has_todays_rules(&self) -> bool {
        self.edition == edition(self.tracing())
    }

    pub(super) fn tracing(&self) -> Tracing {
        if self.edition < edition(Tracing::ByShape) { Tracing::ByFeature } else { Tracing::ByShape }
    }

    /// The polylines of those that are forbidden, or on islands.
    pub fn absent_roads(&self) -> impl Iterator<Item = Vec<Position>> {
        let forbidden = self.barriers.iter().rev().take(self.forbidden).map(|(_, polyline)| polyline.clone());
        forbidden.chain(self.spare.iter().flat_map(Spare::polylines))
    }

    pub fn avoids(&self, at: Position) -> Result<bool, ImportError> {
        Ok(Areas::new(self.areas.clone())?.surround(at)?)
    }

    pub fn quote(&self, role: Role, class: &str, fields: &mut Fields) -> Quote {
        self.tariffs.quote(role, class, fields)
    }

    pub fn quote_within(&self, rates: Rates, role: Role, class: &str, fields: &Fields) -> Quote {
        self.tariffs.quote_within(rates, role, class, fields)
    }

    pub fn essentials(&self, all: &Fields) -> Fields {
        self.tariffs.essentials(all)
    }
}
