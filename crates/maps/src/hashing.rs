//! Hash tables for millions of small keys. The hash is several times quicker than the standard one, and has a random seed too.

pub type Hasher = foldhash::fast::RandomState;
pub type HashMap<K, V> = std::collections::HashMap<K, V, Hasher>;
pub type HashSet<T> = std::collections::HashSet<T, Hasher>;
