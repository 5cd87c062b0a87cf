//! A legend's notes, as an answer and a job's settings carry them.

use super::legend::read_notes;

/// In a note of every variant at a price for each premise.
pub const AT_A_PRICE: &str = "The cost includes a price for each premise left unserved.";

/// Brief notes travel with every read of a job, and a file may hold any number.
const MOST_BRIEF_NOTES: usize = 8;
const BRIEF_CHARACTERS: usize = 200;
/// As JSON. They must fit in a job's settings.
const MOST_BRIEF_BYTES: usize = 560;
const MOST_NOTES_BYTES: usize = 1 << 16;

/// The file's notes, with their counts and without their examples.
fn without_examples(file: &[u8]) -> impl Iterator<Item = String> {
    let brief = |note: String| {
        let is_count =
            |(head, _): &(&str, _)| head.rsplit(": ").next().is_some_and(|n| n.parse::<u64>().is_ok());
        let head = note.split_once(" (").filter(is_count).map_or(&*note, |(head, _)| head);
        head.replace(char::is_control, " ")
    };
    read_notes(file).map(brief)
}

/// For an answer (rule 12). Those of a file that no import would write end with a count of the rest.
pub fn notes(file: &[u8]) -> Vec<String> {
    let (mut notes, mut bytes, mut rest) = (Vec::new(), 0, 0);
    for note in without_examples(file) {
        match bytes + json_bytes(&note) {
            more @ ..=MOST_NOTES_BYTES => {
                bytes = more;
                notes.push(note);
            }
            _ => rest += 1,
        }
    }
    notes.extend(
        (rest > 0).then(|| format!("Notes that are too long for an answer, and are in the file: {rest}.")),
    );
    notes
}

/// The first of them, for a job's settings. Those go into its id, so every release must choose alike.
pub fn brief_notes(file: &[u8]) -> Vec<String> {
    let mut bytes = 0;
    let fits = |note: &String| {
        bytes += json_bytes(note);
        bytes <= MOST_BRIEF_BYTES
    };
    let notes = without_examples(file).map(|note| note.chars().take(BRIEF_CHARACTERS).collect());
    notes.take(MOST_BRIEF_NOTES).take_while(fits).collect()
}

/// Whether these [`brief_notes`] came near one of their limits.
pub fn may_lack_notes(brief: &[String]) -> bool {
    brief.len() >= MOST_BRIEF_NOTES
        || brief.iter().any(|note| note.chars().count() == BRIEF_CHARACTERS)
        || brief.iter().map(|note| json_bytes(note)).sum::<usize>() + BRIEF_CHARACTERS + 3 > MOST_BRIEF_BYTES
}

fn json_bytes(note: &str) -> usize {
    serde_json::to_string(note).map_or(0, |json| json.len() + 1)
}
