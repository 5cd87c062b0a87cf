//! Cells that hold several values by name: a record, a list of records, or tags.

use super::gis::Fields;
use indexmap::IndexMap;
use serde_json::Value;

/// GDAL and osm2pgsql pack into one of these the tags that have no column of their own.
pub const OF_TAGS: &[&str] = &["other_tags", "all_tags", "tags"];

/// Stands for the members that a record has lost, any of which may have been a status.
const CUT_SHORT: &str = "(cut short)";
const MOST_DEPTH: usize = 16;

/// A quick look, which [`members`] may not bear out.
pub fn may_be_one(text: &str) -> bool {
    match text.as_bytes() {
        [b'{', ..] => text.contains([':', '=']),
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
    let (name, mut all) = (if OF_TAGS.contains(&heading) { "" } else { heading }, IndexMap::new());
    if let Some((value, is_whole)) = parse(text) {
        walk(name.into(), value, &mut all);
        all.extend((!is_whole).then(|| (heading.into(), CUT_SHORT.into())));
    }
    all
}

/// With whether all are there: a Shapefile keeps 254 bytes.
pub fn pairs(text: &str) -> Option<(Vec<(String, String)>, bool)> {
    if let Ok(tags) = serde_json::from_str::<Fields>(text) {
        let tags = tags.iter().filter(|(_, value)| value.get() != "null");
        return Some((tags.map(|(key, value)| (key.into(), Fields::plain(value))).collect(), true));
    }
    let mut tags = Vec::new();
    let is_whole = Literal(text).record(0, &mut |key, own: Value| match own {
        Value::Null => {}
        Value::String(text) => tags.push((key, text)),
        other => tags.push((key, other.to_string())),
    });
    (!tags.is_empty()).then_some((tags, is_whole))
}

fn parse(text: &str) -> Option<(Value, bool)> {
    let loosely = || {
        let (value, is_whole) = Literal(text).value(0);
        Some((value, is_whole))
            .filter(|own| own.0.as_object().map_or(own.0.is_array(), |own| !own.is_empty()))
    };
    may_be_one(text).then(|| serde_json::from_str(text).ok().map(|own| (own, true)).or_else(loosely))?
}

/// What is left of an hstore, of a record as Python or DuckDB prints it, or of JSON that was cut short. Each step tells whether it
/// came to its end.
struct Literal<'a>(&'a str);

impl Literal<'_> {
    fn take(&mut self, sign: &str) -> bool {
        self.0.trim_start().strip_prefix(sign).map(|rest| self.0 = rest).is_some()
    }

    fn value(&mut self, depth: usize) -> (Value, bool) {
        if depth > MOST_DEPTH {
            (Value::Null, false)
        } else if self.take("[") {
            let (mut items, mut is_whole) = (Vec::new(), self.take("]"));
            while !is_whole {
                let (own, is_read) = self.value(depth + 1);
                items.push(own);
                is_whole = is_read && self.take("]");
                // numpy prints no commas.
                if !is_read || !(is_whole || self.take(",") || self.0.trim_start().starts_with(['{', '\''])) {
                    break;
                }
            }
            (items.into(), is_whole)
        } else if depth == 0 || self.0.trim_start().starts_with('{') {
            let mut members = serde_json::Map::new();
            let is_whole = self.record(depth, &mut |key, own| _ = members.insert(key, own));
            (members.into(), is_whole)
        } else {
            self.word(&[',', '}', ']'], depth > 1 || !self.0.trim_end().ends_with("NULL"))
                .map_or((Value::Null, false), |own| (own, true))
        }
    }

    fn record(&mut self, depth: usize, add: &mut dyn FnMut(String, Value)) -> bool {
        let has_braces = self.take("{");
        loop {
            if has_braces && self.take("}") {
                return true;
            }
            let is_quoted = self.0.trim_start().starts_with(['"', '\'']);
            let key = self.word(&[':', '=', ',', '}'], true).filter(|_| has_braces || is_quoted);
            let Some(Value::String(key)) = key.filter(|_| ["=>", ":", "="].iter().any(|own| self.take(own)))
            else {
                return false;
            };
            let (own, is_whole) = self.value(depth + 1);
            add(key, own);
            if !is_whole || !(self.take(",") || (has_braces && self.0.trim_start().starts_with('}'))) {
                return is_whole && !has_braces && self.0.trim().is_empty();
            }
        }
    }

    /// In quotes, or up to one of the `ends`, which it may lack unless it `needs_end`. Of `Timestamp('2034-01-01')` it is the date.
    fn word(&mut self, ends: &[char], needs_end: bool) -> Option<Value> {
        let (mut letters, mut text) = (self.0.trim_start().chars(), String::new());
        if let Some(mark) = letters.next().filter(|mark| ['"', '\''].contains(mark)) {
            loop {
                match letters.next()? {
                    '\\' => text.push(letters.next()?),
                    letter if letter == mark => break,
                    letter => text.push(letter),
                }
            }
            self.0 = letters.as_str();
            return Some(text.into());
        }
        let mut depth = 0;
        let end = self.0.find(|letter| {
            depth += i32::from(letter == '(') - i32::from(letter == ')');
            depth <= 0 && ends.contains(&letter)
        });
        let word;
        (word, self.0) = self.0.split_at(end.or((!needs_end).then_some(self.0.len()))?);
        let within = word.trim().strip_suffix(')').and_then(|own| own.split_once('('));
        let within =
            within.filter(|own| !own.0.contains(' ')).map(|own| own.1.split('\'').nth(1).unwrap_or(own.1));
        let word = within.unwrap_or(word.trim());
        Some(if ["NULL", "null", "None"].contains(&word) { Value::Null } else { word.into() })
    }
}
