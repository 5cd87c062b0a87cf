//! Who is shown as alive to operators.
//!
//! A member of another site is heard of only every few beats, so by its age alone it could be doubted only after 25.
//! Its own gateways know after seven, and say so. Work and keepers go by the patient rule, where a mistake costs more.

use super::Roster;
use super::member::Member;
use crate::base::outbox::Outbox;
use crate::base::tuning::FLAT_SITE;
use crate::{MemberView, Process};

impl Roster {
    /// What this peer tells others of a member.
    pub(super) fn word<'a>(&self, out: &'a Outbox) -> impl Fn(&Member) -> bool + use<'a> {
        let is_alive = self.judge(out);
        move |member| is_alive(member) && !(out.is_abroad(member.peer) && member.is_reported_dead())
    }

    /// A site that died whole has nobody to say so, but its front is heard of at every beat. A small site is all front.
    fn shown<'a>(&self, out: &'a Outbox) -> impl Fn(&Member) -> bool + use<'a> {
        let goes_by_age =
            |site| self.site(site).len() <= FLAT_SITE || !self.site(site).any(|one| one.is_fresh(out));
        let by_age: Vec<bool> = (0..out.config().sites).map(goes_by_age).collect();
        let word = self.word(out);
        move |member| match out.is_abroad(member.peer) && by_age[usize::from(member.peer.site)] {
            true => member.is_fresh(out),
            false => word(member),
        }
    }

    pub fn view_for_operators(&self, out: &Outbox) -> Vec<MemberView> {
        self.view_by(self.shown(out), out)
    }

    pub fn looks_running<'a>(&'a self, out: &'a Outbox) -> impl Fn(&Process) -> bool + use<'a> {
        let shown = self.shown(out);
        move |process| {
            self.get(process.peer).is_some_and(|one| one.incarnation == process.incarnation && shown(one))
        }
    }
}
