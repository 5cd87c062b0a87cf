//! Carries frames between the sites' wires, at the times that the links dictate.

use super::link::Link;
use super::namespace::{OFFLOAD_HEADER, destination};
use scenario::Shape;
use std::collections::HashMap;
use std::fs::File;
use std::io::{Read, Write};
use std::sync::{Arc, Weak, mpsc};
use std::thread;
use std::time::Instant;

/// Frames under way, in the order that they are due. The link's queue bounds their number.
type UnderWay = mpsc::Sender<(Instant, Vec<u8>)>;

/// Its threads end soon after it is dropped.
pub struct Relay {
    pub links: Vec<Arc<Link>>,
    _running: Arc<()>,
}

impl Relay {
    pub fn start(wires: Vec<File>, shape: Shape) -> Self {
        let wires: Vec<_> = wires.into_iter().map(Arc::new).collect();
        let (mut links, running) = (Vec::new(), Arc::new(()));
        for (from, wire) in wires.iter().enumerate() {
            let mut exits = HashMap::new();
            for (to, far_wire) in wires.iter().enumerate().filter(|&(to, _)| to != from) {
                let link = Arc::new(Link::new(from, to, shape));
                exits.insert(to, (link.clone(), deliver(link.clone(), far_wire.clone())));
                links.push(link);
            }
            let (wire, running) = (wire.clone(), Arc::downgrade(&running));
            spawn_urgent(move || collect(&wire, &exits, &running));
        }
        Self { links, _running: running }
    }
}

/// A real link does not wait for busy peers, so the relay's threads go first, where the kernel lets us ask for that.
fn spawn_urgent(work: impl FnOnce() + Send + 'static) {
    thread::spawn(|| {
        rustix::process::setpriority_process(None, -15).ok();
        work();
    });
}

fn collect(mut wire: &File, exits: &HashMap<usize, (Arc<Link>, UnderWay)>, running: &Weak<()>) {
    let mut buffer = [0; 2048];
    while running.strong_count() > 0 {
        let Ok(length) = wire.read(&mut buffer) else { continue };
        let frame = &buffer[..length];
        if let Some((link, under_way)) = destination(frame).and_then(|site| exits.get(&site))
            && let Some(due) = link.admit(length - OFFLOAD_HEADER, Instant::now())
        {
            under_way.send((due, frame.to_vec())).ok();
        }
    }
}

fn deliver(link: Arc<Link>, wire: Arc<File>) -> UnderWay {
    let (under_way, frames): (UnderWay, _) = mpsc::channel();
    spawn_urgent(move || {
        for (due, frame) in frames {
            thread::sleep(due.saturating_duration_since(Instant::now()));
            if link.arrives(due) {
                // A frame that the far site has no room for is lost, as on any network.
                (&*wire).write_all(&frame).ok();
            }
        }
    });
    under_way
}
