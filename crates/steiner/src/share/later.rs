//! A value that a thread of its own is still making. Whoever first needs it waits.

use super::lock;
use search::WORKER_STACK_BYTES;
use std::ops::{Deref, DerefMut};
use std::sync::{Arc, Mutex, OnceLock};
use std::thread::{Builder, JoinHandle};

/// Unlike a [`Background`](super::Background) it needs no pool, so it goes on from one slice to the next.
pub(crate) struct Later<T> {
    value: OnceLock<T>,
    maker: Mutex<Option<JoinHandle<T>>>,
}

impl<T: Send + 'static> Later<T> {
    /// If the machine refuses a thread, it is made here.
    pub fn start(make: impl FnOnce() -> T + Send + 'static) -> Self {
        let make = Arc::new(Mutex::new(Some(make)));
        let run = move || lock(&make).take().expect("only one thread makes it")();
        match Builder::new().stack_size(WORKER_STACK_BYTES).spawn(run.clone()) {
            Ok(maker) => Self { value: OnceLock::new(), maker: Some(maker).into() },
            Err(_) => run().into(),
        }
    }

    pub fn is_ready(&self) -> bool {
        self.value.get().is_some() || lock(&self.maker).as_ref().is_some_and(JoinHandle::is_finished)
    }
}

impl<T> From<T> for Later<T> {
    fn from(value: T) -> Self {
        Self { value: value.into(), maker: None.into() }
    }
}

impl<T: Default> Default for Later<T> {
    fn default() -> Self {
        T::default().into()
    }
}

impl<T> Deref for Later<T> {
    type Target = T;

    /// If its maker panicked, so does this.
    fn deref(&self) -> &T {
        self.value.get_or_init(|| {
            let maker = lock(&self.maker).take().expect("its maker has not panicked");
            maker.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
        })
    }
}

impl<T> DerefMut for Later<T> {
    fn deref_mut(&mut self) -> &mut T {
        let _: &T = self;
        self.value.get_mut().expect("it has been waited for")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_is_not_ready_until_it_is_made_and_a_reader_waits() {
        let (sender, receiver) = std::sync::mpsc::channel::<u8>();
        let mut later = Later::start(move || receiver.recv().unwrap());
        assert!(!later.is_ready());
        sender.send(6).unwrap();
        *later += 1;
        assert!(later.is_ready() && *later == 7);
    }

    #[test]
    #[should_panic(expected = "the maker's own words")]
    fn a_panic_reaches_the_reader() {
        assert!(*Later::<bool>::start(|| panic!("the maker's own words")));
    }
}
