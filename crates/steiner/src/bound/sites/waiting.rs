//! Lets one site raise the cuts that many share, in a dual ascent with prizes.
//!
//! A terminal stops for good once another reaches it. A site is reached by none, and one that is near may yet be served
//! by the hub, so each would grow through the whole map by itself (as in Leitner, Ljubić, Luipersbeck and Sinnl 2018).
//! Here a site *waits* for another once its component holds all the ways into that site that are paid for. That lasts
//! until the site has paid for another, such as its prize. Then one of those that waited takes over.

use crate::graph::Vertex;

pub(super) struct Waiting {
    /// For each site that is growing, those that wait for it.
    lists: Vec<Vec<Vertex>>,
}

impl Waiting {
    pub fn new(vertices: usize) -> Self {
        Self { lists: vec![Vec::new(); vertices] }
    }

    /// `terminal` has stopped growing, and all that waited for it now wait for `site` too.
    pub fn join(&mut self, terminal: Vertex, site: Vertex) {
        let mut own = std::mem::take(&mut self.lists[terminal as usize]);
        let list = &mut self.lists[site as usize];
        if own.len() > list.len() {
            std::mem::swap(&mut own, list);
        }
        list.extend(own);
        list.push(terminal);
    }

    pub fn is_awaited(&self, site: Vertex) -> bool {
        !self.lists[site as usize].is_empty()
    }

    /// Returns one of those that wait whose component was the same as this site's. The others now wait for that.
    pub fn succeed(&mut self, site: Vertex, is_successor: impl Fn(Vertex) -> bool) -> Option<Vertex> {
        let place = self.lists[site as usize].iter().rposition(|&other| is_successor(other))?;
        let successor = self.lists[site as usize].swap_remove(place);
        self.lists[successor as usize] = self.release(site);
        Some(successor)
    }

    pub fn release(&mut self, site: Vertex) -> Vec<Vertex> {
        std::mem::take(&mut self.lists[site as usize])
    }
}
