//! Whose connection gives way when all places are taken: the oldest of whoever holds most.
//!
//! So a lone user may have them all, and none can keep another out. Every client is a stranger until its token has
//! arrived, so strangers keep a part of the places, and beyond it they push out nobody but each other.

use std::collections::HashMap;
use std::net::IpAddr;

const STRANGERS_FRACTION: usize = 4;

#[derive(Clone, PartialEq, Eq, Hash)]
pub enum Tenant {
    Stranger(IpAddr),
    /// By name.
    User(String),
    /// It has brought a new revocation.
    Operator,
}

/// `tenants` are those of all places, oldest first. Returns an index.
pub fn to_vacate(tenants: &[Tenant]) -> usize {
    let is_stranger = |tenant: &Tenant| matches!(tenant, Tenant::Stranger(_));
    let among_strangers =
        tenants.iter().filter(|one| is_stranger(one)).count() > tenants.len() / STRANGERS_FRACTION;
    let mut held: HashMap<&Tenant, usize> = HashMap::new();
    for tenant in tenants.iter().filter(|one| is_stranger(one) == among_strangers) {
        *held.entry(tenant).or_default() += 1;
    }
    let most = held.values().max();
    tenants.iter().position(|tenant| held.get(tenant) == most).unwrap_or(0)
}

#[test]
fn a_flood_pushes_out_only_its_own_connections() {
    let stranger = |host: u8| Tenant::Stranger([10, 0, 0, host].into());
    let (ann, bob) = (Tenant::User("ann".into()), Tenant::User("bob".into()));
    for flooder in [bob.clone(), stranger(2)] {
        let mut tenants = [vec![ann.clone(), stranger(1), Tenant::Operator], vec![bob.clone(); 97]].concat();
        for _ in 0..1000 {
            tenants.remove(to_vacate(&tenants));
            tenants.push(flooder.clone());
        }
        assert!(tenants[..3] == [ann.clone(), stranger(1), Tenant::Operator]);
        assert!(tenants.iter().filter(|&one| *one == bob).count() > 70);
    }
}
