//! `pulp` asks for `paste`, which is abandoned (RUSTSEC-2024-0436). This gives it the maintained fork.
#![no_std]

pub use pastey::paste;
