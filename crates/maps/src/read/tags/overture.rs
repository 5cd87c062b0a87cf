//! Overture's segments. One may be a bridge, or on another level, for only a part of its length, and is then cut there.

use super::words::{CLASS, HIGHWAY, RAILWAY, UNCLASSED, WATERWAY, said};
use crate::earth::{self, Position};
use crate::read::gis::{Fields, Geometry, Shape};

#[derive(Clone, Copy, PartialEq)]
enum About {
    Flags,
    Level,
    Surface,
    Subclass,
}

/// The columns that hold rules.
const RULES: [(&str, About); 5] = [
    ("road_flags", About::Flags),
    ("rail_flags", About::Flags),
    ("level_rules", About::Level),
    ("road_surface", About::Surface),
    ("subclass_rules", About::Subclass),
];
const SHAPEFILE_LETTERS: usize = 10;
/// Each rule is held against each part.
const MOST_RULES: usize = 500;
/// A range is rounded, so one that ends this near a vertex ends there.
const SAME_METRES: f64 = 0.2;
const WITH_LINKS: &[&str] = &["motorway", "trunk", "primary", "secondary", "tertiary"];

struct Rule {
    about: About,
    values: Vec<String>,
    /// Shares of the segment's length.
    between: [f64; 2],
}

pub struct Segment {
    subtype: String,
    rules: Vec<Rule>,
    /// Without the rules.
    fields: Fields,
}

impl Segment {
    /// `None` for a line of any other schema.
    pub fn of(fields: &Fields) -> Result<Option<Self>, String> {
        let subtype = fields.text(&["subtype"]).map(|text| text.to_lowercase());
        let subtype = subtype.filter(|subtype| ["road", "rail", "water"].contains(&&**subtype));
        let has_rules = || fields.text(&["road_flags", "level_rules", "level_rule"]).map(|_| "road".into());
        let Some(subtype) = subtype.or_else(has_rules) else { return Ok(None) };
        let (mut fields, mut rules) = (fields.clone(), Vec::new());
        for (column, about) in RULES {
            let names = [column, &column[..SHAPEFILE_LETTERS]];
            let Some(text) = said(&fields, &names) else { continue };
            let own = self::rules(&text, about).filter(|own| own.len() <= MOST_RULES);
            rules.extend(
                own.ok_or_else(|| format!("its `{column}` is cut short, too long or not understood"))?,
            );
            names.iter().for_each(|name| fields.remove(name));
        }
        Ok(Some(Self { subtype, rules, fields }))
    }

    /// At most.
    pub fn cut_count(&self) -> usize {
        self.cuts().count()
    }

    fn cuts(&self) -> impl Iterator<Item = f64> {
        self.rules.iter().flat_map(|rule| rule.between).filter(|&share| 0.0 < share && share < 1.0)
    }

    pub fn parts(&self, geometry: Geometry) -> Vec<(Geometry, Fields)> {
        if geometry.shape != Shape::Line || self.cut_count() == 0 {
            return vec![(geometry, self.tags(0.5))];
        }
        let metres: f64 = geometry.parts.iter().map(|part| earth::length(part)).sum();
        let mut cuts = Vec::from_iter(self.cuts().map(|share| share * metres));
        cuts.sort_by(f64::total_cmp);
        let (mut cuts, mut along) = (cuts.into_iter().peekable(), 0.0);
        let mut parts = Vec::new();
        let mut finish = |polyline: Vec<Position>, [from, to]: [f64; 2]| {
            let share = if metres > 0.0 { (from + to) / 2.0 / metres } else { 0.5 };
            parts.push((Geometry { shape: Shape::Line, parts: vec![polyline] }, self.tags(share)));
        };
        for whole in &geometry.parts {
            let (mut polyline, mut start) = (vec![whole[0]], along);
            for leg in whole.windows(2) {
                let length = earth::metres(leg[0], leg[1]);
                while let Some(cut) = cuts.next_if(|&cut| cut < along + length - SAME_METRES) {
                    let cut = if cut <= along + SAME_METRES { along } else { cut };
                    if cut > start + SAME_METRES {
                        let inner =
                            (cut > along).then(|| earth::between([leg[0], leg[1]], (cut - along) / length));
                        polyline.extend(inner);
                        finish(std::mem::replace(&mut polyline, vec![inner.unwrap_or(leg[0])]), [start, cut]);
                        start = cut;
                    }
                }
                polyline.push(leg[1]);
                along += length;
            }
            finish(polyline, [start, along]);
        }
        parts
    }

