//! A feature's attributes. Numbers stay text, so that costs stay exact.

use super::named::Named;
pub use super::named::is_same_word;
use serde::de::{Error, IgnoredAny, MapAccess, SeqAccess, Unexpected, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_json::value::RawValue;
use std::borrow::Cow;
use steiner::format::Amount;

/// Holds those of a feature's attributes that a table has no room for.
pub(super) const OTHER_COLUMN: &str = "other_attributes";
const NONE: &str = "{}";
/// Nearly every value fits, and then takes no memory on its way in.
const SHORT_BYTES: usize = 64;

/// One line of JSON, which is how a million features can be held, and how an instance carries them.
#[derive(Clone, Default)]
pub struct Attributes(Option<Box<RawValue>>);

/// The same, by name, with no nulls.
#[derive(Clone, Default)]
pub struct Fields(pub(super) Named);

impl Attributes {
    pub fn json(&self) -> &str {
        self.0.as_deref().map_or(NONE, RawValue::get)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_none()
    }

    pub fn fields(&self) -> Fields {
        let parse = |json: &str| flat(json).or_else(|| serde_json::from_str(json).ok());
        self.0.as_ref().and_then(|json| parse(json.get())).unwrap_or_default()
    }
}

/// Of a valid object, in a third of a parser's time. `None` unless it has no escapes, no lists or objects and no spare spaces.
fn flat(json: &str) -> Option<Fields> {
    let end_of = |text: &str, from: usize, marks: [u8; 2]| {
        Some(from + text.as_bytes().get(from..)?.iter().position(|byte| marks.contains(byte))?)
    };
    let (mut rest, mut fields) = (json.strip_prefix('{')?, Fields(Named::with_room(json.len())));
    while let Some(member) = rest.strip_prefix('"') {
        let (name, value) = member.split_at(end_of(member, 0, *b"\"\\")?);
        let value = value.strip_prefix("\":")?;
        let end = match value.bytes().next()? {
            b'"' => Some(end_of(value, 1, *b"\"\\")? + 1).filter(|&end| value.as_bytes()[end - 1] == b'"')?,
            b'0'..=b'9' | b'-' | b't' | b'f' => end_of(value, 0, *b",}")?,
            _ => return None,
        };
        fields.0.insert(name, value[..end].trim_ascii_end());
        match &value[end..] {
            "}" => return Some(fields),
            more => rest = more.strip_prefix(',')?,
        }
    }
    None
}

impl Serialize for Attributes {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match &self.0 {
            Some(json) => json.serialize(serializer),
            None => Fields::default().serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for Attributes {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Ok(Self(Some(Box::<RawValue>::deserialize(deserializer)?).filter(|json| json.get() != NONE)))
    }
}

impl From<Fields> for Attributes {
    fn from(fields: Fields) -> Self {
        if fields.unparsed().all(|(_, value)| value == "null") {
            return Self(None);
        }
        let mut json = Vec::with_capacity(fields.bytes(4) + 2);
        json.push(b'{');
        for (name, value) in fields.unparsed().filter(|&(_, value)| value != "null") {
            json.extend((json.len() > 1).then_some(b','));
            _ = serde_json::to_writer(&mut json, name);
            json.push(b':');
            // JSON has line breaks only between its tokens.
            json.extend(value.bytes().map(|byte| if matches!(byte, b'\n' | b'\r') { b' ' } else { byte }));
        }
        json.push(b'}');
        Self(serde_json::from_slice(&json).ok())
    }
}

impl Serialize for Fields {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_map(self.iter())
    }
}

impl<'de> Deserialize<'de> for Fields {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(Self::roomy()).map(Self::tight)
    }
}

impl<'de> Visitor<'de> for Fields {
    type Value = Self;

    fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("a map")
    }

    /// PHP writes an empty map as `[]`.
    fn visit_seq<A: SeqAccess<'de>>(self, mut list: A) -> Result<Self, A::Error> {
        match list.next_element::<IgnoredAny>()? {
            Some(_) => Err(Error::invalid_type(Unexpected::Seq, &self)),
            None => Ok(self),
        }
    }

    fn visit_map<A: MapAccess<'de>>(mut self, mut map: A) -> Result<Self, A::Error> {
        #[derive(Deserialize)]
        struct Name<'a>(#[serde(borrow)] Cow<'a, str>);
        while let Some((Name(name), value)) = map.next_entry::<_, &RawValue>()? {
            self.0.insert(&name, value.get());
        }
        Ok(self)
    }
}

impl Fields {
    /// `None` and numbers that are not finite are left out.
    #[inline]
    pub fn set(&mut self, name: &str, value: impl Serialize) {
        let mut short = std::io::Cursor::new([0; SHORT_BYTES]);
        match serde_json::to_writer(&mut short, &value)
            .map(|()| &short.get_ref()[..short.position() as usize])
        {
            Ok(b"null") => {}
            Ok(json) => str::from_utf8(json).into_iter().for_each(|json| self.0.insert(name, json)),
            Err(_) => serde_json::to_string(&value).iter().for_each(|json| self.0.insert(name, json)),
        }
    }

    /// The same for a text, in a third of the time if it needs no escapes.
    #[inline(always)]
    pub fn set_text<'a>(&mut self, name: &str, text: impl Into<Option<&'a str>>) {
        let Some(text) = text.into() else { return };
        if !(text.bytes().all(|byte| byte >= b' ' && byte != b'"' && byte != b'\\')
            && self.0.append(name, "\"", text))
        {
            self.set(name, text);
        }
    }

    #[must_use]
    #[inline(always)]
    pub fn with_text<'a>(mut self, name: &str, text: impl Into<Option<&'a str>>) -> Self {
        self.set_text(name, text);
        self
    }

    #[must_use]
    #[inline]
    pub fn with_amount(mut self, name: &str, amount: Option<&Amount>) -> Self {
        amount.iter().for_each(|amount| amount.spelt(|text| self.0.insert(name, text)));
        self
    }

    pub fn extend(&mut self, more: &Self) {
        more.unparsed()
            .filter(|&(_, json)| json != "null")
            .for_each(|(name, json)| self.0.insert(name, json));
    }

    /// With all its digits. What is no number stays text.
    pub fn set_number(&mut self, name: &str, text: &str) {
        match serde_json::from_str::<&RawValue>(text).ok().filter(|_| text.parse().is_ok_and(f64::is_finite))
        {
            Some(number) => self.set(name, number),
            None => self.set(name, text),
        }
    }

    #[must_use]
    #[inline]
    pub fn with(mut self, name: &str, value: impl Serialize) -> Self {
        self.set(name, value);
        self
    }

    /// Empty, and with room to grow. It is made [`Self::tight`] before it is kept.
    pub(crate) fn roomy() -> Self {
        Self(Named::roomy())
    }

    /// Empty, for texts of these lengths, their names included.
    pub(crate) fn with_room_for(lengths: impl Iterator<Item = usize>) -> Self {
        Self(Named::with_room(lengths.map(|length| length + 5).sum()))
    }

    /// With no room to grow, for one of very many. A copy leaves no scraps in the heap, as shrinking would.
    #[must_use]
    pub fn tight(self) -> Self {
        self.clone()
    }

    /// Whatever the case of its name.
    pub fn remove(&mut self, name: &str) {
        if self.0.may_have(name) {
            self.0.retain(|own, _| !is_same_word(own, name));
        }
    }

    pub fn retain(&mut self, keep: impl Fn(&str) -> bool) {
        self.0.retain(|name, _| keep(name));
    }

    #[inline]
    pub fn get(&self, name: &str) -> Option<&RawValue> {
        self.0.get(name)
    }

    pub fn iter(&self) -> impl Iterator<Item = (&str, &RawValue)> {
        self.0.iter()
    }

    /// The same, with each value as JSON.
    pub(crate) fn unparsed(&self) -> impl Iterator<Item = (&str, &str)> {
        self.0.unparsed()
    }

    /// The same, with each value as text.
    pub(crate) fn texts(&self) -> impl Iterator<Item = (&str, Cow<'_, str>)> {
        self.0.unparsed().map(|(name, json)| (name, unquoted(json)))
    }

    /// The first of these that is filled in, whatever the case of its name.
    #[inline]
    pub fn text(&self, names: &[&str]) -> Option<String> {
        names.iter().find_map(|name| self.cell(name)).map(Cow::into_owned)
    }

    /// The same of one name, with no copy.
    #[inline(always)]
    pub fn cell(&self, wanted: &str) -> Option<Cow<'_, str>> {
        self.0.find_map(wanted, filled)
    }

    /// A way that was merged of several lists their values, as `a;b`, as `["a", "b"]` or `['a', 'b']`, or as GDAL's `(2:a,b)`.
    pub fn items(text: &str) -> Vec<&str> {
        let counted = text.strip_prefix('(').and_then(|rest| rest.strip_suffix(')')?.split_once(':'));
        let counted = counted.filter(|(count, _)| count.parse::<usize>().is_ok()).map(|(_, list)| list);
        match counted.or_else(|| text.strip_prefix('[')?.strip_suffix(']')) {
            Some(list) => list.split([',', ';']).map(|item| item.trim().trim_matches(['"', '\''])).collect(),
            None => text.split(';').map(str::trim).collect(),
        }
    }

    /// One of ours, which a GeoPackage holds as a number.
    #[inline]
    pub fn flag(&self, name: &str) -> Option<bool> {
        self.cell(name).map(|text| ["true", "t", "1", "1.0"].iter().any(|yes| text.eq_ignore_ascii_case(yes)))
    }

    /// A string without its quotes, and anything else as JSON has it.
    pub fn plain(value: &RawValue) -> String {
        unquoted(value.get()).into_owned()
    }

    /// Of its names and values, with so much more for each pair.
    pub fn bytes(&self, overhead: usize) -> usize {
        self.0.unparsed().map(|(name, json)| overhead + name.len() + json.len()).sum()
    }
}

