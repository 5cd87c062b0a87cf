//! Names the commit for `--version`.

use std::process::Command;

fn main() {
    // `git archive` writes the commit into this file.
    let archived = Some(include_str!("commit.txt").trim().to_owned()).filter(|text| !text.starts_with('$'));
    let commit = archived.or_else(|| git("rev-parse --short HEAD"));
    println!("cargo::rustc-env=COMMIT={}", commit.as_deref().unwrap_or("unknown commit"));

    println!("cargo::rerun-if-changed=commit.txt");
    // Unlike HEAD itself, its log changes with each commit.
    if let Some(log) = git("rev-parse --git-path logs/HEAD").filter(|log| std::path::Path::new(log).exists())
    {
        println!("cargo::rerun-if-changed={log}");
    }
}

fn git(arguments: &str) -> Option<String> {
    let output = Command::new("git").args(arguments.split(' ')).output().ok()?;
    output.status.success().then(|| String::from_utf8_lossy(&output.stdout).trim().to_owned())
}