    /// At this share of its length.
    fn tags(&self, share: f64) -> Fields {
        let values = |about: About| {
            let holds = move |rule: &&Rule| {
                rule.about == about && (rule.between[0]..=rule.between[1]).contains(&share)
            };
            self.rules.iter().filter(holds).flat_map(|rule| &rule.values)
        };
        let is = |flag: &str| values(About::Flags).any(|own| own == flag);
        let mut fields = self.fields.clone();
        fields.set("bridge", is("is_bridge").then_some("yes"));
        fields.set("tunnel", is("is_tunnel").then_some("yes"));
        fields.set("layer", values(About::Level).next().cloned().or_else(|| said(&self.fields, &["level"])));
        fields.set("surface", values(About::Surface).next());
        let names = said(&fields, &["names"]).and_then(|names| serde_json::from_str::<Fields>(&names).ok());
        fields.set(
            "name",
            names.and_then(|names| names.text(&["primary"])).or(said(&fields, &["names.primary"])),
        );
        let subclass = values(About::Subclass).next().cloned().or_else(|| said(&fields, &["subclass"]));
        let class = said(&fields, CLASS).filter(|class| class != "unknown");
        let (key, value) = match (&*self.subtype, class) {
            ("road", Some(class)) if WITH_LINKS.contains(&&*class) => {
                let is_link = is("is_link") || subclass.as_deref() == Some("link");
                (HIGHWAY, if is_link { format!("{class}_link") } else { class })
            }
            ("road", class) => (HIGHWAY, class.unwrap_or(UNCLASSED.into())),
            ("rail", Some(class)) if !["standard_gauge", "broad_gauge"].contains(&&*class) => {
                (RAILWAY, class)
            }
            ("rail", _) => (RAILWAY, "rail".into()),
            // In Overture's base theme, water has a class. Among its segments it is a ferry, and has none.
            (_, Some(class)) if class != "ferry" => (WATERWAY, class),
            _ => ("route", "ferry".into()),
        };
        fields.set("service", subclass.filter(|_| value == "service"));
        let states = [
            ("is_abandoned", "abandoned"),
            ("is_disused", "disused"),
            ("is_under_construction", "construction"),
        ];
        let state = states.into_iter().find(|(flag, _)| is(flag)).map(|(_, state)| state);
        if let Some(state) = state {
            fields.set(state, &value);
        }
        fields.remove(CLASS[0]);
        fields.with(key, state.unwrap_or(&value))
    }
}

/// A list of `{value or values, between}`. It is JSON, or what pandas or DuckDB print for it, so only its words count.
fn rules(text: &str, about: About) -> Option<Vec<Rule>> {
    let count = |mark| text.matches(mark).count();
    (count('[') == count(']') && count('{') == count('}')).then_some(())?;
    let rule = |text: &str| {
        let words = text.split(|letter: char| !letter.is_alphanumeric() && !"_.-+".contains(letter));
        let (mut key, mut values, mut range) = ("value", Vec::<String>::new(), Vec::new());
        for word in words {
            match word {
                "" | "null" | "NULL" | "None" | "array" | "dtype" | "object" | "true" => {}
                "false" => _ = values.pop(),
                "value" | "values" | "between" => key = word,
                _ if key == "between" => {
                    range.push(word.parse().ok().filter(|share| (0.0..=1.001).contains(share))?)
                }
                _ => values.push(word.into()),
            }
        }
        let between = if range.is_empty() { [0.0, 1.0] } else { range.try_into().ok()? };
        Some(Rule { about, values, between })
    };
    text.split('}').take(MOST_RULES + 1).map(rule).collect()
}
