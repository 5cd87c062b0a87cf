//! The lab's network: a namespace for each site, joined by links that are shaped outside the peers.

mod link;
mod measure;
mod namespace;
mod relay;
mod site;

pub use link::{Link, Traffic};
pub use measure::{Measured, measure};
pub use namespace::gain_rights;
pub use site::Site;

use anyhow::{Context, Result};
use namespace::NO_NAMESPACES;
use relay::Relay;
use scenario::Shape;
use std::sync::Arc;

pub struct Network {
    pub sites: Vec<Site>,
    relay: Option<Relay>,
}

impl Network {
    /// Without a shape, all sites share this machine's loopback. With one, call [`gain_rights`] first.
    pub fn new(sites: usize, shape: Option<Shape>) -> Result<Self> {
        let Some(shape) = shape else {
            return Ok(Self {
                sites: (0..sites).map(|_| Site::on_loopback()).collect::<Result<_>>()?,
                relay: None,
            });
        };
        let isolated = (0..sites).map(Site::isolated).collect::<Result<Vec<_>>>().context(NO_NAMESPACES)?;
        let (sites, wires) = isolated.into_iter().unzip();
        Ok(Self { sites, relay: Some(Relay::start(wires, shape)) })
    }

    pub fn is_shaped(&self) -> bool {
        self.relay.is_some()
    }

    /// One for each direction between each two sites, or none if the network is not shaped.
    pub fn links(&self) -> &[Arc<Link>] {
        self.relay.as_ref().map_or(&[], |relay| &relay.links)
    }
}
