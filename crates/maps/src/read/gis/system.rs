//! Which coordinate system a file is in, by what it says and what the user does. Every format is decided here.

use super::crs::{self, Crs};
use crate::earth::Position;
use crate::read::given::Given;
use crate::read::ledger::Account;

pub const CRS_FLAG: &str = "--crs";

/// What a file says of its system.
pub enum Stated {
    Known(Crs),
    /// With the reason.
    NotUnderstood(String),
    /// KML, OpenStreetMap and our own plans have no other.
    Always84,
    /// GeoJSON and well-known text are in WGS 84 by custom.
    Usually84,
    Nothing,
}

impl Stated {
    /// `None` for longitudes and latitudes.
    pub fn resolve(
        self,
        given: Option<&Given<Crs>>,
        mut positions: impl Iterator<Item = Position>,
        account: Account,
    ) -> Result<Option<Crs>, String> {
        if let Some(named) = given.and_then(|given| given.named(account.file)) {
            account.say("read in the system that --crs names for it");
            return Ok(Some(named.clone()));
        }
        let (bare, otherwise) = match (self, given.and_then(|given| given.bare.as_ref())) {
            (Self::Known(own), None) => return Ok(Some(own)),
            (Self::Known(own), Some(_)) => {
                account.say("read in the system that it names itself");
                return Ok(Some(own));
            }
            (Self::NotUnderstood(fault), None) => return Err(format!("{fault}; name its system with --crs")),
            (Self::NotUnderstood(fault), Some(bare)) => {
                account.say(&fault);
                (bare, Some(format!("this file, where {fault}")))
            }
            (_, None) => return Ok(None),
            (own, Some(bare)) => {
                // A system in metres is meant for another file.
                if (bare.is_projected() || matches!(own, Self::Always84)) && positions.all(crs::is_in_degrees)
                {
                    account.say("read as degrees of WGS 84");
                    return Ok(None);
                }
                let is_unsure = matches!(own, Self::Usually84) && bare.is_in_other_degrees();
                (bare, is_unsure.then(|| "a GeoJSON or WKT that names no system".into()))
            }
        };
        account.take(CRS_FLAG, otherwise.as_deref());
        account.say("read in the system of --crs");
        Ok(Some(bare.clone()))
    }
}
