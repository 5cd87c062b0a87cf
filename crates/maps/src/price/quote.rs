//! Which row priced a cable, and by which of its attributes.

use super::role::Role;
use super::row::{CROSSES, Line, SHAPEFILE_LETTERS};
use super::tariffs::Tariffs;
use crate::read::gis::{Fields, OWN_TRENCH, RATE, is_same_word};
use crate::read::tags::CLASS;
use crate::read::tags::level::{BRIDGE, TUNNEL};
use crate::read::word::uncommented;

/// What names a road, and what a later phase needs in order to join it.
const ALWAYS: &[&str] = &["name", "ref", "id", "osm_id", BRIDGE, TUNNEL, "layer", CROSSES, OWN_TRENCH];

/// An edge's ends are rounded to about a centimetre, and its cost to less than that of one.
const ROUNDED_METRES: f64 = 0.03;

#[derive(Clone, Copy, Default, PartialEq)]
pub struct Quote {
    /// Of a metre.
    pub rate: Option<f64>,
    /// In the sheet. `None` if no row is for it.
    pub row: Option<usize>,
}

/// The rates that may have given some edges their costs.
#[derive(Clone, Copy)]
pub struct Rates([f64; 2]);

impl Rates {
    pub const ANY: Self = Self([0.0, f64::INFINITY]);

    /// Those that also explain this edge. As a part of its line it may measure otherwise, by a share of `skew`.
    pub fn with(self, cost: f64, metres: f64, skew: f64) -> Self {
        let (Self([least, most]), slack) = (self, ROUNDED_METRES + metres * skew);
        let most = if metres > slack { most.min(cost / (metres - slack)) } else { most };
        Self([least.max(cost / (metres + slack)), most])
    }

    pub fn allow(self, rate: f64) -> bool {
        (self.0[0]..=self.0[1]).contains(&rate)
    }
}

impl Tariffs {
    /// For a line whose cost belies its quote: an earlier release chose another row, or the file was edited. Blank if no row
    /// explains it.
    pub fn quote_within(&self, rates: Rates, role: Role, class: &str, fields: &Fields) -> Quote {
        let line = match role {
            Role::Road => Line::Road(class, fields),
            Role::Existing | Role::ExistingDrop => Line::Existing(fields),
            Role::Drop | Role::Link => Line::Drop(None),
        };
        let mut rows = self.rows.iter().filter(|row| row.fits(line, self.kinds.as_deref()));
        rows.find(|row| row.price.is_some_and(|price| rates.allow(price)))
            .map(|row| Quote { rate: row.price, row: Some(row.row).filter(|&row| row > 0) })
            .unwrap_or_default()
    }

    /// A drop that crosses something has its rate among its `fields`, since more than a row decides that. It is taken out.
    pub fn quote(&self, role: Role, class: &str, fields: &mut Fields) -> Quote {
        let (crosses, stated) =
            (fields.text(&[CROSSES]), fields.text(&[RATE]).and_then(|rate| rate.parse().ok()));
        let (rate, row) = match role {
            Role::Road => {
                let row = self.row_of(Line::Road(class, fields));
                (self.price(row).amount(), row)
            }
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

    /// Whether an attribute may have priced a road, or names it.
    pub fn is_essential(&self, own: &str) -> bool {
        let asked = || self.rows.iter().flat_map(|row| &row.conditions).map(|(name, _)| &**name);
        let cut = asked().filter_map(|name| name.get(..SHAPEFILE_LETTERS));
        let mut all = [ALWAYS, CLASS].into_iter().flatten().copied().chain(asked()).chain(cut);
        all.any(|name| is_same_word(uncommented(name), uncommented(own)))
    }

    pub fn essentials(&self, all: &Fields) -> Fields {
        let mut kept = all.clone();
        kept.retain(|name| self.is_essential(name));
        kept
    }
}
