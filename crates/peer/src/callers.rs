//! The API's requests that the protocol has yet to answer, and each credential's share of them.
//!
//! A request keeps its place even if its client has gone. So a credential may hold only as many places as are still
//! free: one alone gets half, and there is always room for the next.

use api::Serial;
use protocol::{MOST_WAITING_REQUESTS, Reply, Request, RequestId};
use std::collections::HashMap;
use tokio::sync::oneshot;

#[derive(Default)]
pub struct Callers {
    last: RequestId,
    waiting: HashMap<RequestId, (Option<Serial>, oneshot::Sender<Reply>)>,
    held: HashMap<Option<Serial>, usize>,
}

impl Callers {
    /// It replies itself to a request that finds no place.
    pub fn admit(
        &mut self,
        request: &Request,
        credential: Option<Serial>,
        caller: oneshot::Sender<Reply>,
    ) -> Option<RequestId> {
        // Strangers can ask only whether the peer is ready. All else without a credential is the peer's own.
        let is_own = credential.is_none() && !matches!(request, Request::Margin);
        let held = self.held.get(&credential).copied().unwrap_or(0);
        if !is_own && held + self.waiting.len() >= MOST_WAITING_REQUESTS {
            let _ = caller
                .send(Reply::Unavailable("too many of this user's requests are waiting at this peer".into()));
            return None;
        }
        self.last += 1;
        self.held.insert(credential, held + 1);
        self.waiting.insert(self.last, (credential, caller));
        Some(self.last)
    }

    /// `None` if that request is not waiting.
    pub fn credential(&self, id: RequestId) -> Option<Option<Serial>> {
        self.waiting.get(&id).map(|(credential, _)| *credential)
    }

    pub fn reply(&mut self, id: RequestId, reply: Reply) {
        if let Some((credential, caller)) = self.waiting.remove(&id) {
            let left = self.held.remove(&credential).unwrap_or(1) - 1;
            self.held.extend((left > 0).then_some((credential, left)));
            let _ = caller.send(reply);
        }
    }
}

#[test]
fn users_who_flood_leave_room_for_the_next_and_get_their_places_back() {
    let mut callers = Callers::default();
    let ask = |callers: &mut Callers, user| {
        callers.admit(&Request::Ticket, Some(Serial(user)), oneshot::channel().0)
    };
    let floods = [1, 2, 3, 4, 5].map(|user| Vec::from_iter(std::iter::from_fn(|| ask(&mut callers, user))));
    assert_eq!(floods[0].len(), MOST_WAITING_REQUESTS / 2);
    assert!(ask(&mut callers, 6).is_some() && ask(&mut callers, 1).is_none());
    floods[0].iter().for_each(|&id| callers.reply(id, Reply::Steady));
    assert!(ask(&mut callers, 1).is_some());
}
