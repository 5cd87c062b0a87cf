//! Fails when a message or a record changes and its version number does not.
//!
//! `formats/` describes each, in a file named after its version. The description is derived from the types, and from
//! samples of what is encoded by hand. CONTRIBUTING.md says how to change a format.

use crate::base::activity::Activity;
use crate::base::epochs::Epochs;
use crate::base::message::{
    Ailment, Attachment, Body, Change, Completeness, Envelope, Flooring, Former, Marks, Scope, Sketch,
};
use crate::base::record::seal_in;
use crate::base::verdict::EndKind;
use crate::base::version;
use crate::truth::{Checkpoint, JobRecord, Upload};
use crate::{Digest, Identity, JobOptions, Lane, PREVIOUS_VERSION, PeerId, VERSION, Version};
use search::{Decision, Trie};
use serde_json::Value;
use serde_reflection::{ContainerFormat, Tracer, TracerConfig};
use std::fs;
use std::net::SocketAddr;
use std::path::Path;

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

/// A field that a version lacks takes no bytes in it.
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

/// The previous version's types may have gained variants, which are not sent while it is in use.
fn compare(kind: &str, describe: impl Fn(Version) -> Vec<String>) {
    for version in PREVIOUS_VERSION..=VERSION {
        let mut lines = version::using(version, || describe(version));
        lines.extend(samples());
        let file = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("formats/{kind}-{version}.txt"));
        let read =
            || fs::read_to_string(&file).unwrap_or_default().lines().map(String::from).collect::<Vec<_>>();
        let holds = |recorded: Vec<String>| match version == VERSION {
            true => recorded == lines,
            false => !recorded.is_empty() && recorded.iter().all(|line| lines.contains(line)),
        };
        if !holds(read()) && std::env::var_os("GRIDWISE_RECORD_FORMATS").is_some() {
            fs::write(&file, lines.join("\n") + "\n").unwrap();
        }
        let recorded = read();
        let new: Vec<_> = lines.iter().filter(|line| !recorded.contains(line)).collect();
        assert!(
            holds(recorded),
            "{} no longer holds: see \"A format\" in CONTRIBUTING.md. New: {new:#?}",
            file.display()
        );
    }
}

#[test]
fn messages_change_only_with_the_version() {
    compare("wire", |_| {
        describe!(
            SocketAddr,
            Activity,
            Ailment,
            Attachment,
            Completeness,
            EndKind,
            Flooring,
            Change,
            Lane,
            Marks,
            Scope,
            Sketch,
            Body,
            Envelope
        )
    });
}

#[test]
fn records_change_only_with_the_version() {
    compare("disk", |version| {
        let mut lines = describe!(
            SocketAddr,
            EndKind,
            Upload,
            Vec<(PeerId, Identity)>,
            (Identity, Epochs),
            (Identity, Vec<Former>),
            JobRecord,
            Checkpoint
        );
        lines.push(format!("a sealed record: {:?}", seal_in(version, &(300u32, "text"))));
        lines
    });
}
