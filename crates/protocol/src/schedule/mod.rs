//! Who searches what. All of it is hints, apart from what workers report as finished.

mod claims;
mod crew;
mod giving;
mod placement;
mod queue;
mod rescue;
mod reserve;
mod roll_call;
mod setbacks;
mod sharing;
mod stealing;
pub mod worker;

pub use claims::{Claims, Holder, WireLease};
pub use crew::Crew;
pub use giving::Giver;
pub use placement::place_by_memory;
pub use queue::Subtree;
pub use rescue::rescue;
pub use roll_call::RollCall;
pub use setbacks::{Activity, Assignment, Death, Quarantine, SetbackReport, Setbacks};
pub use sharing::share_fleet;
pub use stealing::Thief;
