//! From roads and sites to a plan.

mod files;
mod formats;
mod optima;
mod plans;
mod sheets;
mod streets;
mod town;
mod towns;
mod variants;
