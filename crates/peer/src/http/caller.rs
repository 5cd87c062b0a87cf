//! Who is asking: the connection, and the credential of the request in hand.

use super::places::Tenant;
use crate::access::{Revocations, User};
use crate::lock;
use api::Serial;
use std::collections::HashSet;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tokio::sync::Notify;

tokio::task_local! {
    /// Of the user whose request is being handled. It goes with all that the handler asks of the protocol.
    pub static CREDENTIAL: Serial;
}

/// `None` for the peer's own work.
pub fn credential() -> Option<Serial> {
    CREDENTIAL.try_with(|&serial| serial).ok()
}

/// For work that outlasts its request.
pub async fn on_behalf_of<T>(credential: Option<Serial>, work: impl Future<Output = T>) -> T {
    match credential {
        Some(serial) => CREDENTIAL.scope(serial, work).await,
        None => work.await,
    }
}

/// What is known of one connection.
pub struct Caller {
    pub address: SocketAddr,
    /// It uses TLS, or comes from this machine.
    pub is_private: AtomicBool,
    /// Whose token it showed last.
    pub user: Mutex<Option<User>>,
    is_operator: AtomicBool,
    /// The credentials whose replies it may still be carrying.
    pub served: Mutex<HashSet<Serial>>,
    /// Its reply holds memory that others need.
    pub must_end: Arc<Notify>,
}

impl Caller {
    pub fn at(address: SocketAddr) -> Arc<Self> {
        let is_private = address.ip().to_canonical().is_loopback().into();
        Arc::new(Self {
            address,
            is_private,
            user: Mutex::default(),
            is_operator: false.into(),
            served: Mutex::default(),
            must_end: Arc::default(),
        })
    }

    pub fn set_operator(&self) {
        self.is_operator.store(true, Ordering::Relaxed);
    }

    pub fn tenant(&self, revocations: &Revocations) -> Tenant {
        match &*lock(&self.user) {
            _ if self.is_operator.load(Ordering::Relaxed) => Tenant::Operator,
            Some(user)
                if user.time_left() != Some(Duration::ZERO) && revocations.holder(user.serial).is_none() =>
            {
                Tenant::User(user.name.clone())
            }
            _ => Tenant::Stranger(self.address.ip()),
        }
    }
}