fn filled(json: &str) -> Option<Cow<'_, str>> {
    let is_end = |byte: Option<&u8>| byte.is_some_and(u8::is_ascii_graphic);
    let text = match unquoted(json) {
        Cow::Borrowed(text) if is_end(text.as_bytes().first()) && is_end(text.as_bytes().last()) => {
            text.into()
        }
        Cow::Borrowed(text) => Cow::Borrowed(text.trim()),
        Cow::Owned(text) => Cow::Owned(text.trim().into()),
    };
    Some(text).filter(|text| !text.is_empty())
}

#[inline]
pub(super) fn unquoted(json: &str) -> Cow<'_, str> {
    match json.strip_prefix('"').and_then(|rest| rest.strip_suffix('"')) {
        Some(text) if text.bytes().any(|byte| byte == b'\\') => {
            serde_json::from_str(json).map_or(json.into(), Cow::Owned)
        }
        text => text.unwrap_or(json).into(),
    }
}

#[cfg(test)]
proptest::proptest! {
    #[test]
    fn a_text_is_set_as_any_value_is(text in "[a\"\\\\/\\x00\\x1f\\x7f é\u{2028}]{0,3}|x{1000,1030}", name in "[abé]") {
        let some = || Fields::roomy().with("a", 1);
        assert!(some().with_text(&name, &*text).unparsed().eq(some().with(&name, &text).unparsed()));
    }

    #[test]
    fn a_flat_object_is_read_as_a_parser_would(
        members in proptest::collection::vec(r#" ?"(a|B|é|,|\\"|\\u0041){0,2}" ?: ?("(x|,|\}|:|\\"|\\\\| ){0,3}"|-?[1-9](e2)?|true|null|\[1,2\]) ?"#, 1..4),
        is_tight: bool,
    ) {
        let json = format!("{{{}}}", members.join(","));
        let json = if is_tight { json.replace(' ', "") } else { json };
        let parsed: Fields = serde_json::from_str(&json).unwrap();
        assert!(flat(&json).is_none_or(|own| own.unparsed().eq(parsed.unparsed())), "{json}");
        assert!(flat(r#"{"a":"b","c":1}"#).is_some());
    }
}
