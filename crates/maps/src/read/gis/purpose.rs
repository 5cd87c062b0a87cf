//! What a layer is read for.

use super::attributes::{Attributes, is_same_word};
use super::geometry::Shape;
use super::of_plan::{is_equipment, is_of_plan};
use crate::read::ledger;

/// What a layer is read for, which picks it from a file of several.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub enum Purpose {
    #[default]
    Roads,
    Cables,
    Sites,
    Areas,
    /// Rivers and railways.
    Barriers,
}

impl From<Purpose> for ledger::Purpose {
    fn from(own: Purpose) -> Self {
        Self(own as u8)
    }
}

impl Purpose {
    pub fn takes(self, shape: Shape) -> bool {
        match self {
            Self::Roads | Self::Cables => shape == Shape::Line,
            Self::Sites => shape != Shape::Line,
            Self::Areas => shape == Shape::Area,
            Self::Barriers => shape != Shape::Point,
        }
    }

    /// A plan holds both its cables and its sites, and may be read for either.
    pub fn passes_over(self, attributes: &Attributes) -> bool {
        let fields = attributes.fields();
        let kind = fields.text(&["kind"]).filter(|_| is_of_plan(&fields));
        is_equipment(&fields)
            || matches!(
                (self, kind.as_deref()),
                (Self::Sites, Some("cable")) | (Self::Roads | Self::Cables, Some("site" | "town"))
            )
    }

    pub fn noun(self) -> &'static str {
        match self {
            Self::Roads => "road",
            Self::Cables => "cable",
            Self::Sites => "site",
            Self::Areas => "area",
            Self::Barriers => "barrier",
        }
    }

    /// Whether a layer of this name is for it.
    pub(super) fn is_layer(self, name: &str) -> bool {
        let mut words = name.split(|letter: char| !letter.is_alphabetic()).filter(|word| !word.is_empty());
        words.next().is_some_and(|word| is_same_word(word, self.usual_layer())) && words.next().is_none()
    }

    pub(super) fn usual_layer(self) -> &'static str {
        match self {
            Self::Roads => "roads",
            Self::Cables => "cables",
            Self::Sites => "sites",
            Self::Areas => "avoid",
            Self::Barriers => "barriers",
        }
    }
}
