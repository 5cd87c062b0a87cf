//! What a format's reader fills, and the memory that it is charged.

use super::attributes::is_same_word;
use super::crs::{self, Crs};
use super::dataset::{Fault, Feature};
use super::edges::{Edges, Placer};
use super::exports;
use super::purpose::Purpose;
use super::system::Stated;
use crate::Budget;
use crate::earth::Position;
use crate::error::quote;
use crate::read::choice::{self, choose};
use crate::read::given::Given;
use crate::read::ledger::Account;
use indexmap::IndexSet;
use std::cell::OnceCell;

/// What an import takes for each, from reading it to writing the instance. `tests/hostile.rs` holds it to these.
pub const BYTES_PER_FEATURE: usize = 600;
const BYTES_PER_POSITION: usize = 400;
const BYTES_PER_LETTER: usize = 4;
/// A few bytes of a long leg make many vertices. Beyond this many, and one for each that is given, they would outgrow their file.
const FREE_VERTICES: usize = 2_000_000;

/// What a format's reader fills.
pub struct Found<'a> {
    pub(super) budget: &'a Budget<'a>,
    pub(super) account: Account<'a>,
    /// It picks the layer, and the members of a collection. No feature of a layer is dropped for it.
    pub(super) purpose: Purpose,
    pub(super) flag: &'static str,
    pub(super) layer: Option<&'a str>,
    pub(super) chosen: &'a OnceCell<String>,
    /// All that the file has.
    pub(super) layers: Vec<String>,
    /// At least those of the layer's columns that may be blank throughout.
    pub(super) headings: IndexSet<String>,
    pub(super) stated: Stated,
    pub(super) edges: Edges,
    pub(super) features: Vec<Feature>,
    pub(super) twins: Vec<Position>,
    pub(super) added: Vec<Position>,
}

impl Found<'_> {
    /// `stated` is `None` if the file does not say.
    pub(super) fn set_crs(&mut self, stated: Option<Result<Crs, String>>) -> Result<(), Fault> {
        self.budget.spend(if stated.is_some() { crs::REGISTRY_BYTES } else { 0 })?;
        self.stated =
            stated.map_or(Stated::Nothing, |own| own.map_or_else(Stated::NotUnderstood, Stated::Known));
        Ok(())
    }

    pub(super) fn choose(&self, layers: &[String]) -> Result<usize, Fault> {
        let usual = choice::usual(layers, self.flag, self.purpose.usual_layer());
        if layers.is_empty() {
            Err(format!("no layer has the right shapes for {usual}"))?;
        }
        let of_export =
            exports::roads(layers).filter(|_| self.purpose == Purpose::Roads && self.layer.is_none());
        let place = choose("layer", layers, self.layer, usual).or_else(|fault| of_export.ok_or(fault))?;
        self.chosen.get_or_init(|| layers[place].clone());
        Ok(place)
    }

    /// For a file that is one layer, perhaps with a name of its `own`. Any other name was meant to pick a part of it.
    pub(super) fn choose_all(&self, own: &str) -> Result<(), Fault> {
        match self.layer.filter(|&asked| {
            ![own, self.purpose.usual_layer(), self.flag, "towns", "routes"]
                .iter()
                .any(|name| is_same_word(name, asked))
        }) {
            Some(asked) => Err(format!("it has no layer {}; leave that out", quote(asked)))?,
            None => Ok(()),
        }
    }

    /// The same, if it has no name but the file's.
    pub(super) fn choose_file(&self, name: &str) -> Result<(), Fault> {
        self.choose_all(&std::path::Path::new(name).file_stem().unwrap_or_default().to_string_lossy())
    }

    /// For a format whose headings come with its features.
    pub(super) fn declare(&mut self, heading: &str) -> Result<(), Fault> {
        if !self.headings.contains(heading) {
            self.budget.spend(BYTES_PER_FEATURE + BYTES_PER_LETTER * heading.len())?;
            self.headings.insert(heading.into());
        }
        Ok(())
    }

    pub(super) fn add(&mut self, feature: Feature) -> Result<(), Fault> {
        let parts = feature.geometry.iter().flatten().flat_map(|geometry| &geometry.parts);
        let size: usize = parts.map(|part| BYTES_PER_FEATURE + BYTES_PER_POSITION * part.len()).sum();
        let letters = feature.attributes.json().len() + feature.id.as_ref().map_or(0, String::len);
        self.budget.spend(size.max(BYTES_PER_FEATURE) + BYTES_PER_LETTER * letters)?;
        self.features.push(feature);
        Ok(())
    }

    /// Brings all features to longitude and latitude.
    pub(super) fn place(&mut self, given: Option<&Given<Crs>>) -> Result<(), Fault> {
        let geometries = self.features.iter().flat_map(|feature| feature.geometry.iter().flatten());
        let positions = geometries.flat_map(|geometry| geometry.parts.iter().flatten().copied());
        let spare = FREE_VERTICES + positions.clone().count();
        let system =
            std::mem::replace(&mut self.stated, Stated::Nothing).resolve(given, positions, self.account)?;
        let mut placer = Placer { system: system.as_ref(), edges: self.edges, spare, added: &mut self.added };
        for feature in &mut self.features {
            let Ok(Some(geometry)) = &mut feature.geometry else { continue };
            geometry.parts.retain(|part| !part.is_empty());
            let spare = placer.spare;
            match placer.place(geometry) {
                Ok(()) if geometry.parts.is_empty() => feature.geometry = Ok(None),
                Ok(()) => {}
                Err(fault) => feature.geometry = Err(fault),
            }
            if placer.spare == 0 {
                Err(
                    "it has too many long straights to follow each in its coordinate system; save it in WGS 84",
                )?;
            } else if placer.spare < spare {
                self.budget.spend(BYTES_PER_POSITION * (spare - placer.spare))?;
            }
        }
        Ok(())
    }
}
