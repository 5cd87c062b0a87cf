//! What a line is to a plan, which decides the tariffs that can hold for it.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    Road,
    /// From a site to a road.
    Drop,
    /// Across a small gap.
    Link,
    Existing,
    ExistingDrop,
}
