//! Which files a system that the user gave is taken for.

use std::sync::Mutex;

/// A kind of file that names no system.
#[derive(Clone, Copy)]
pub enum Taker {
    /// It has none but the given one.
    Needy,
    /// It gets the given one, though by its standard it is in WGS 84.
    GeoJson,
    /// Its columns `lat` and `lon` are always in WGS 84.
    Sheet,
}

#[derive(Default)]
pub struct Takers(pub(super) Mutex<[bool; 3]>);
