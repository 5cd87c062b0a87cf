//! Default flags from a config file. The command line beats the environment, which beats the file.
//!
//! A key at the top applies to every command that has that flag. A key in a table, such as `[submit]`,
//! applies to that command alone.

use anyhow::{Context, Result, bail, ensure};
use clap::Command;
use std::path::PathBuf;
use toml::{Table, Value};

pub const CONFIG_VARIABLE: &str = "GRIDWISE_CONFIG";

pub fn with_config_file(command: Command) -> Result<Command> {
    let Some(path) = config_path() else { return Ok(command) };
    let apply_file = || apply(command, &std::fs::read_to_string(&path)?.parse()?);
    apply_file().with_context(|| path.display().to_string())
}

/// The file has to be found before clap runs, since it may supply required flags.
fn config_path() -> Option<PathBuf> {
    let mut arguments = std::env::args_os();
    while let Some(argument) = arguments.next() {
        if argument == "--config" {
            return arguments.next().map(PathBuf::from);
        }
        if let Some(path) = argument.to_str().and_then(|text| text.strip_prefix("--config=")) {
            return Some(path.into());
        }
    }
    std::env::var_os(CONFIG_VARIABLE).map(PathBuf::from)
}

fn apply(mut command: Command, table: &Table) -> Result<Command> {
    for (key, value) in table.iter().filter(|(_, value)| !value.is_table()) {
        let flag = key.replace('_', "-");
        ensure!(has_flag(&command, &flag), "`{key}` is not a flag of `{}`", command.get_name());
        command = set_default(command, &flag, &words(value));
    }
    for (name, table) in table.iter().filter_map(|(name, value)| Some((name, value.as_table()?))) {
        let Some(inner) = command.find_subcommand(name) else { bail!("`{name}` is not a command") };
        let inner = apply(inner.clone(), table)?;
        command = command.mut_subcommand(name, |_| inner);
    }
    Ok(command)
}

fn has_flag(command: &Command, flag: &str) -> bool {
    command.get_arguments().any(|argument| argument.get_long() == Some(flag))
        || command.get_subcommands().any(|inner| has_flag(inner, flag))
}

fn set_default(command: Command, flag: &str, values: &[String]) -> Command {
    command
        .mut_args(|argument| match argument.get_long() == Some(flag) {
            true => argument.required(false).default_values(values.to_vec()),
            false => argument,
        })
        .mut_subcommands(|inner| set_default(inner, flag, values))
}

fn words(value: &Value) -> Vec<String> {
    match value {
        Value::Array(values) => values.iter().flat_map(words).collect(),
        Value::String(text) => vec![text.clone()],
        other => vec![other.to_string()],
    }
}
