//! From roads and sites to a plan.

mod files;
mod formats;
mod optima;
mod plans;
mod streets;
mod town;
