//! Small sets, held as the bits of a word.

/// The places of the bits that are set, lowest first.
#[inline]
pub(crate) fn ones(set: impl Into<u64>) -> impl Iterator<Item = usize> {
    let mut set = set.into();
    std::iter::from_fn(move || {
        let place = (set != 0).then(|| set.trailing_zeros() as usize)?;
        set &= set - 1;
        Some(place)
    })
}
