//! Who searches what. All of it is hints, apart from what workers report as finished.

mod placement;
mod pool;
mod queue;
mod rescue;
mod reserve;
mod roll_call;
mod setbacks;
mod sharing;
mod thief;
mod victim;
pub mod worker;

pub use placement::place_by_memory;
pub use pool::Pool;
pub use rescue::rescue;
pub use roll_call::RollCall;
pub use setbacks::Setbacks;
pub use sharing::share_fleet;
pub use thief::Thief;
pub use victim::Victim;
