//! Which row priced a cable, and by which of its attributes.

use super::role::Role;
use super::row::{CROSSES, Line, SHAPEFILE_LETTERS};
use super::tariffs::Tariffs;
use crate::read::gis::{Fields, OWN_TRENCH, RATE, is_same_word};
use crate::read::tags::CLASS;
use crate::read::tags::level::{BRIDGE, TUNNEL};

/// What names a road, and what a later phase needs in order to join it.
const ALWAYS: &[&str] = &["name", "ref", "id", "osm_id", BRIDGE, TUNNEL, "layer", CROSSES, OWN_TRENCH];

#[derive(Clone, Copy, Default, PartialEq)]
pub struct Quote {
    /// Of a metre.
    pub rate: Option<f64>,
    /// In the sheet. `None` if no row is for it.
    pub row: Option<usize>,
}

impl Tariffs {
    /// A drop that crosses something has its rate among its `fields`, since more than a row decides that. It is taken out.
    pub fn quote(&self, role: Role, class: &str, fields: &mut Fields) -> Quote {
        let (crosses, stated) =
            (fields.text(&[CROSSES]), fields.text(&[RATE]).and_then(|rate| rate.parse().ok()));
        let (rate, row) = match role {
            Role::Road => (self.of_road(class, fields).amount(), self.row_of(Line::Road(class, fields))),
            Role::Existing | Role::ExistingDrop => {
                (self.of_existing(fields).amount(), self.row_of(Line::Existing(fields)))
            }
            Role::Drop | Role::Link => {
                fields.remove(RATE);
                let rate = stated.or(self.of_drops(crosses.as_deref()).amount());
                let rows = [crosses.as_deref(), None].map(|crosses| self.row_of(Line::Drop(crosses)));
                (rate, rows.into_iter().flatten().find(|row| row.price == rate))
            }
        };
        Quote { rate, row: row.map(|row| row.row).filter(|&row| row > 0) }
    }

    /// Those that may have priced a road, or that name it.
    pub fn essentials(&self, all: &Fields) -> Fields {
        let asked = || self.rows.iter().flat_map(|row| &row.conditions).map(|(name, _)| &**name);
        let is_asked = |own: &str| {
            let cut = asked().filter_map(|name| name.get(..SHAPEFILE_LETTERS));
            [ALWAYS, CLASS]
                .into_iter()
                .flatten()
                .copied()
                .chain(asked())
                .chain(cut)
                .any(|name| is_same_word(name, own))
        };
        all.iter()
            .filter(|(name, _)| is_asked(name))
            .fold(Fields::default(), |kept, (name, value)| kept.with(name, value))
    }
}
