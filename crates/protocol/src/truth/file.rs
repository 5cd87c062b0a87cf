//! A job's file: from the disk or from another peer, parsed when it is needed, and let go when it is not.

use crate::base::load::{Input, Load};
use crate::base::outbox::Outbox;
use crate::base::verdict::Verdict;
use crate::{Bytes, Effect, JobId, JobOptions, Key, Needs, Reply, RequestId, Time};
use search::Instance;
use std::sync::Arc;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum OnDisk {
    /// The job's record was there at boot, but the file has not been looked at.
    Perhaps,
    Reading,
    /// It was there, and is being read again.
    Checking,
    /// The read is being repeated. Meanwhile another peer's copy will do, since that is the same.
    Unreadable,
    #[default]
    No,
    Yes,
}

#[derive(Default)]
pub struct File {
    bytes: Option<Bytes>,
    instance: Option<Arc<dyn Instance>>,
    on_disk: OnDisk,
    /// The job is large, so the host checks the disk's copy without bringing it into memory.
    is_large: bool,
    is_check_due: bool,
    /// The disk has something else in its place. Files are written whole, so it once had the file.
    is_torn: bool,
    loading: bool,
    /// The greatest verdict that came while the file was not parsed.
    unverified: Option<Box<Verdict>>,
    unverified_until: Time,
    /// If the last try found no memory to parse it, when to try again.
    no_memory_until: Option<Time>,
    /// A file can outlive its job's record, so the disk is looked at once even if the job is new here.
    looked_for: bool,
    bytes_needed_until: Time,
    instance_needed_until: Time,
    parsed_until: Time,
    /// Clients that wait for it, each until a deadline.
    requests: Vec<(RequestId, Time)>,
}

impl File {
    pub(super) fn new(needs: Needs) -> Self {
        Self { is_large: needs.is_large(), ..Self::default() }
    }

    /// Of a job whose record is on the disk.
    pub(super) fn unchecked(needs: Needs) -> Self {
        Self { on_disk: OnDisk::Perhaps, looked_for: true, ..Self::new(needs) }
    }

    /// One that this boot has written, or read back intact.
    pub(super) fn checked(needs: Needs) -> Self {
        Self { on_disk: OnDisk::Yes, ..Self::unchecked(needs) }
    }

    /// Whether it is on the disk, as far as is known, and nowhere else.
    pub(super) fn is_at_rest(&self) -> bool {
        matches!(self.on_disk, OnDisk::Perhaps | OnDisk::Yes) && self.bytes.is_none() && !self.loading
    }

    /// Whether other peers may ask for it.
    pub fn is_held(&self) -> bool {
        self.bytes.is_some() || !self.is_to_be_written()
    }

    pub fn bytes(&self) -> Option<&Bytes> {
        self.bytes.as_ref()
    }

    pub fn instance(&self) -> Option<&Arc<dyn Instance>> {
        self.instance.as_ref()
    }

    /// The bytes must match the job's spec.
    pub fn receive(&mut self, bytes: Bytes) {
        self.bytes.get_or_insert(bytes);
    }

    /// The client gets its reply by the deadline.
    pub fn request(&mut self, id: RequestId, deadline: Time, out: &Outbox) {
        self.need_bytes(out);
        self.requests.push((id, deadline));
    }

    pub fn requests(&self) -> usize {
        self.requests.len()
    }

    /// What the disk has yet to get.
    pub(super) fn unsaved(&self) -> Option<&Bytes> {
        self.bytes().filter(|_| self.is_to_be_written())
    }

    fn is_to_be_written(&self) -> bool {
        matches!(self.on_disk, OnDisk::No | OnDisk::Unreadable)
    }

    pub(super) fn is_being_read(&self) -> bool {
        matches!(self.on_disk, OnDisk::Reading | OnDisk::Checking)
    }

