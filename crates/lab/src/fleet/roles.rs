//! Which peers carry a site's traffic, so that a fault can aim at them. `GET /v1/fleet` lists each site in the
//! overlay's order, and docs/internals/protocol.md says how that order gives the roles.

use super::{Fleet, Machine, agent};
use anyhow::{Context, Result};
use scenario::Role;
use serde_json::Value;

const GATEWAYS: usize = 2;
/// A site of up to this many peers has no relays.
const FLAT_SITE: usize = 16;

fn role_at(place: usize, peers: usize) -> Role {
    match place.checked_sub(GATEWAYS) {
        None => Role::Gateway,
        Some(place) if peers > FLAT_SITE && place < peers.isqrt() => Role::Relay,
        Some(_) => Role::Leaf,
    }
}

impl Fleet {
    /// The running peers of a site that have this role, or will have it once the dead are passed over.
    pub fn in_role(&self, role: Role, site: usize) -> Result<Vec<usize>> {
        let runs_here = |&peer: &usize| self.machines[peer].site == site && self.machines[peer].is_running();
        let running: Vec<_> = (0..self.machines.len()).filter(runs_here).collect();
        if running.is_empty() {
            return Ok(running);
        }
        let peer_at = |address: &Value| {
            running.iter().copied().find(|&peer| *address == self.machines[peer].listen().to_string())
        };
        if role == Role::Keeper {
            let views = running.iter().filter(|&&peer| self.machines[peer].is_well());
            let views = views.filter_map(|&peer| self.view_of(&self.machines[peer]).ok());
            let newest = views.max_by_key(|view| view["keepers"]["epoch"].as_u64()).unwrap_or_default();
            let keepers = newest["keepers"]["addresses"].as_array().into_iter().flatten();
            return Ok(keepers.filter_map(peer_at).filter(|&peer| self.machines[peer].is_well()).collect());
        }
        // A peer that has only just started may know few of the others.
        let order = running
            .iter()
            .filter_map(|&peer| self.view_of(&self.machines[peer]).ok())
            .filter_map(|view| {
                let listed = view["sites"][site]["peers"].as_array()?.iter();
                Some(listed.filter_map(|member| peer_at(&member["address"])).collect::<Vec<_>>())
            })
            .find(|order| order.len() == running.len())
            .context("no peer lists all the running peers of its site")?;
        let places = order.into_iter().enumerate();
        Ok(places.filter(|&(place, _)| role_at(place, running.len()) == role).map(|(_, peer)| peer).collect())
    }

    /// How many more keepers may die, as each peer that is well has it.
    pub fn margins(&self) -> Vec<Option<u64>> {
        let well = self.machines.iter().filter(|machine| machine.is_well());
        well.map(|machine| self.view_of(machine).ok()?["keepers"]["margin"].as_u64()).collect()
    }

    fn view_of(&self, machine: &Machine) -> Result<Value> {
        let token = self.token().context("client.toml has no token")?;
        let call = agent().get(format!("http://{}/v1/fleet", machine.api));
        let mut reply = call.header("Authorization", format!("Bearer {token}")).call()?;
        Ok(serde_json::from_str(&reply.body_mut().read_to_string()?)?)
    }
}
