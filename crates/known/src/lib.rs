//! Expected failures. Such a test runs like any other, and names its bug's page in `journal/bugs/`.

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};

/// For a bug that shows every time. `test` must panic, with `symptom` in its message, so the mark cannot outlive the bug.
#[track_caller]
pub fn fails(page: &str, symptom: &str, test: impl FnOnce()) {
    assert_has(page);
    assert!(shows(symptom, test), "journal/bugs/{page}.md no longer shows: make this an ordinary test");
}

/// For a bug that shows only now and then. Any other panic still fails the test.
#[track_caller]
pub fn may_fail(page: &str, symptom: &str, test: impl FnOnce()) {
    assert_has(page);
    shows(symptom, test);
}

#[track_caller]
fn assert_has(page: &str) {
    let path = format!("{}/../../journal/bugs/{page}.md", env!("CARGO_MANIFEST_DIR"));
    assert!(std::path::Path::new(&path).is_file(), "there is no journal/bugs/{page}.md");
}

fn shows(symptom: &str, test: impl FnOnce()) -> bool {
    let Err(panic) = catch_unwind(AssertUnwindSafe(test)) else { return false };
    let message = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref().copied());
    if !message.is_some_and(|message| message.contains(symptom)) {
        resume_unwind(panic);
    }
    true
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_named_symptom_of_a_bug_with_a_page_is_excused() {
        let passes = |test: fn()| catch_unwind(test).is_ok();
        assert!(passes(|| fails("README", "went back", || panic!("an answer went back"))));
        assert!(passes(|| may_fail("README", "went back", || assert_eq!(1, 2, "went back"))));
        assert!(passes(|| may_fail("README", "went back", || ())));
        assert!(!passes(|| fails("README", "went back", || ())));
        assert!(!passes(|| may_fail("README", "went back", || panic!("no fleet formed"))));
        assert!(!passes(|| fails("no-such-page", "went back", || panic!("went back"))));
    }
}
