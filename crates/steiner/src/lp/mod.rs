//! The directed-cut LP (Wong 1984; Koch and Martin 1998).

pub mod constraint;
pub mod crash;
pub mod exact_dual;
pub mod network;
pub mod separate;
