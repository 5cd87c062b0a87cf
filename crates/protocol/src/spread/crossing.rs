//! A large job's file leaves its site once, over two links at a time (journal/feeding-a-fleet.md).
//!
//! The first gateways of two other sites are **partners**. One fetches the file from its beginning and the other from its end,
//! and each follows behind the other for the rest. Neither waits for the other, so one that is slow or dead costs nothing.
//!
//! It does not climb the overlay first, where each level would wait for all of it. Whoever has it offers it to the first
//! gateways, and until two sites have it the others take it only from their feeders. So its planner sends about two copies.

use super::catalog::summary;
use super::download::{Downloads, Need, Purpose};
use crate::base::message::Body;
use crate::base::outbox::Outbox;
use crate::overlay::Overlay;
use crate::truth::{End, Job};
use crate::{PeerId, Site};

/// Again and again, since a gateway may die or restart.
pub(super) fn offer(job: &mut Job, overlay: &Overlay, out: &mut Outbox) {
    if job.is_crossing() && job.file.is_held() && out.is_due(job.hints.next_offer) {
        job.hints.next_offer = out.timer(out.timing.beat);
        let first = out.config().sites_in_use().filter_map(|site| overlay.usable(site).first().copied());
        let others = Vec::from_iter(first.filter(|&peer| peer != out.me()));
        out.multicast(others, Body::Summaries(vec![summary(job, true, out)]));
    }
}

/// With the end at which this peer begins. `None` unless it is to bring the file from the `origin` into its own site.
fn partner(origin: Site, overlay: &Overlay, out: &Outbox) -> Option<(PeerId, End)> {
    let others = Vec::from_iter(out.config().sites_in_use().filter(|&site| site != origin));
    let place = others.iter().position(|&site| site == out.me().site).filter(|_| overlay.place() == 0)?;
    let partner = *overlay.usable(*others.get(place ^ 1)?).first()?;
    Some((partner, if place % 2 == 0 { End::First } else { End::Last }))
}

/// Asks for the next pieces: in `main` of whoever has the file, and in `sideways` of the partner.
pub(super) fn fetch_pieces(
    job: &Job,
    [main, sideways]: [&mut Downloads; 2],
    overlay: &Overlay,
    out: &Outbox,
) {
    let (id, file) = (job.id, job.spec.file);
    let partner = main.only_site_with(id, file).and_then(|origin| partner(origin, overlay, out));
    let end = partner.map_or(End::First, |(_, end)| end);
    main.fetch_pieces(id, file, || job.wanted_pieces(end));
    let Some((partner, _)) = partner.filter(|_| job.has_manifest()) else { return sideways.cancel(id, file) };
    sideways.offer(id, file, partner, out);
    sideways.rank(id, file, Purpose { need: Need::Task, ..Purpose::default() }, out);
    let mut wanted = job.wanted_pieces(end.other());
    wanted.retain(|&(number, _)| !main.awaits_piece(id, file, number));
    sideways.fetch_pieces(id, file, || wanted);
}
