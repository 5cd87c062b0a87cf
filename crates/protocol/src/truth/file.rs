//! A job's file: from the disk or from another peer, parsed when it is needed, and let go when it is not.

use super::{Admission, Job};
use crate::base::load::{Input, Load};
use crate::base::outbox::Outbox;
use crate::base::tuning::MOST_CHUNKS_OWED;
use crate::base::verdict::Verdict;
use crate::overlay::Overlay;
use crate::spread::Downloads;
use crate::spread::download::is_large;
use crate::{BlobId, Bytes, Effect, Key, PeerId, Reply, RequestId, Time};
use search::Instance;
use std::sync::Arc;

pub struct File {
    pub bytes: Option<Bytes>,
    pub instance: Option<Arc<dyn Instance>>,
    pub on_disk: OnDisk,
    pub loading: bool,
    /// The greatest verdict that came while the file was not parsed.
    unverified: Option<Verdict>,
    /// If the last try found no memory to parse it, when to try again.
    no_memory_until: Option<Time>,
    /// A file can outlive its job's record, so the disk is looked at once even if the job is new here.
    looked_for: bool,
    bytes_needed_until: Time,
    instance_needed_until: Time,
    awaited_until: Time,
    pub need: Need,
    pub requests: Vec<(RequestId, Time)>,
    /// Asked for while the file was only on the disk. Unanswered, each would cost its asker a timeout.
    chunks_owed: Vec<(PeerId, u32)>,
}

/// Why this peer wants a file that it lacks, which decides how soon it is fetched.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Need {
    /// A client, or a peer that polls for one, is waiting for it.
    Awaited,
    Search,
    /// The job is said to have ended, so the file only makes one more copy.
    Copy,
    /// Not even that: it is large, this peer is a leaf, and the relays keep it.
    None,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum OnDisk {
    /// The job's record was there at boot, but the file has not been looked at.
    Perhaps,
    Reading,
    No,
    Yes,
}

impl File {
    pub fn new(was_on_disk: bool) -> Self {
        Self {
            bytes: None,
            instance: None,
            on_disk: if was_on_disk { OnDisk::Perhaps } else { OnDisk::No },
            loading: false,
            unverified: None,
            no_memory_until: None,
            looked_for: was_on_disk,
            bytes_needed_until: Time::ZERO,
            instance_needed_until: Time::ZERO,
            awaited_until: Time::ZERO,
            need: Need::Search,
            requests: Vec::new(),
            chunks_owed: Vec::new(),
        }
    }

    /// Whether other peers may ask for it.
    pub fn is_held(&self) -> bool {
        self.bytes.is_some() || self.on_disk != OnDisk::No
    }

    pub fn on_loaded(&mut self, instance: Option<Arc<dyn Instance>>, out: &mut Outbox) {
        self.no_memory_until = instance.is_none().then(|| out.timer(out.timing.back_off()));
        (self.instance, self.loading) = (instance, false);
    }

    pub fn verify_later(&mut self, verdict: &Verdict, out: &Outbox) {
        self.need_instance(out);
        if self.instance.is_none()
            && self.unverified.as_ref().is_none_or(|held| !held.mark().covers(verdict.mark()))
        {
            self.unverified = Some(verdict.clone());
        }
    }

    pub fn lacks_memory(&self) -> bool {
        self.no_memory_until.is_some()
    }

    pub fn drop_instance(&mut self) {
        (self.instance, self.instance_needed_until) = (None, Time::ZERO);
    }

    pub fn need_bytes(&mut self, out: &Outbox) {
        self.bytes_needed_until = out.now() + out.timing.linger();
    }

    /// Before this peer vouches for a file that it has not read since the boot.
    pub fn verify_on_disk(&mut self, out: &Outbox) {
        if self.on_disk == OnDisk::Perhaps {
            self.need_bytes(out);
        }
    }

    pub fn need_instance(&mut self, out: &Outbox) {
        self.need_bytes(out);
        self.instance_needed_until = self.bytes_needed_until;
    }
}

impl Job {
    pub fn serve_chunk(&mut self, to: PeerId, blob: BlobId, index: u32, out: &mut Outbox) {
        let bytes = if blob == self.spec.file {
            let file = &mut self.file;
            file.need_bytes(out);
            if file.bytes.is_none() && file.is_held() && file.chunks_owed.len() < MOST_CHUNKS_OWED {
                file.chunks_owed.push((to, index));
            }
            file.bytes.as_ref()
        } else {
            let searched = self.search.as_ref().filter(|search| search.offer.id == blob);
            searched.map(|search| &search.bytes).or(self.kept.plan(blob, out))
        };
        if let Some(bytes) = bytes {
            Downloads::serve(to, self.id, blob, index, bytes, out);
        }
    }

