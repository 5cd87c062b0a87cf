//! One program, so that it is linked once. `bombs.rs` has an allocator of its own, and so stands apart.

mod arguments;
mod common;
mod components;
mod cover;
mod instance;
mod lean_tolls;
mod played;
mod recorded;
mod rules;
mod series;
mod subtrees;
