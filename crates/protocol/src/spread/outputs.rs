//! Whoever takes a presolve over is sent the outputs that others hold, and so finds its tasks done.
//!
//! The planner copies all to the gateway that would rescue it, so that its death loses none of its own. Nothing is sent
//! twice to one peer: a task whose output is lost is run again.
//!
//! So a site's first gateway sees the outputs of every job that is planned there, and a variant's planner asks it for them.

use crate::base::holder::Holder;
use crate::base::message::{Body, Tasks};
use crate::base::outbox::Outbox;
use crate::base::snapshot::NamedOutput;
use crate::base::tuning::{OUTPUT_BATCH_BYTES, SMALL_OUTPUT_BYTES};
use crate::overlay::Overlay;
use crate::truth::{Job, Jobs};
use crate::{JobId, PeerId};
use search::tasks::Name;

/// Of those that the job's checkpoint has no room for.
pub fn store_outputs(job: &mut Job, overlay: &Overlay, out: &mut Outbox) {
    for (task, output) in std::mem::take(&mut job.output_store.incoming) {
        let is_planner = job.hints.presolver(out) == Some(Holder::me(out));
        if let Some((to, _)) = rescuer(overlay, out).filter(|_| is_planner) {
            send(to, job.id, out.config().boot(), [(task, output.to_vec().into())].into_iter(), out);
        }
        if is_planner || overlay.gateway_since().is_some() {
            job.output_store.store(task, output);
        }
    }
}

pub fn send_outputs(job: &mut Job, overlay: &Overlay, out: &mut Outbox) {
    // No other peer is asked for them.
    job.hints.reusable.retain(|_| overlay.gateway_since().is_some());
    for ((asker, boot), output) in std::mem::take(&mut job.output_store.found) {
        send(asker, job.id, boot, [output].into_iter(), out);
    }
    let Some(outputs) = job.plans.outputs_mut().filter(|outputs| !outputs.is_empty()) else { return };
    let Some(holder) = job.hints.presolver(out) else { return };
    let receiver = if holder == Holder::me(out) {
        rescuer(overlay, out)
    } else if outputs.has_news_for(holder.boot()) {
        overlay.roster.peer_of(holder).filter(|&peer| peer != out.me()).map(|peer| (peer, holder.boot()))
    } else {
        None
    };
    let Some((to, boot)) = receiver else { return };
    // A large job's deputy has them already, and a whole fleet's long ones would hold up the tasks that are left.
    let sends_all = !job.fit.is_large()
        || holder == Holder::me(out)
        || overlay.gateway_since().is_some() && !out.is_abroad(to);
    let news =
        outputs.take_news_for(boot).filter(|(_, output)| sends_all || output.len() <= SMALL_OUTPUT_BYTES);
    send(to, job.id, holder.boot(), news, out);
}

/// The gateway that would rescue this peer's presolve, with its boot.
pub fn rescuer(overlay: &Overlay, out: &Outbox) -> Option<(PeerId, u32)> {
    let gateway = overlay.gateways().filter(|&peer| peer != out.me()).min_by_key(|&peer| out.is_abroad(peer));
    let member = overlay.roster.get(gateway?)?;
    Some((member.peer, Holder::new(member.peer.site, member.incarnation).boot()))
}

/// Those of these tasks' outputs that earlier jobs or planners have left here, for the planner of that boot.
pub fn send_wanted(to: PeerId, job: JobId, boot: u32, tasks: &[Name], jobs: &mut Jobs, out: &mut Outbox) {
    let me = out.me();
    let reused = |&task: &Name| Some((task, jobs.cache.reuse(task, job, out)?.to_vec().into()));
    send(to, job, boot, Vec::from_iter(tasks.iter().filter_map(reused)).into_iter(), out);
    if let Some(job) = jobs.wake(job) {
        // Any other peer sends these by itself, to each new planner.
        if let Some(held) = job.plans.outputs().filter(|_| job.hints.presolver(out) == Some(Holder::me(out)))
        {
            let held = tasks.iter().filter_map(|&task| Some((task, held.get(task)?.to_vec().into())));
            send(to, job.id, boot, held.filter(|_| to != me), out);
        }
        job.output_store.ask(tasks, (to, boot));
    }
}

fn send(to: PeerId, job: JobId, boot: u32, outputs: impl Iterator<Item = NamedOutput>, out: &mut Outbox) {
    let mut unsent = outputs.peekable();
    while unsent.peek().is_some() {
        let (mut batch, mut bytes) = (Vec::new(), 0);
        while let Some(output) = unsent.next_if(|_| bytes < OUTPUT_BATCH_BYTES) {
            bytes += size_of_val(&output.0) + output.1.len();
            batch.push(output);
        }
        out.send(to, Body::Tasks(job, Tasks::Outputs(boot, batch)));
    }
}
