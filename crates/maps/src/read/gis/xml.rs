//! XML as small trees, one at a time, so that a large file is never held whole.

use super::dataset::Fault;
use crate::Budget;
use crate::read::encoding::utf_16;
use encoding_rs::{Encoding, UTF_8};
use quick_xml::escape::resolve_html5_entity;
use quick_xml::events::{BytesRef, BytesStart, Event};

/// Those who walk a tree recurse.
const MOST_DEPTH: usize = 100;
const BYTES_PER_ELEMENT: usize = 400;
const BYTES_PER_LETTER: usize = 8;
/// The declaration lies within so many.
const HEAD_BYTES: usize = 4096;

#[derive(Default)]
pub struct Element {
    /// Without its namespace.
    pub tag: String,
    attributes: Vec<(String, String)>,
    pub text: String,
    pub children: Vec<Element>,
}

impl Element {
    fn of(start: &BytesStart) -> Result<Self, Fault> {
        let mut attributes = Vec::new();
        for attribute in start.attributes().with_checks(false) {
            let attribute = attribute?;
            let value = attribute.normalized_value(quick_xml::XmlVersion::Implicit1_0)?;
            attributes.push((attribute.key.as_ref().to_owned(), value.into_owned()));
        }
        Ok(Self { tag: start.local_name().as_ref().to_owned(), attributes, ..Self::default() })
    }

    pub fn attribute(&self, name: &str) -> Option<&str> {
        self.attributes.iter().find(|(own, _)| own == name).map(|(_, value)| &**value)
    }

    pub fn all(&self, tag: &'static str) -> impl Iterator<Item = &Self> {
        self.children.iter().filter(move |child| child.tag == tag)
    }

    /// Of its first child with this tag, unless that is blank.
    pub fn text_of(&self, tag: &'static str) -> Option<&str> {
        self.all(tag).next().map(|child| child.text.trim()).filter(|text| !text.is_empty())
    }
}

/// Shows each element as it ends, with those that it lies in. One that `take` takes is not kept in its parent.
pub fn read(
    bytes: &[u8],
    budget: &Budget,
    mut take: impl FnMut(&Element, &[Element]) -> Result<bool, Fault>,
) -> Result<(), Fault> {
    budget.spend(BYTES_PER_LETTER * bytes.len())?;
    // A program that saves it in UTF-16 may leave the declaration as it was.
    let (text, encoding, is_damaged) =
        utf_16(bytes).or_else(|| declared(bytes)).unwrap_or(UTF_8).decode(bytes);
    if is_damaged {
        Err(format!("its XML is damaged, or is not in {}", encoding.name()))?;
    }
    let mut reader = quick_xml::Reader::from_str(&text);
    reader.config_mut().expand_empty_elements = true;
    // Each open element comes with what was held when it began.
    let (mut open, mut marks, mut held) = (Vec::<Element>::new(), Vec::new(), 0);
    loop {
        let mut add =
            |text: &str| open.last_mut().into_iter().for_each(|element| element.text.push_str(text));
        match reader.read_event().map_err(|error| format!("its XML is damaged: {error}"))? {
            Event::Start(_) if marks.len() >= MOST_DEPTH => Err("its XML is nested too deeply")?,
            Event::Start(start) => {
                marks.push(held);
                held += BYTES_PER_ELEMENT + 4 * BYTES_PER_LETTER * start.attributes_raw().len();
                budget.borrow(held)?;
                open.push(Element::of(&start)?);
            }
            Event::End(_) => {
                let (element, mark) = open.pop().zip(marks.pop()).ok_or("its XML is damaged")?;
                if take(&element, &open)? {
                    held = mark;
                } else if let Some(parent) = open.last_mut() {
                    parent.children.push(element);
                }
            }
            Event::Text(text) => add(&text.xml10_content()),
            Event::CData(text) => add(&text.xml10_content()),
            Event::GeneralRef(entity) => add(&letter(&entity)),
            Event::Eof if marks.is_empty() => return Ok(()),
            Event::Eof => Err("the file is cut short")?,
            _ => {}
        }
    }
}

/// A declaration that can be read as ASCII is not in UTF-16, whatever it says.
fn declared(bytes: &[u8]) -> Option<&'static Encoding> {
    let head = String::from_utf8_lossy(&bytes[..bytes.len().min(HEAD_BYTES)]);
    match quick_xml::Reader::from_str(head.trim_start()).read_event() {
        Ok(Event::Decl(own)) => own.encoder().map(Encoding::output_encoding),
        _ => None,
    }
}

/// One that is not known stays as it is written.
fn letter(entity: &BytesRef) -> String {
    let name = entity.html_content();
    let numbered = entity.resolve_char_ref().ok().flatten().map(String::from);
    let letter = numbered.or_else(|| resolve_html5_entity(&name).map(str::to_owned));
    letter.map_or_else(|| format!("&{name};"), |letter| letter.replace('\u{a0}', " "))
}

/// The names and values in an HTML table, side by side or one row under another, and the rest of its text.
pub fn pairs_and_text(html: &str) -> (Vec<[String; 2]>, String) {
    // In HTML, a `<` that begins no tag is text.
    let is_tag =
        |rest: &str| rest.starts_with(|first: char| first.is_ascii_alphabetic() || "/!?".contains(first));
    let parts = html.split('<').zip(0..).flat_map(|(rest, place)| {
        [
            if place == 0 {
                ""
            } else if is_tag(rest) {
                "<"
            } else {
                "&lt;"
            },
            rest,
        ]
    });
    let html = String::from_iter(parts);
    let mut reader = quick_xml::Reader::from_str(&html);
    // The row before, if it had only headings, and whether this one has.
    let (mut headings, mut is_of_headings) = (Vec::new(), true);
    let config = reader.config_mut();
    (config.check_end_names, config.allow_unmatched_ends, config.allow_dangling_amp) = (false, true, true);
    let (mut pairs, mut cells, mut rest, mut is_code) =
        (Vec::new(), Vec::<String>::new(), String::new(), false);
    loop {
        let mut add = |text: &str| cells.last_mut().unwrap_or(&mut rest).push_str(text);
        let (tag, is_start) = match reader.read_event() {
            Ok(Event::Start(start) | Event::Empty(start)) => (start.name().as_ref().to_lowercase(), true),
            Ok(Event::End(end)) => (end.name().as_ref().to_lowercase(), false),
            Ok(Event::Eof) | Err(_) => return (pairs, rest.trim().into()),
            Ok(other) => {
                match other {
                    Event::Text(text) if !is_code => add(&text.html_content()),
                    Event::GeneralRef(entity) => add(&letter(&entity)),
                    _ => {}
                }
                continue;
            }
        };
        match &*tag {
            // HTML may leave out the end of a row.
            "tr" | "table" if !cells.is_empty() => {
                let (row, above) = (std::mem::take(&mut cells), std::mem::take(&mut headings));
                if std::mem::replace(&mut is_of_headings, true) {
                    headings = row;
                    continue;
                }
                if above.len() == row.len() {
                    pairs.extend(above.into_iter().zip(row.clone()).map(<[String; 2]>::from));
                } else if row.len() > 2 {
                    rest += &format!("\n{}", row.join(": "));
                }
                pairs.extend(<[String; 2]>::try_from(row).ok());
            }
            "td" | "th" if is_start => {
                is_of_headings &= tag == "th";
                cells.push(String::new());
            }
            "br" | "p" | "div" | "li" if is_start => cells.last_mut().unwrap_or(&mut rest).push('\n'),
            "script" | "style" => is_code = is_start,
            _ => {}
        }
    }
}
