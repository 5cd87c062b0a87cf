//! Fails when a message or a record changes and its version number does not.
//!
//! `formats/` describes each, in a file named after its version. The description is derived from the types, and from
//! samples of what is encoded by hand.

use crate::base::activity::Activity;
use crate::base::epochs::Epochs;
use crate::base::message::{Attachment, Body, Change, Completeness, Envelope, Scope, Sketch};
use crate::base::record::{FORMAT, seal};
use crate::base::verdict::EndKind;
use crate::truth::{Checkpoint, JobRecord};
use crate::{Digest, Identity, JobOptions, Lane, PeerId, VERSION};
use search::{Decision, Trie};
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
    serde_json::to_string(value).unwrap().replace('"', "")
}

fn samples() -> [String; 2] {
    let mut trie =
        Trie::parent(300, Decision::new(200, true), Trie::Finished { nodes: 1000 }, Trie::bounded(500));
    trie.merge(&Trie::at(&[Decision::new(7, false)], Trie::Finished { nodes: 1 }));
    let resumed = JobOptions::default().next_in_line(Digest::of(b"job")).unwrap().id();
    [format!("a trie: {:?}", trie.to_bytes()), format!("a resumed job's id: {resumed}")]
}

fn compare(kind: &str, version: u32, constant: &str, mut lines: Vec<String>) {
    lines.extend(samples());
    let file = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("formats/{kind}-{version}.txt"));
    let Ok(recorded) = fs::read_to_string(&file) else {
        fs::write(&file, lines.join("\n") + "\n").unwrap();
        panic!("wrote {}: commit it in place of the last version's, and run this again", file.display());
    };
    let recorded: Vec<&str> = recorded.lines().collect();
    let new: Vec<_> = lines.iter().filter(|line| !recorded.contains(&line.as_str())).collect();
    assert!(
        lines == recorded,
        "the {kind} format has changed, so raise {constant}. If only names have, delete {}. New: {new:#?}",
        file.display()
    );
}

#[test]
fn messages_change_only_with_the_version() {
    let lines = describe!(
        SocketAddr,
        Activity,
        Attachment,
        Completeness,
        EndKind,
        Change,
        Lane,
        Scope,
        Sketch,
        Body,
        Envelope
    );
    compare("wire", VERSION, "VERSION in lib.rs", lines);
}

#[test]
fn records_change_only_with_the_format() {
    let mut lines =
        describe!(SocketAddr, EndKind, Vec<(PeerId, Identity)>, (Identity, Epochs), JobRecord, Checkpoint);
    lines.push(format!("a sealed record: {:?}", seal(&(300u32, "text"))));
    compare("disk", FORMAT.into(), "FORMAT in record.rs", lines);
}
