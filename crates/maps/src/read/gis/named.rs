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
    /// The number has the [`mark`] of each, so that most searches for a name that is not there end at once.
    Text(String, u64),
    Map(Box<IndexMap<String, Box<str>>>),
}

impl Default for Named {
    fn default() -> Self {
        Self::Text(String::new(), 0)
    }
}

impl Named {
    pub fn roomy() -> Self {
        Self::with_room(MOST_TEXT_BYTES)
    }

    pub fn with_room(bytes: usize) -> Self {
        Self::Text(String::with_capacity(bytes.min(MOST_TEXT_BYTES)), 0)
    }

    #[inline]
    pub fn insert(&mut self, name: &str, json: &str) {
        if !self.append(name, "", json) {
            self.replace(name, json);
        }
    }

    /// With this before and after its value. It fails unless the name is surely new, and there is room.
    #[inline(always)]
    pub fn append(&mut self, name: &str, quote: &str, value: &str) -> bool {
        let Self::Text(text, marks) = self else { return false };
        let length = value.len() + 2 * quote.len();
        let fits = text.len() + HEAD_BYTES + name.len() + length <= text.capacity().min(MOST_TEXT_BYTES);
        if !fits || name.len() >= BASE || *marks & mark(name) != 0 && pairs(text).any(|(own, _)| own == name)
        {
            return false;
        }
        push_lengths(text, name.len(), length);
        [name, quote, value, quote].into_iter().for_each(|part| text.push_str(part));
        *marks |= mark(name);
        true
    }

    #[inline(never)]
    fn replace(&mut self, name: &str, json: &str) {
        let more = HEAD_BYTES + name.len() + json.len();
        match self {
            Self::Map(map) => _ = map.insert(name.into(), json.into()),
            Self::Text(text, _) if text.len() + more > MOST_TEXT_BYTES || name.len() >= BASE => {
                let map = pairs(text).chain([(name, json)]).map(|(name, json)| (name.into(), json.into()));
                *self = Self::Map(Box::new(map.collect()));
            }
            Self::Text(text, marks)
                if *marks & mark(name) != 0 && pairs(text).any(|(own, _)| own == name) =>
            {
                *text = joined(
                    text.len() + json.len(),
                    pairs(text).map(|old| if old.0 == name { (name, json) } else { old }),
                );
            }
            Self::Text(text, marks) => {
                push(text, (name, json));
                *marks |= mark(name);
            }
        }
    }

    /// By name and value.
    pub fn retain(&mut self, keep: impl Fn(&str, &str) -> bool) {
        match self {
            Self::Text(text, _) if pairs(text).all(|(name, json)| keep(name, json)) => {}
            Self::Text(text, _) => {
                *text = joined(text.len(), pairs(text).filter(|&(name, json)| keep(name, json)))
            }
            Self::Map(map) => map.retain(|name, json| keep(name, json)),
        }
    }

    #[inline]
    pub fn get(&self, name: &str) -> Option<&RawValue> {
        match self {
            _ if !self.may_have(name) => None,
            Self::Text(text, _) => raw(pairs(text).find(|&(own, _)| own == name)?.1),
            Self::Map(map) => raw(map.get(name)?),
        }
    }

    /// False only if it has no name that is the [same word](is_same_word).
    #[inline(always)]
    pub fn may_have(&self, name: &str) -> bool {
        !matches!(self, Self::Text(_, marks) if marks & mark(name) == 0)
    }

    /// The first thing that is made of a value whose name is the same word.
    #[inline(always)]
    pub fn find_map<'a, T>(&'a self, wanted: &str, make: impl Fn(&'a str) -> Option<T>) -> Option<T> {
        match self {
            Self::Text(_, marks) if marks & mark(wanted) == 0 => None,
            // All the names are in ASCII, with no spaces round them. So nearly all differ in their lengths.
            Self::Text(text, marks) if *marks != u64::MAX && mark(wanted) != u64::MAX => {
                let mut next = 0;
                std::iter::from_fn(|| next_of_plain(text, wanted, &mut next)).find_map(make)
            }
            _ => self.find_slowly(wanted, make),
        }
    }

