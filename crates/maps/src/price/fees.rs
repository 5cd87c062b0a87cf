//! What a connection costs besides its cable.

use super::row::{Kinds, Tariff, says};
use serde::{Deserialize, Serialize};
use steiner::format::{Amount, Scale};

/// The classes of their rows.
pub const CLASSES: [&str; 2] = ["connection", "premise"];

/// For each site, and for each of its premises.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Fees(pub [f64; 2]);

impl Fees {
    pub fn are_none(&self) -> bool {
        *self == Self::default()
    }

    /// Which of the two a row is for, if either.
    pub fn place_of(row: &Tariff, kinds: Kinds) -> Option<usize> {
        CLASSES.iter().position(|class| row.conditions.iter().any(|own| says(own, class, kinds)))
    }

    pub fn set(&mut self, place: usize, row: &Tariff) -> Result<(), String> {
        let price = row.price.filter(|_| row.conditions.len() == 1);
        let fault = || format!("the class `{}` takes one amount, and no other condition", CLASSES[place]);
        self.0[place] = price.ok_or_else(fault)?;
        Ok(())
    }

    /// Takes their rows out.
    pub fn take(rows: &mut Vec<Tariff>, kinds: Kinds) -> Result<Self, String> {
        let (mut fees, mut seen) = (Self::default(), [false; 2]);
        for row in rows.extract_if(.., |row| Self::place_of(row, kinds).is_some()) {
            let place = Self::place_of(&row, kinds).unwrap_or_default();
            if std::mem::replace(&mut seen[place], true) {
                return Err(format!("row {}: a row above is for `{}` too", row.row, CLASSES[place]));
            }
            fees.set(place, &row).map_err(|fault| format!("row {}: {fault}", row.row))?;
        }
        Ok(fees)
    }

    /// Of one site, unless that is nothing.
    pub fn of(self, premises: u32, scale: Scale) -> Option<Amount> {
        crate::amounts::rounded(self.0[0] + self.0[1] * f64::from(premises), scale.places)
            .filter(|fee| *fee != Amount::default())
    }
}
