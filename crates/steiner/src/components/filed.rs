//! Items that are filed under small numbers, in one array.

#[derive(Default)]
pub(super) struct Filed<T> {
    items: Vec<T>,
    starts: Vec<u32>,
}

impl<T: Copy + Default> Filed<T> {
    /// All numbers are below `count`. The items of each keep their order.
    pub fn new(count: usize, numbered: impl Iterator<Item = (u32, T)> + Clone) -> Self {
        let mut starts = vec![0; count + 2];
        numbered.clone().for_each(|(number, _)| starts[number as usize + 2] += 1);
        let total = starts.iter_mut().fold(0, |before, start| (*start += before, *start).1);
        let mut items = vec![T::default(); total as usize];
        numbered.for_each(|(number, item)| {
            items[starts[number as usize + 1] as usize] = item;
            starts[number as usize + 1] += 1;
        });
        Self { items, starts }
    }

    #[inline]
    pub fn at(&self, number: u32) -> &[T] {
        &self.items[self.starts[number as usize] as usize..self.starts[number as usize + 1] as usize]
    }
}
