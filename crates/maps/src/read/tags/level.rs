//! What `bridge`, `tunnel` and `layer` say of a line, as OpenStreetMap and the layers made from it have them.

use crate::read::gis::Fields;
use crate::read::table::yes_or_no;
use crate::read::word::is_blank;

pub const BRIDGE: &str = "bridge";
pub const TUNNEL: &str = "tunnel";
/// Besides a plain yes. Some databases write that as -1.
const KINDS: &[&str] = &[
    "-1",
    "aqueduct",
    "avalanche_protector",
    "boardwalk",
    BRIDGE,
    "cantilever",
    "covered",
    "culvert",
    "flooded",
    "low_water_crossing",
    "movable",
    "simple_brunnel",
    "suspension",
    "swing",
    "trestle",
    TUNNEL,
    "viaduct",
];
/// Any other number is a layer's name, such as a year.
pub const LEVELS: std::ops::RangeInclusive<i8> = -9..=9;
const NOTHING: &[&str] = &["building_passage", "passage"];

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Level {
    /// Lines that pass through one position are joined only if this is the same.
    pub layer: i8,
    /// No bridge and no tunnel, whatever its layer. Only then can a drop lead to it, or be barred by it.
    pub is_on_ground: bool,
}

impl Level {
    pub fn of(fields: &Fields) -> Self {
        let [is_bridge, is_tunnel] = [BRIDGE, TUNNEL].map(|tag| is(fields, tag));
        let layers = fields.text(&["layer"]).filter(|own| !is_a_name(own, fields)).unwrap_or_default();
        let layer = Fields::items(&layers)
            .iter()
            .map(|text| text.parse().unwrap_or(0.0) as i8)
            .find(|&layer| layer != 0 && LEVELS.contains(&layer));
        Self {
            layer: layer.unwrap_or(i8::from(is_bridge) - i8::from(is_tunnel)),
            is_on_ground: !is_bridge && !is_tunnel,
        }
    }
}

/// Whether its `layer` says where it is from. A drawing's does, and so does the one that QGIS adds beside `path` as it merges.
fn is_a_name(layer: &str, fields: &Fields) -> bool {
    let is_its_file = |path: String| {
        path.rsplit(['/', '\\', '=']).next().and_then(|file| file.split('.').next()) == Some(layer)
    };
    fields.text(&["entityhandle", "entityhand"]).is_some() || fields.text(&["path"]).is_some_and(is_its_file)
}

/// Whether it is a [`BRIDGE`] or a [`TUNNEL`] from end to end. A plan lists the values along a cable with semicolons.
pub fn is(fields: &Fields, tag: &str) -> bool {
    fields
        .text(&[tag])
        .is_some_and(|text| Fields::items(&text).iter().all(|word| meaning(word) == Some(true)))
}

/// [`BRIDGE`] or [`TUNNEL`], if it is either.
pub fn structure(fields: &Fields) -> Option<&'static str> {
    [BRIDGE, TUNNEL].into_iter().find(|tag| is(fields, tag))
}

/// Each tag whose word is not known, and so counts as no.
pub fn unknown_words(fields: &Fields) -> impl Iterator<Item = String> {
    [BRIDGE, TUNNEL].into_iter().filter_map(|tag| {
        let text = fields.text(&[tag])?;
        Fields::items(&text).iter().any(|word| meaning(word).is_none()).then(|| format!("{tag}={text}"))
    })
}

pub fn says_no(word: &str) -> bool {
    meaning(word) == Some(false)
}

fn meaning(word: &str) -> Option<bool> {
    let (is_nothing, word) = (is_blank(word.trim()), word.trim().to_lowercase());
    yes_or_no(&word)
        .or(KINDS.contains(&&*word).then_some(true))
        .or((is_nothing || NOTHING.contains(&&*word)).then_some(false))
}
