//! The rows that a workbook hides, by hand or by a filter. The library that reads its cells does not tell.

use quick_xml::events::Event;
use std::io::{BufReader, Cursor};

type Fault = Box<dyn std::error::Error>;

/// Shows these attributes of each such element of a member. One that is not there is empty.
fn each(
    bytes: &[u8],
    member: &str,
    tag: &str,
    names: [&str; 2],
    mut see: impl FnMut([String; 2]),
) -> Result<(), Fault> {
    let (mut archive, mut buffer) = (zip::ZipArchive::new(Cursor::new(bytes))?, Vec::new());
    let mut reader = quick_xml::Reader::from_reader(BufReader::new(archive.by_name(member)?));
    loop {
        buffer.clear();
        match reader.read_event_into(&mut buffer)? {
            Event::Start(start) | Event::Empty(start) if start.local_name().as_ref() == tag => see(names
                .map(|name| {
                    let mut all = start.attributes();
                    let own =
                        all.with_checks(false).flatten().find(|own| own.key.local_name().as_ref() == name);
                    let value =
                        own.and_then(|own| own.normalized_value(quick_xml::XmlVersion::Implicit1_0).ok());
                    value.unwrap_or_default().into_owned()
                })),
            Event::Eof => return Ok(()),
            _ => {}
        }
    }
}

/// Their numbers, in order.
pub fn rows(bytes: &[u8], sheet: &str) -> Result<Vec<usize>, Fault> {
    let look_up = |member, tag, names, key: &str| {
        let mut found = None;
        each(bytes, member, tag, names, |[own, value]| {
            found = found.take().or((own == key).then_some(value))
        })?;
        found.ok_or(Fault::from("the sheet is not listed"))
    };
    let id = look_up("xl/workbook.xml", "sheet", ["name", "id"], sheet)?;
    let path = look_up("xl/_rels/workbook.xml.rels", "Relationship", ["Id", "Target"], &id)?;
    let path = path.strip_prefix('/').map_or_else(|| format!("xl/{path}"), str::to_owned);
    let (mut hidden, mut number) = (Vec::new(), 0usize);
    each(bytes, &path, "row", ["r", "hidden"], |[own, is_hidden]| {
        number = own.parse().unwrap_or(number.saturating_add(1));
        hidden.extend(["1", "true"].contains(&&*is_hidden).then_some(number));
    })?;
    hidden.sort_unstable();
    Ok(hidden)
}
