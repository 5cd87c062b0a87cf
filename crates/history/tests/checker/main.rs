//! Hand-made histories: each check fails on a bad one, and passes its nearest good neighbour.

mod answers;
mod durability;
mod order;
mod rounded;
mod script;
mod throughput;
mod uneven_nodes;
