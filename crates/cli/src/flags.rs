//! Default flags from a config file. The command line beats the environment, which beats the file.
//!
//! A key at the top applies to every command that has that flag. A key in a table, such as `[submit]`,
//! applies to that command alone.
//!
//! The file's flags are added to the command line, so they meet the same checks as any. One that cannot go with what
//! the user has said is left out, and so is one at the top that cannot go with the command's own table.

use anyhow::{Context, Result, bail, ensure};
use clap::builder::{BoolishValueParser, TypedValueParser, ValueParser};
use clap::error::ErrorKind;
use clap::parser::ValueSource;
use clap::{Arg, ArgMatches, Command};
use std::ffi::OsString;
use std::path::PathBuf;
use toml::{Table, Value};

const CONFIG_VARIABLE: &str = "GRIDWISE_CONFIG";

/// Flags that undo each other, though clap lets them go together. Whichever is said more directly holds.
const OPPOSITES: [[&str; 2]; 5] = [
    ["verify", "no_verify"],
    ["certify", "no_verify"],
    ["certificate", "no_verify"],
    ["resume", "no_save"],
    ["save_dir", "no_save"],
];

pub fn matches(command: Command) -> Result<ArgMatches> {
    let arguments: Vec<_> = std::env::args_os().collect();
    let path = config_path(&arguments);
    let read = |path: &PathBuf| {
        let read = || checked(&command, std::fs::read_to_string(path)?.parse()?);
        read().with_context(|| path.display().to_string())
    };
    let table = path.as_ref().map(read).transpose()?.unwrap_or_default();
    let mut line = Line { lenient: lenient(command.clone()), typed: arguments.clone(), arguments, at: 1 };
    let Ok(said) = line.lenient.clone().ignore_errors(true).try_get_matches_from(&line.typed) else {
        return Ok(command.get_matches());
    };
    let command = line.complete(command, &said, &[&table])?;
    Ok(command.try_get_matches_from(&line.arguments).unwrap_or_else(|error| {
        if let Some(path) = path.filter(|_| error.use_stderr() && line.arguments != line.typed) {
            eprintln!("note: some flags come from {}", path.display());
        }
        error.exit()
    }))
}

/// The file has to be found before clap runs, since it may supply required flags.
fn config_path(arguments: &[OsString]) -> Option<PathBuf> {
    let mut arguments = arguments.iter();
    while let Some(argument) = arguments.next() {
        if argument == "--config" {
            return arguments.next().map(PathBuf::from);
        }
        if let Some(path) = argument.to_str().and_then(|text| text.strip_prefix("--config=")) {
            return Some(path.into());
        }
    }
    std::env::var_os(CONFIG_VARIABLE).filter(|path| !path.is_empty()).map(PathBuf::from)
}

/// With its keys spelt as flags are.
fn checked(command: &Command, table: Table) -> Result<Table> {
    let entry = |(key, value): (String, Value)| match (value, command.find_subcommand(&key)) {
        (Value::Table(table), Some(inner)) => Ok((key, checked(inner, table)?.into())),
        (Value::Table(_), None) => bail!("`{key}` is not a command"),
        (value, _) => {
            let flag = format!("--{}", key.replace('_', "-"));
            ensure!(has_flag(command, &flag[2..]), "`{key}` is not a flag of `{}`", command.get_name());
            Ok((flag, value))
        }
    };
    table.into_iter().map(entry).collect()
}

fn has_flag(command: &Command, flag: &str) -> bool {
    command.get_arguments().any(|argument| argument.get_long() == Some(flag))
        || command.get_subcommands().any(|inner| has_flag(inner, flag))
}

/// It takes any value, so that no address is looked up and no bad value hides a conflict.
fn lenient(command: Command) -> Command {
    let any_value = |argument: Arg| match argument.get_action().takes_values() {
        true => argument.value_parser(ValueParser::os_string()),
        false => argument,
    };
    command.mut_args(any_value).mut_subcommands(lenient)
}

