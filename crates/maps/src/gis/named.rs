//! JSON values by name, in the order in which the names came.
//!
//! A plan has one for each of its hundreds of thousands of rows, and a map takes ten times what a row's text does.

use indexmap::IndexMap;
use serde_json::value::RawValue;

/// Up to here, searching the text is as fast as hashing.
const MOST_TEXT_BYTES: usize = 1024;
/// No JSON has it.
const END: char = '\0';

#[derive(Clone)]
pub enum Named {
    /// Each name and each value, with [`END`] after it.
    Text(String),
    Map(Box<IndexMap<String, Box<RawValue>>>),
}

impl Default for Named {
    fn default() -> Self {
        Self::Text(String::new())
    }
}

impl Named {
    pub fn insert(&mut self, name: &str, value: &RawValue) {
        let more = name.len() + value.get().len() + 2;
        match self {
            Self::Map(map) => _ = map.insert(name.to_owned(), value.to_owned()),
            Self::Text(text) if text.len() + more > MOST_TEXT_BYTES || name.contains(END) => {
                let map = self.iter().chain([(name, value)]).map(|(name, it)| (name.into(), it.to_owned()));
                *self = Self::Map(Box::new(map.collect()));
            }
            Self::Text(text) if pairs(text).any(|(own, _)| own == name) => {
                *text = joined(pairs(text).map(|old| if old.0 == name { (name, value.get()) } else { old }));
            }
            Self::Text(text) => {
                text.reserve_exact(more);
                push(text, (name, value.get()));
            }
        }
    }

    /// By name and value.
    pub fn retain(&mut self, keep: impl Fn(&str, &str) -> bool) {
        match self {
            Self::Text(text) => *text = joined(pairs(text).filter(|&(name, value)| keep(name, value))),
            Self::Map(map) => map.retain(|name, value| keep(name, value.get())),
        }
    }

    pub fn get(&self, name: &str) -> Option<&RawValue> {
        match self {
            Self::Text(text) => raw(pairs(text).find(|&(own, _)| own == name)?.1),
            Self::Map(map) => map.get(name).map(|value| &**value),
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = (&str, &RawValue)> {
        self.iter_where(|_| true)
    }

    /// By name. It reads no value but those that it gives.
    pub fn iter_where(
        &self,
        is_wanted: impl Fn(&str) -> bool + Copy,
    ) -> impl Iterator<Item = (&str, &RawValue)> {
        let (text, map) = match self {
            Self::Text(text) => (text.as_str(), None),
            Self::Map(map) => ("", Some(map)),
        };
        let of_text = pairs(text).filter(move |(name, _)| is_wanted(name));
        let of_map = map.into_iter().flat_map(|map| map.iter()).filter(move |(name, _)| is_wanted(name));
        let of_text = of_text.filter_map(|(name, value)| Some((name, raw(value)?)));
        of_text.chain(of_map.map(|(name, value)| (name.as_str(), &**value)))
    }
}

fn raw(json: &str) -> Option<&RawValue> {
    serde_json::from_str(json).ok()
}

fn pairs(text: &str) -> impl Iterator<Item = (&str, &str)> {
    let mut words = text.split_terminator(END);
    std::iter::from_fn(move || words.next().zip(words.next()))
}

fn joined<'a>(pairs: impl Iterator<Item = (&'a str, &'a str)>) -> String {
    let mut text = String::new();
    pairs.for_each(|pair| push(&mut text, pair));
    text
}

fn push(text: &mut String, (name, value): (&str, &str)) {
    for word in [name, value] {
        text.push_str(word);
        text.push(END);
    }
}

#[cfg(test)]
proptest::proptest! {
    #[test]
    fn it_behaves_as_a_map(steps in proptest::collection::vec(("[ab\\x00é]{0,2}", "[x\\x00\"]{0,3}|y{400}", 0..8), 0..30)) {
        let (mut named, mut map) = (Named::default(), IndexMap::<String, String>::new());
        for (name, value, kind) in steps {
            let value = serde_json::value::to_raw_value(&value).unwrap();
            if kind == 0 {
                named.retain(|own, _| own != name);
                map.shift_remove(&name);
            } else {
                named.insert(&name, &value);
                map.insert(name.clone(), value.get().into());
            }
            assert_eq!(named.get(&name).map(RawValue::get), map.get(&name).map(String::as_str));
            assert!(named.iter().map(|(name, it)| (name, it.get())).eq(map.iter().map(|(name, it)| (&**name, &**it))));
        }
    }
}
