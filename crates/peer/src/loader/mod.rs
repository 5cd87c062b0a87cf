//! Where bytes meet a problem. `solve` and the fleet both load files here.

mod loaded;
mod problem;
mod registry;
mod settings;
mod units;

pub(crate) use loaded::shown_edges;
pub use loaded::{Loaded, WeakLoaded, fall_back_on_start, gap_ppm};
pub use registry::run_task;
pub use settings::{JobSettings, may_lack_room};
pub use units::Units;