struct Line {
    lenient: Command,
    typed: Vec<OsString>,
    /// Those, with the file's flags so far.
    arguments: Vec<OsString>,
    /// Where the flags of the present command begin among the `typed`.
    at: usize,
}

impl Line {
    /// Adds the flags of this command and then of its subcommand. Later `tables` beat earlier ones.
    fn complete(&mut self, command: Command, said: &ArgMatches, tables: &[&Table]) -> Result<Command> {
        let end = self.arguments.len() - (self.typed.len() - self.at);
        // The words that closer tables have added, and the flags that they have settled.
        let (mut closer, mut settled) = (Vec::new(), Vec::new());
        for table in tables.iter().rev() {
            let (mut added, mut named) = (Vec::new(), Vec::new());
            for argument in command.get_arguments() {
                let id = argument.get_id().as_str();
                let flag = format!("--{}", argument.get_long().unwrap_or_default());
                let Some(value) = table.get(&flag).filter(|_| !settled.contains(&id)) else { continue };
                let words = words(argument, &flag, value, &command)?;
                named.push(id);
                if said.value_source(id).max(opposed(id, said)) <= Some(ValueSource::DefaultValue)
                    && self.allows(&[&closer[..], &words].concat())
                {
                    named.extend(opposites(id).filter(|_| !words.is_empty()));
                    added.extend(words);
                }
            }
            closer.extend(added);
            settled.extend(named);
        }
        self.arguments.splice(end..end, closer);
        let silence = |argument: Arg| match opposed(argument.get_id().as_str(), said) {
            Some(ValueSource::CommandLine) => argument.env(None),
            _ => argument,
        };
        let command = command.mut_args(silence);
        let Some((name, said)) = said.subcommand() else { return Ok(command) };
        let is_name = |&at: &usize| self.typed[at] == name && self.typed[at - 1] != "--config";
        let place = (self.at..self.typed.len()).find(is_name);
        let Some((inner, place)) = command.find_subcommand(name).zip(place) else { return Ok(command) };
        self.at = place + 1;
        let own = tables.last().and_then(|table| table.get(name)?.as_table());
        let inner = self.complete(inner.clone(), said, &Vec::from_iter(tables.iter().copied().chain(own)))?;
        Ok(command.mut_subcommand(name, |_| inner))
    }

    fn allows(&self, words: &[OsString]) -> bool {
        let arguments = [&self.typed[..self.at], words, &self.typed[self.at..]].concat();
        let parsed = self.lenient.clone().try_get_matches_from(arguments);
        !parsed.is_err_and(|error| error.kind() == ErrorKind::ArgumentConflict)
    }
}

fn opposites(id: &str) -> impl Iterator<Item = &str> {
    let pairs = OPPOSITES.into_iter().flat_map(|[one, other]| [(one, other), (other, one)]);
    pairs.filter(move |&(one, _)| id == one).map(|(_, other)| other)
}

/// Where its opposite was said, if it was.
fn opposed(id: &str, said: &ArgMatches) -> Option<ValueSource> {
    let is_on = |other: &&str| {
        said.ids().any(|id| id == other) && !matches!(said.try_get_one(other), Ok(Some(false)))
    };
    opposites(id).filter(is_on).filter_map(|other| said.value_source(other)).max()
}

fn words(argument: &Arg, flag: &str, value: &Value, command: &Command) -> Result<Vec<OsString>> {
    let text = match value {
        Value::Array(values) => {
            let each = values.iter().map(|value| words(argument, flag, value, command));
            return Ok(each.collect::<Result<Vec<_>>>()?.concat());
        }
        Value::String(text) => text.clone(),
        other => other.to_string(),
    };
    if argument.get_action().takes_values() {
        return Ok(vec![format!("{flag}={text}").into()]);
    }
    let is_on = BoolishValueParser::new().parse_ref(command, Some(argument), text.as_ref());
    let Ok(is_on) = is_on else {
        bail!("in the config, {flag} of `{}` is true or false", command.get_name())
    };
    Ok(Vec::from_iter(is_on.then(|| flag.into())))
}
