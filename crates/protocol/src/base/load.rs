//! Decoding that is too slow for the protocol's thread.

use crate::base::activity::Activity;
use crate::base::verdict::Verdict;
use crate::{Assignment, BlobId, Bytes, JobId, Needs};
use search::{Failure, Instance, Plan, Solution};
use std::sync::Arc;

/// Turns a submitted file into an instance. It is the only place where the host says what problems exist.
pub trait Loader {
    /// `None` if there is no memory for it now.
    fn load(&self, file: &[u8], settings: &str, needs: Needs) -> Result<Option<Arc<dyn Instance>>, Failure>;
}

pub struct Load {
    pub(crate) job: JobId,
    pub(crate) input: Input,
}

pub(crate) enum Input {
    File { bytes: Bytes, settings: String, needs: Needs, tree: Option<Arc<Solution>> },
    Plan { id: BlobId, bytes: Bytes, instance: Arc<dyn Instance> },
    Trees { verdict: Verdict, instance: Arc<dyn Instance> },
}

pub struct LoadResult {
    pub(crate) job: JobId,
    pub(crate) output: Result<Output, Failure>,
}

pub(crate) enum Output {
    Instance(Option<Arc<dyn Instance>>),
    Plan(BlobId, Bytes, Arc<dyn Plan>),
    /// With whether they are true.
    Trees(Verdict, bool),
}

impl Load {
    pub fn assignment(&self) -> Assignment {
        Assignment { job: self.job, activity: Activity::Load, nodes: 0 }
    }

    pub fn run(&self, loader: &dyn Loader) -> LoadResult {
        let output = match &self.input {
            Input::File { bytes, settings, needs, tree } => {
                let loaded = loader.load(bytes, settings, *needs);
                // The first tree takes many times as long to verify as the next, and the protocol's thread is about to.
                if let (Ok(Some(instance)), Some(tree)) = (&loaded, tree) {
                    instance.cost_of(&tree.bytes);
                }
                loaded.map(Output::Instance)
            }
            Input::Plan { id, bytes, instance } => {
                instance.open(bytes).map(|plan| Output::Plan(*id, bytes.clone(), plan))
            }
            Input::Trees { verdict, instance } => {
                Ok(Output::Trees(verdict.clone(), verdict.is_priced_as_in(&**instance)))
            }
        };
        LoadResult { job: self.job, output }
    }

    /// For a host whose `run` panicked.
    pub fn failed(&self, failure: Failure) -> LoadResult {
        LoadResult { job: self.job, output: Err(failure) }
    }
}
