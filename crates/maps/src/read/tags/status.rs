//! Whether a line is there on the ground. The words are those of the Open Fibre Data Standard, of OpenStreetMap, and of
//! carriers' own inventories.

use super::words::{BLANKS, CLASS, HIGHWAY, bare, said};
use crate::read::gis::{Fields, is_of_plan};
use crate::read::table::yes_or_no;

/// By their first ten letters, which is all that a Shapefile keeps.
const COLUMNS: &str = "status lifecycle life_cycle lifecycles build_stat buildstatu constructi const_stat operationa \
                       op_status oper_statu cable_stat duct_statu span_statu asset_stat route_stat road_statu statut estado stato";
/// These may be about anything else, so a word in them that is not known is no news.
const VAGUE_COLUMNS: &str = "state stage phase zustand etat communicat telecom power man_made";
/// Neither a road nor a cable is there.
const ABSENT: &str = "proposed planned plan planning inplanning design designed indesign future projected concept draft \
                      cancelled canceled notbuilt unbuilt tobebuilt abandoned razed demolished dismantled removed \
                      geplant planung inplanung gepland projet enprojet prévu planifié planificado proyectado previsto";
/// A road in such a state can be dug, but a cable cannot be counted on.
const UNUSABLE: &str = "construction underconstruction inconstruction inbuild building inprogress approved permitting \
                        pending ordered decommissioned retired disused outofservice notinservice nonoperational \
                        notoperational imbau stillgelegt außerbetrieb enconstruction enconstrucción inaanleg";
/// In the Open Fibre Data Standard an `inactive` span is complete, and only not lit yet.
const BUILT: &str = "operational operating inoperation inactive active inservice inuse live lit dark spare built asbuilt constructed \
                     installed complete completed existing new ready readyforservice rfs ok inbetrieb bestand gebaut enservice";
/// OpenStreetMap puts these before a key, or makes them keys of their own.
const STATES: &str =
    "proposed planned construction abandoned disused removed razed demolished decommissioned retired";
const CABLE_KEYS: &str = "communication telecom power man_made cable";
/// Columns of yes and no.
const BUILT_FLAGS: &str = "built isbuilt asbuilt existing installed inservice operational active";

/// An attribute, and its value.
pub type Saying = (String, String);

pub enum Status {
    Built,
    Unbuilt(Saying),
    /// It counts as built.
    Unknown(Saying),
}

fn has(list: &str, word: &str) -> bool {
    list.split(' ').any(|own| own == word)
}

/// Whether it is surely a column of statuses, or only perhaps.
fn column(name: &str) -> Option<bool> {
    let name = name.trim().to_lowercase().replace(' ', "_");
    let start = name.get(..10).unwrap_or(&name);
    let is_sure = name.ends_with("status") || (has(COLUMNS, start) && name != "construction");
    (is_sure || has(VAGUE_COLUMNS, start) || CLASS.contains(&&*name)).then_some(is_sure)
}

/// Each word that says that a road is not there. A `class` of `planned` is a route that the planner has drawn.
pub fn of_road(fields: &Fields) -> Vec<Saying> {
    let mut sayings = Vec::new();
    for name in &[HIGHWAY, "fclass", "status", "lifecycle"] {
        let Some(text) = said(fields, &[name]) else { continue };
        let is_absent = |word: &&str| has(ABSENT, &bare(word)) || (*name == HIGHWAY && *word == "no");
        let words = Fields::items(&text).into_iter().filter(is_absent);
        sayings.extend(words.map(|word| ((*name).to_owned(), word.to_owned())));
    }
    sayings
}

pub fn of_cable(fields: &Fields) -> Status {
    // A plan that is given as existing cable has been built, whatever its roads said of themselves.
    if is_of_plan(fields) {
        return Status::Built;
    }
    let mut status = Status::Built;
    for (name, value) in fields.iter().filter(|(name, _)| *name != HIGHWAY) {
        let (text, key) = (Fields::plain(value), name.trim().to_lowercase());
        let (words, flag) =
            (Vec::from_iter(Fields::items(&text).into_iter().map(bare)), yes_or_no(text.trim()));
        let is_unbuilt = match key.split_once(':') {
            Some((state, key)) => has(STATES, state) && has(CABLE_KEYS, key) && flag != Some(false),
            None if has(STATES, &key) && flag.is_some() => flag == Some(true),
            None if has(BUILT_FLAGS, &bare(&key)) && flag.is_some() => flag == Some(false),
            // A cable's class may be `building`, for where it runs.
            None => column(&key).is_some_and(|is_sure| {
                words
                    .iter()
                    .any(|word| has(ABSENT, word) || (has(UNUSABLE, word) && (is_sure || word != "building")))
            }),
        };
        let is_known = |word: &String| word.is_empty() || has(BUILT, word) || BLANKS.contains(&&**word);
        if is_unbuilt {
            return Status::Unbuilt((key, text));
        } else if column(&key) == Some(true) && flag != Some(true) && !words.iter().all(is_known) {
            status = Status::Unknown((key, text));
        }
    }
    status
}
