//! Who belongs to a fleet, and who may use it. `docs/operating/access.md` says what that promises.
//!
//! The [`Authority`] stays with the operator. It signs machines' certificates, users' tokens, revocations and
//! changes of the sites, and peers hold only what it takes to check those.

mod authority;
mod certificates;
mod eras;
pub(crate) mod files;
mod fleet_file;
mod key_folder;
mod lateness;
mod new_keys;
mod rekey;
mod revocations;
mod sites;
mod statement;
mod stored;
mod unsettled;

pub use api::{Holder, Kind};
pub use authority::{Authority, Issued};
pub use certificates::Name;
pub use eras::Step;
pub use fleet_file::FleetFile;
pub use new_keys::NewKeys;
pub use rekey::{Rekeyed, rekey};
pub use revocations::{Fingerprint, Revocations};
pub use sites::Sites;
pub use statement::{SHARED, Statement, User, check_name};
pub use stored::Stored;
pub(crate) use stored::looks_whole;