    /// Has it read back, if the disk should have it.
    pub(super) fn check(&mut self, job: JobId, out: &mut Outbox) {
        self.on_disk = match self.on_disk {
            OnDisk::Perhaps => OnDisk::Reading,
            OnDisk::Yes => OnDisk::Checking,
            _ => return,
        };
        let is_needed = self.bytes.is_none() && out.now() < self.bytes_needed_until;
        out.read(if self.is_large && !is_needed { Key::Manifest(job) } else { Key::File(job) });
    }

    /// The same, and it does not count meanwhile.
    pub(super) fn doubt(&mut self, job: JobId, out: &mut Outbox) {
        self.check(job, out);
        if self.on_disk == OnDisk::Checking {
            self.on_disk = OnDisk::Reading;
        }
    }

    /// Whether this boot has written it, or read it back intact.
    pub(super) fn is_surely_on_disk(&self) -> bool {
        matches!(self.on_disk, OnDisk::Yes | OnDisk::Checking)
    }

    pub(super) fn may_be_on_disk(&self) -> bool {
        self.on_disk != OnDisk::No
    }

    pub fn is_torn(&self) -> bool {
        self.is_torn && self.on_disk == OnDisk::No
    }

    pub(super) fn on_synced(&mut self) {
        if self.is_to_be_written() {
            self.on_disk = OnDisk::Yes;
        }
    }

    /// Returns whether the disk should have had it, and has not.
    pub(super) fn on_read(&mut self, is_intact: Option<bool>, bytes: Option<Bytes>) -> bool {
        self.is_torn = is_intact == Some(false);
        let intact = bytes.filter(|_| !self.is_torn);
        let was_in_doubt = self.is_being_read() || self.on_disk == OnDisk::Unreadable;
        if was_in_doubt {
            self.on_disk = if is_intact == Some(true) { OnDisk::Yes } else { OnDisk::No };
        }
        self.bytes = self.bytes.take().or(intact);
        was_in_doubt && self.on_disk == OnDisk::No
    }

    /// Returns whether the disk should have had it.
    pub(super) fn on_unreadable(&mut self) -> bool {
        let was_expected = self.is_being_read();
        if was_expected {
            self.on_disk = OnDisk::Unreadable;
        }
        was_expected
    }

    pub(super) fn on_load_failed(&mut self) {
        self.loading = false;
    }

    pub(super) fn on_loaded(&mut self, instance: Option<Arc<dyn Instance>>, out: &mut Outbox) {
        self.no_memory_until = instance.is_none().then(|| out.timer(out.timing.back_off()));
        (self.instance, self.loading) = (instance, false);
    }

    /// Unless it is `worth_parsing` for that, the verdict only waits for the file to come.
    pub(super) fn verify_later(&mut self, verdict: &Verdict, worth_parsing: bool, out: &Outbox) {
        match worth_parsing {
            true => self.need_instance(out),
            false => self.unverified_until = out.now() + out.timing.linger(),
        }
        if self.instance.is_none()
            && self.unverified.as_ref().is_none_or(|held| !held.mark().covers(verdict.mark()))
        {
            self.unverified = Some(Box::new(verdict.clone()));
        }
    }

    pub fn unverified(&self) -> Option<&Verdict> {
        self.unverified.as_deref()
    }

    /// That verdict, once it can be verified or never will be.
    pub(super) fn take_unverified(&mut self, on_trust: bool) -> Option<Verdict> {
        let may_merge = self.instance.is_some() || on_trust;
        self.unverified.take_if(|_| may_merge).map(|verdict| *verdict)
    }

    pub fn lacks_memory(&self) -> bool {
        self.no_memory_until.is_some()
    }

    pub(super) fn drop_instance(&mut self) {
        (self.instance, self.instance_needed_until) = (None, Time::ZERO);
    }

    /// `None` if something is waiting for it, or the disk lacks it and it cannot be fetched again.
    pub(super) fn lingers_until(&self, may_fetch_again: bool) -> Option<Time> {
        let is_awaited = self.loading || self.unverified.is_some() || !self.requests.is_empty();
        let is_replaceable = self.on_disk == OnDisk::Yes || (self.on_disk == OnDisk::No && may_fetch_again);
        (is_replaceable && !is_awaited).then_some(self.bytes_needed_until)
    }

