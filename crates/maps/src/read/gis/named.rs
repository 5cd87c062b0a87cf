//! JSON values by name, in the order in which the names came.
//!
//! A plan has one for each of its hundreds of thousands of rows, and a map takes ten times what a row's text does.

use indexmap::IndexMap;
use rayon::iter::Either;
use serde_json::value::RawValue;

/// Up to here, searching the text is as fast as hashing.
const MOST_TEXT_BYTES: usize = 1024;
/// Lengths are written in this base, so that each digit is one byte of a string.
const BASE: usize = 128;
const HEAD_BYTES: usize = 3;
/// A text grows by this much. Doubling would waste more than a plan can spare.
const GROWTH_BYTES: usize = 64;

#[derive(Clone, serde::Serialize, serde::Deserialize)]
pub enum Named {
    /// Each name and its value, after their lengths in one digit and two. A search hops from name to name.
    Text(String),
    Map(Box<IndexMap<String, Box<str>>>),
}

impl Default for Named {
    fn default() -> Self {
        Self::Text(String::new())
    }
}

impl Named {
    pub fn roomy() -> Self {
        Self::Text(String::with_capacity(MOST_TEXT_BYTES))
    }

    pub fn insert(&mut self, name: &str, json: &str) {
        let more = HEAD_BYTES + name.len() + json.len();
        match self {
            Self::Map(map) => _ = map.insert(name.into(), json.into()),
            Self::Text(text) if text.len() + more > MOST_TEXT_BYTES || name.len() >= BASE => {
                let map = pairs(text).chain([(name, json)]).map(|(name, json)| (name.into(), json.into()));
                *self = Self::Map(Box::new(map.collect()));
            }
            Self::Text(text) if pairs(text).any(|(own, _)| own == name) => {
                *text = joined(
                    text.len() + json.len(),
                    pairs(text).map(|old| if old.0 == name { (name, json) } else { old }),
                );
            }
            Self::Text(text) => push(text, (name, json)),
        }
    }

    /// By name and value.
    pub fn retain(&mut self, keep: impl Fn(&str, &str) -> bool) {
        match self {
            Self::Text(text) if pairs(text).all(|(name, json)| keep(name, json)) => {}
            Self::Text(text) => {
                *text = joined(text.len(), pairs(text).filter(|&(name, json)| keep(name, json)))
            }
            Self::Map(map) => map.retain(|name, json| keep(name, json)),
        }
    }

    pub fn get(&self, name: &str) -> Option<&RawValue> {
        match self {
            Self::Text(text) => raw(pairs(text).find(|&(own, _)| own == name)?.1),
            Self::Map(map) => raw(map.get(name)?),
        }
    }

    /// The first thing that is made of a value with a fitting name.
    #[inline]
    pub fn find_map<'a, T>(
        &'a self,
        fits: impl Fn(&str) -> bool,
        make: impl Fn(&'a str) -> Option<T>,
    ) -> Option<T> {
        let own = |(name, json): (&str, &'a str)| if fits(name) { make(json) } else { None };
        match self {
            Self::Text(text) => pairs(text).find_map(own),
            Self::Map(map) => map.iter().find_map(|(name, json)| own((name, json))),
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = (&str, &RawValue)> {
        self.unparsed().filter_map(|(name, json)| Some((name, raw(json)?)))
    }

    pub fn unparsed(&self) -> impl Iterator<Item = (&str, &str)> {
        match self {
            Self::Text(text) => Either::Left(pairs(text)),
            Self::Map(map) => Either::Right(map.iter().map(|(name, json)| (&**name, &**json))),
        }
    }
}

fn raw(json: &str) -> Option<&RawValue> {
    serde_json::from_str(json).ok()
}

fn pairs(text: &str) -> Pairs<'_> {
    Pairs(text)
}

struct Pairs<'a>(&'a str);

impl<'a> Iterator for Pairs<'a> {
    type Item = (&'a str, &'a str);

    #[inline(always)]
    fn next(&mut self) -> Option<Self::Item> {
        let [of_name, of_json] = lengths(self.0.as_bytes())?;
        let (name, rest) = self.0[HEAD_BYTES..].split_at(of_name);
        let (json, rest) = rest.split_at(of_json);
        self.0 = rest;
        Some((name, json))
    }
}

#[inline(always)]
fn lengths(text: &[u8]) -> Option<[usize; 2]> {
    let &[of_name, high, low] = text.first_chunk()?;
    Some([of_name.into(), usize::from(high) * BASE + usize::from(low)])
}

fn joined<'a>(bytes: usize, pairs: impl Iterator<Item = (&'a str, &'a str)>) -> String {
    let mut text = String::with_capacity(bytes);
    pairs.for_each(|pair| push(&mut text, pair));
    text
}

fn push(text: &mut String, (name, json): (&str, &str)) {
    let needed = text.len() + HEAD_BYTES + name.len() + json.len();
    if needed > text.capacity() {
        // To grow in place would lock the heap that it is from, which is often another thread's.
        let old = std::mem::replace(text, String::with_capacity(needed.next_multiple_of(GROWTH_BYTES)));
        text.push_str(&old);
    }
    text.extend([name.len(), json.len() / BASE, json.len() % BASE].map(|digit| char::from(digit as u8)));
    text.push_str(name);
    text.push_str(json);
}

#[cfg(test)]
proptest::proptest! {
    #[test]
    fn it_behaves_as_a_map(steps in proptest::collection::vec(("[ab\\x00é]{0,2}|n{127,128}", "[x\\x00\"]{0,3}|y{125,126}|y{400}", 0..8), 0..30)) {
        let (mut named, mut map) = (Named::default(), IndexMap::<String, String>::new());
        for (name, value, kind) in steps {
            let value = serde_json::to_string(&value).unwrap();
            if kind == 0 {
                named.retain(|own, _| own != name);
                map.shift_remove(&name);
            } else {
                named.insert(&name, &value);
                map.insert(name.clone(), value);
            }
            assert_eq!(named.get(&name).map(RawValue::get), map.get(&name).map(String::as_str));
            assert!(named.iter().map(|(name, it)| (name, it.get())).eq(map.iter().map(|(name, it)| (&**name, &**it))));
        }
    }
}
