//! The jobs that the previous release cannot read. A fleet takes none while one of its peers is of that release, or may go back to it.

use crate::loader::{JobSettings, Loaded};
use protocol::{Bytes, Key};

const NEW_TECHNIQUES: &[&str] = &[
    "challenger",
    "clusters",
    "components",
    "diving",
    "rooting",
    "rounding",
    "serving",
    "tiles",
    "virtual-edges",
];

pub fn is_new_kind(loaded: &Loaded) -> bool {
    match loaded {
        Loaded::Steiner(instance) => instance.is_new_kind(),
        Loaded::Synthetic(tree) => tree.tiles > 0,
    }
}

pub fn what_is_new(settings: &JobSettings) -> Option<String> {
    let technique = settings.without.iter().find(|name| NEW_TECHNIQUES.contains(&name.as_str()));
    match technique {
        _ if settings.is_new_kind => {
            Some("files with roots, groups, prizes, tiles or `#toll` as a comment".into())
        }
        technique => technique.map(|name| format!("the technique `{name}`")),
    }
}

/// For a peer that is held at the previous protocol.
pub fn warn_of_jobs(records: &[(Key, Bytes)]) {
    for (job, options) in records.iter().filter_map(|(_, record)| protocol::job_of_record(record)) {
        if let Some(new) = JobSettings::decode(&options.settings).ok().as_ref().and_then(what_is_new) {
            tracing::warn!(%job, name = options.name, "the previous release does not know {new}: export this job before going back");
        }
    }
}