    pub fn on_downloaded(&mut self, blob: BlobId, bytes: Bytes, out: &Outbox) {
        if blob == self.spec.file {
            self.file.bytes = Some(bytes.clone());
        }
        self.kept.on_plan(blob, bytes.clone(), out);
        self.on_plan_bytes(blob, bytes);
    }

    pub fn on_file_read(&mut self, bytes: Option<Bytes>) {
        let intact = bytes.filter(|bytes| BlobId::of(bytes) == self.spec.file);
        if self.file.on_disk == OnDisk::Reading {
            self.file.on_disk = if intact.is_some() { OnDisk::Yes } else { OnDisk::No };
            self.disk.file.forget();
        }
        self.file.bytes = self.file.bytes.take().or(intact);
    }

    pub(crate) fn merge_unverified(&mut self, out: &mut Outbox) {
        let may_merge = self.file.instance.is_some() || self.file.lacks_memory();
        if let Some(verdict) = self.file.unverified.take_if(|_| may_merge) {
            self.merge(&verdict, out);
        }
    }

    pub(crate) fn steer_download(&mut self, overlay: &Overlay, downloads: &mut Downloads, out: &Outbox) {
        if self.is_asked_for() {
            self.file.awaited_until = out.now() + out.timing.linger();
        }
        let is_kept_above = self.is_settled_above() && overlay.may_put_off();
        self.file.need = if out.now() < self.file.awaited_until {
            Need::Awaited
        } else if self.file.is_held() || !self.is_said_to_have_ended() {
            Need::Search
        } else if is_kept_above && is_large(self.spec.file) {
            Need::None
        } else {
            Need::Copy
        };
        match self.file.need {
            Need::None => downloads.cancel(self.id, self.spec.file),
            need => downloads.set_need(self.id, self.spec.file, need),
        }
    }

    /// Returns whether anything is still in memory or on its way.
    pub(crate) fn advance_file(&mut self, downloads: &mut Downloads, out: &mut Outbox) -> bool {
        if self.is_running() && self.fit.admission == Admission::Admitted {
            self.file.need_instance(out);
        } else if self.is_running() && self.file.on_disk == OnDisk::Perhaps {
            self.file.need_bytes(out);
        }
        if self.verdict.mark().is_forgotten() {
            let requests = std::mem::take(&mut self.file.requests);
            self.file = File { requests, looked_for: true, ..File::new(false) };
        }
        let file = &mut self.file;
        if file.is_held() || self.verdict.mark().is_forgotten() {
            downloads.cancel(self.id, self.spec.file);
        }
        let needed = out.now() < file.bytes_needed_until;
        match (&file.bytes, file.on_disk) {
            (None, OnDisk::Perhaps | OnDisk::Yes) | (Some(_), OnDisk::Perhaps) if needed => {
                file.on_disk = OnDisk::Reading;
                out.emit(Effect::Read(Key::File(self.id)));
            }
            (None, OnDisk::No) if !file.looked_for => {
                file.looked_for = true;
                out.emit(Effect::Read(Key::File(self.id)));
            }
            (Some(_), OnDisk::Yes) if !needed => file.bytes = None,
            _ => {}
        }
        if let Some(bytes) = &file.bytes {
            for (to, index) in std::mem::take(&mut file.chunks_owed) {
                Downloads::serve(to, self.id, self.spec.file, index, bytes, out);
            }
        }
        if out.now() >= file.instance_needed_until {
            (file.instance, file.no_memory_until, file.unverified) = (None, None, None);
        } else if !self.fit.can_be_read_here() || self.restrictions.unloaded {
            file.no_memory_until = Some(out.now());
        } else if let (Some(bytes), None, false) = (&file.bytes, &file.instance, file.loading)
            && file.no_memory_until.is_none_or(|until| out.is_due(until))
        {
            file.loading = true;
            let input = Input::File { bytes: bytes.clone(), settings: self.spec.options.settings.clone() };
            out.emit(Effect::Load(Load { job: self.id, input }));
        }
        file.requests.retain(|&(request, deadline)| {
            let reply = match &file.bytes {
                Some(bytes) => Reply::File(self.spec.options.clone(), bytes.clone()),
                None if out.is_due(deadline) => {
                    Reply::Unavailable("this peer does not have the job's file".into())
                }
                None => return true,
            };
            out.emit(Effect::Reply(request, reply));
            false
        });
        needed || file.bytes.is_some() || !file.requests.is_empty()
    }
}
