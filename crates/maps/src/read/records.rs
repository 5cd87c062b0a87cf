//! Cells that hold several values by name: a record, a list of records, or tags.

use super::gis::Fields;
use indexmap::IndexMap;
use serde_json::Value;

/// GDAL and osm2pgsql pack into one of these the tags that have no column of their own.
pub const OF_TAGS: &[&str] = &["other_tags", "all_tags", "tags"];

/// A quick look, which [`members`] may not bear out.
pub fn may_be_one(text: &str) -> bool {
    match text.as_bytes() {
        [b'{', ..] => true,
        [b'[', rest @ ..] => rest.trim_ascii_start().starts_with(b"{"),
        [b'"', ..] => text.contains("=>"),
        _ => false,
    }
}

/// Each as a column: a tag under its key, and any other as `HEADING.MEMBER`. Those of a list have semicolons between them.
pub fn members(heading: &str, text: &str) -> IndexMap<String, String> {
    fn walk(name: String, value: Value, all: &mut IndexMap<String, String>) {
        let text = match value {
            Value::Null => return,
            Value::Array(items) => return items.into_iter().for_each(|own| walk(name.clone(), own, all)),
            Value::Object(members) => {
                let within = |own: &str| if name.is_empty() { own.into() } else { format!("{name}.{own}") };
                return members.into_iter().for_each(|(key, own)| walk(within(&key), own, all));
            }
            Value::String(text) => text,
            plain => plain.to_string(),
        };
        all.entry(name).and_modify(|own| own.extend([";", &text])).or_insert(text);
    }
    let of_pairs = || Some(Value::from_iter(pairs(text)?.0));
    let value = may_be_one(text).then(|| serde_json::from_str(text).ok().or_else(of_pairs)).flatten();
    let (name, mut all) = (if OF_TAGS.contains(&heading) { "" } else { heading }, IndexMap::new());
    value.into_iter().for_each(|own| walk(name.into(), own, &mut all));
    all
}

/// With whether all are there: a Shapefile keeps 254 bytes.
pub fn pairs(text: &str) -> Option<(Vec<(String, String)>, bool)> {
    if let Ok(tags) = serde_json::from_str::<Fields>(text) {
        let tags = tags.iter().filter(|(_, value)| value.get() != "null");
        return Some((tags.map(|(key, value)| (key.into(), Fields::plain(value))).collect(), true));
    }
    // An hstore, a Python dictionary, or JSON that was cut short.
    let (mut rest, sign, end) = text.strip_prefix('{').map_or((text, "=>", ""), |rest| (rest, ":", "}"));
    let mut tags = Vec::new();
    loop {
        let pair = quoted(&mut rest).and_then(|key| {
            rest = rest.trim_start().strip_prefix(sign)?.trim_start();
            match ["NULL", "null", "None"].iter().find_map(|null| rest.strip_prefix(null)) {
                Some(after) => rest = after,
                None => tags.push((key, quoted(&mut rest)?)),
            }
            Some(())
        });
        match (pair, rest.trim_start().strip_prefix(',')) {
            (Some(()), Some(more)) => rest = more,
            _ => return (!tags.is_empty()).then_some((tags, pair.is_some() && rest.trim() == end)),
        }
    }
}

fn quoted(rest: &mut &str) -> Option<String> {
    let (mut letters, mut text) = (rest.trim_start().chars(), String::new());
    let mark = letters.next().filter(|mark| ['"', '\''].contains(mark))?;
    loop {
        match letters.next()? {
            '\\' => text.push(letters.next()?),
            letter if letter == mark => break,
            letter => text.push(letter),
        }
    }
    *rest = letters.as_str();
    Some(text)
}