    #[inline(never)]
    fn find_slowly<'a, T>(&'a self, wanted: &str, make: impl Fn(&'a str) -> Option<T>) -> Option<T> {
        let own = |(name, json): (&str, &'a str)| if is_same_word(name, wanted) { make(json) } else { None };
        match self {
            Self::Text(text, _) => pairs(text).find_map(own),
            Self::Map(map) => map.iter().find_map(|(name, json)| own((name, json))),
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = (&str, &RawValue)> {
        self.unparsed().filter_map(|(name, json)| Some((name, raw(json)?)))
    }

    pub fn unparsed(&self) -> impl Iterator<Item = (&str, &str)> {
        match self {
            Self::Text(text, _) => Either::Left(pairs(text)),
            Self::Map(map) => Either::Right(map.iter().map(|(name, json)| (&**name, &**json))),
        }
    }
}

/// The value of the first pair from `next` on that has this name, in any case.
fn next_of_plain<'a>(text: &'a str, wanted: &str, next: &mut usize) -> Option<&'a str> {
    let (bytes, wanted) = (text.as_bytes(), wanted.as_bytes());
    loop {
        let ([of_name, of_json], name) = (lengths(bytes.get(*next..)?)?, *next + HEAD_BYTES);
        *next = name + of_name + of_json;
        let is_same = |(one, other): (&u8, &u8)| one == other || one.eq_ignore_ascii_case(other);
        if of_name == wanted.len() && bytes.get(name..)?.iter().zip(wanted).all(is_same) {
            return text.get(name + of_name..*next);
        }
    }
}

/// Whatever their case, and the spaces round them.
#[inline]
pub fn is_same_word(one: &str, other: &str) -> bool {
    // Nearly all that are asked about differ in their first letters, or their last.
    let differ = |letter: fn(&[u8]) -> Option<&u8>| match [one, other].map(|word| letter(word.as_bytes())) {
        [Some(one), Some(other)] => {
            !one.eq_ignore_ascii_case(other) && one.is_ascii_graphic() && other.is_ascii_graphic()
        }
        _ => false,
    };
    !differ(<[u8]>::first) && !differ(<[u8]>::last) && (one == other || is_same_throughout(one, other))
}

fn is_same_throughout(one: &str, other: &str) -> bool {
    let (one, other) = (one.trim(), other.trim());
    one.eq_ignore_ascii_case(other) || (!one.is_ascii() && one.to_lowercase() == other.to_lowercase())
}

/// One bit, which is alike for the same words, or all bits where that is not plain to see.
#[inline(always)]
fn mark(name: &str) -> u64 {
    let bytes = name.as_bytes();
    let Some((&first, &last)) = bytes.first().zip(bytes.last()) else { return u64::MAX };
    if !first.is_ascii_graphic() || !last.is_ascii_graphic() || !name.is_ascii() {
        return u64::MAX;
    }
    let letters = u32::from_le_bytes([first, bytes[bytes.len() / 2], last, bytes.len() as u8]) | 0x20_2020;
    1 << (letters.wrapping_mul(0x9E37_79B1) >> 26)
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
    push_lengths(text, name.len(), json.len());
    text.push_str(name);
    text.push_str(json);
}

#[inline(always)]
fn push_lengths(text: &mut String, of_name: usize, of_json: usize) {
    for digit in [of_name, of_json / BASE, of_json] {
        text.push(char::from((digit % BASE) as u8));
    }
}

#[cfg(test)]
proptest::proptest! {
    #[test]
    fn a_name_is_found_by_any_spelling_of_it(one in "[aAkK\u{212A}éÉ _]{0,4}", other in "[aAkK\u{212A}éÉ _]{0,4}") {
        for wanted in [other, one.to_lowercase(), one.trim().to_uppercase(), format!(" {one}")] {
            let mut named = Named::default();
            named.insert(&one, "1");
            assert_eq!(named.find_map(&wanted, Some).is_some(), is_same_throughout(&one, &wanted), "{one:?} {wanted:?}");
        }
    }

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