    pub(super) fn let_go(&mut self) {
        self.drop_instance();
        (self.bytes, self.bytes_needed_until) = (None, Time::ZERO);
    }

    pub fn need_bytes(&mut self, out: &Outbox) {
        self.bytes_needed_until = out.now() + out.timing.linger();
    }

    /// Before this peer vouches for a file that it has not read since the boot.
    pub fn verify_on_disk(&mut self, out: &Outbox) {
        if self.on_disk == OnDisk::Perhaps && self.is_large {
            self.is_check_due = true;
        } else if self.on_disk == OnDisk::Perhaps {
            self.need_bytes(out);
        }
    }

    /// Whether it is parsed because something has lately needed that.
    pub(super) fn verifies(&self, out: &Outbox) -> bool {
        self.instance.is_some() && out.now() < self.instance_needed_until
    }

    /// If it is parsed it stays so, while the cache has room.
    pub(super) fn keep_parsed(&mut self, out: &Outbox) {
        self.parsed_until = out.now() + out.timing.linger();
    }

    pub fn need_instance(&mut self, out: &Outbox) {
        self.need_bytes(out);
        self.instance_needed_until = self.bytes_needed_until;
    }

    pub(super) fn forget(&mut self) {
        let requests = std::mem::take(&mut self.requests);
        *self = Self { requests, looked_for: true, is_large: self.is_large, ..Self::default() };
    }

    /// Returns whether anything is still in memory or on its way.
    pub(super) fn advance(
        &mut self,
        job: JobId,
        options: &JobOptions,
        may_parse: bool,
        out: &mut Outbox,
    ) -> bool {
        let needed = out.now() < self.bytes_needed_until;
        let is_check_due = std::mem::take(&mut self.is_check_due);
        match (&self.bytes, self.on_disk) {
            (_, OnDisk::Perhaps) if is_check_due => self.check(job, out),
            (None, OnDisk::Perhaps | OnDisk::Yes) | (Some(_), OnDisk::Perhaps) if needed => {
                self.check(job, out)
            }
            (None, OnDisk::No) if !self.looked_for => {
                self.looked_for = true;
                out.read(Key::File(job));
            }
            (Some(_), OnDisk::Yes) if !needed => self.bytes = None,
            _ => {}
        }
        if out.now() >= self.instance_needed_until {
            self.no_memory_until = None;
            self.unverified.take_if(|_| out.now() >= self.unverified_until);
            let unused = self.instance.take_if(|_| out.now() >= self.parsed_until);
            unused.filter(|_| self.is_large).into_iter().for_each(|it| out.emit(Effect::Free(Box::new(it))));
        } else if !may_parse {
            self.no_memory_until = Some(out.now());
        } else if let (Some(bytes), None, false) = (&self.bytes, &self.instance, self.loading)
            && self.no_memory_until.is_none_or(|until| out.is_due(until))
        {
            self.loading = true;
            let input = Input::File {
                bytes: bytes.clone(),
                settings: options.settings.clone(),
                needs: options.needs,
                tree: self.unverified().and_then(|verdict| verdict.best.clone()),
            };
            out.emit(Effect::Load(Load { job, input }));
        }
        self.answer_requests(options, out);
        let holds_any = self.bytes.is_some() || self.instance.is_some() || self.unverified.is_some();
        needed || holds_any || !self.requests.is_empty()
    }

    fn answer_requests(&mut self, options: &JobOptions, out: &mut Outbox) {
        self.requests.retain(|&(request, deadline)| {
            let reply = match &self.bytes {
                Some(bytes) => Reply::File(options.clone(), bytes.clone()),
                None if out.is_due(deadline) => {
                    Reply::Unavailable("the job's file has not reached this peer. `gridwise status` says whether any other has it".into())
                }
                None => return true,
            };
            out.emit(Effect::Reply(request, reply));
            false
        });
    }
}
