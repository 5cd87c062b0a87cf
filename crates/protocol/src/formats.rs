//! Fails when a message or a record changes and its number does not.
//!
//! `formats/` describes each, in a file named after its number. The description is derived from the types, and from
//! samples of what is encoded by hand. CONTRIBUTING.md says how to change a format.

use crate::base::activity::Activity;
use crate::base::ballot::Price;
use crate::base::disk_format::{self, OLDEST_DISK_FORMAT};
use crate::base::epochs::Epochs;
use crate::base::message::{
    Ailment, Attachment, Body, Change, Completeness, Envelope, Flooring, Former, Input, Marks, Motive, Scope,
    Sketch, Tasks, VotersFile,
};
use crate::base::record::{seal, unseal};
use crate::base::verdict::EndKind;
use crate::truth::{Checkpoint, JobRecord, Upload};
use crate::{DISK_FORMAT, Digest, Identity, JobOptions, Lane, PeerId, WIRE_VERSION};
use search::{Decision, Trie};
use serde_json::Value;
use serde_reflection::{ContainerFormat, Tracer, TracerConfig};
use std::fs;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

/// The listed types, and all that they contain. Every enum among those must be listed too, or this names it.
macro_rules! describe {
    ($($type:ty),*) => {{
        let mut tracer = Tracer::new(TracerConfig::default());
        $(tracer.trace_simple_type::<$type>().unwrap();)*
        lines(tracer)
    }};
}

/// A line for each struct and each variant, so that a change is a short diff.
fn lines(tracer: Tracer) -> Vec<String> {
    let mut lines = Vec::new();
    for (name, format) in tracer.registry().expect("list these enums in `describe!`") {
        match format {
            ContainerFormat::Enum(variants) => {
                lines.extend(
                    variants.iter().map(|(index, variant)| format!("{name} {index} {}", json(variant))),
                );
            }
            format => lines.push(format!("{name} {}", json(&format))),
        }
    }
    lines
}

fn json(value: &impl serde::Serialize) -> String {
    let mut value = serde_json::to_value(value).unwrap();
    drop_empty_fields(&mut value);
    value.to_string().replace('"', "")
}

/// A field that an earlier format lacks takes no bytes in it.
fn drop_empty_fields(value: &mut Value) {
    match value {
        Value::Array(fields) => {
            fields.retain(|field| {
                field.as_object().is_none_or(|named| named.values().any(|kind| kind != "UNIT"))
            });
            fields.iter_mut().for_each(drop_empty_fields);
        }
        Value::Object(entries) => entries.values_mut().for_each(drop_empty_fields),
        _ => {}
    }
}

fn samples() -> [String; 2] {
    let mut trie = Trie::parent(300, Decision::new(200, true), Trie::finished(1000), Trie::bounded(500));
    trie.merge(&Trie::at(&[Decision::new(7, false)], Trie::finished(1)));
    let resumed = JobOptions::default().next_in_line(Digest::of(b"job")).unwrap().id();
    [format!("a trie: {:?}", trie.to_bytes()), format!("a resumed job's id: {resumed}")]
}

fn file(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("formats/{name}.txt"))
}

fn recorded(name: &str) -> Vec<String> {
    fs::read_to_string(file(name)).unwrap_or_default().lines().map(String::from).collect()
}

fn compare(name: &str, mut lines: Vec<String>) {
    lines.extend(samples());
    if std::env::var_os("GRIDWISE_RECORD_FORMATS").is_some() {
        fs::write(file(name), lines.join("\n") + "\n").unwrap();
    }
    let recorded = recorded(name);
    let new: Vec<_> = lines.iter().filter(|line| !recorded.contains(line)).collect();
    assert!(recorded == lines, "{name} no longer holds: see \"A format\" in CONTRIBUTING.md. New: {new:#?}");
}

#[test]
fn messages_change_only_with_the_version() {
    compare(
        &format!("wire-{WIRE_VERSION}"),
        describe!(
            SocketAddr,
            Activity,
            Ailment,
            Attachment,
            Motive,
            Completeness,
            EndKind,
            Price,
            Flooring,
            Change,
            Lane,
            Marks,
            VotersFile,
            Scope,
            Sketch,
            Input,
            Tasks,
            Body,
            Envelope
        ),
    );
}

fn records() -> Vec<String> {
    describe!(
        SocketAddr,
        EndKind,
        Upload,
        Vec<(PeerId, Identity)>,
        (Identity, Epochs),
        (Identity, Vec<Former>),
        JobRecord,
        Checkpoint
    )
}

#[test]
fn records_change_only_with_the_format() {
    let mut lines = records();
    lines.push(format!("a sealed record: {:?}", seal(&(300u32, "text"))));
    compare(&format!("disk-{DISK_FORMAT}"), lines);
}

/// Writing today's files anew would hide a change, for as long as today's format is a released one.
#[test]
fn no_released_format_has_been_described_anew() {
    for (format, digest) in [
        (9, "8a4780486be1bae5f55c8c4aa7f5e599"),
        (10, "4ba1b509cd3bbf33cc07018b55d18f36"),
        (11, "145a2aab5ec041d0b81388a1dfdb786a"),
        (12, "0d34cb1cb5f905cea172edd4ca3c2669"),
    ] {
        let found = Digest::of(&fs::read(file(&format!("disk-{format}"))).unwrap());
        assert!(Some(found) == digest.parse().ok(), "disk-{format}.txt is now {found}: raise `DISK_FORMAT`");
    }
}

/// Their files are never written again. Today's types may have gained variants and neighbours.
#[test]
fn records_of_every_earlier_format_are_read_as_they_were_written() {
    for format in OLDEST_DISK_FORMAT..DISK_FORMAT {
        let mut lines = disk_format::reading(format, records);
        lines.extend(samples());
        let mut written = recorded(&format!("disk-{format}"));
        let sealed = written.iter().position(|line| line.starts_with("a sealed record: ")).unwrap();
        let sealed: Vec<u8> =
            serde_json::from_str(written.remove(sealed).split_once(": ").unwrap().1).unwrap();
        assert_eq!(unseal(&sealed), Some((300u32, String::from("text"))));
        written.retain(|line| !lines.contains(line));
        assert!(written.is_empty(), "format {format} is no longer read: {written:#?}");
    }
}
