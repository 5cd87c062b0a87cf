//! One file a command. Each has an `Args` and a `run`; an error that it returns is printed by `main`.

use crate::exit::Exit;

/// Declares each command's variant and its dispatch from one line.
macro_rules! commands {
    ($($(#[$when:meta])? $variant:ident => $module:ident,)*) => {
        #[derive(clap::Subcommand)]
        pub enum Command {
            $($(#[$when])? $variant(Box<$module::Args>),)*
        }

        impl Command {
            pub fn run(self) -> anyhow::Result<Exit> {
                match self {
                    $($(#[$when])? Self::$variant(args) => $module::run(*args),)*
                }
            }
        }
    };
}

#[cfg(feature = "lab")]
mod bench;
mod cancel;
mod check;
mod compare;
mod completions;
mod curve;
mod estimate;
mod export;
mod forget;
mod generate;
mod import;
mod init;
#[cfg(feature = "lab")]
mod lab;
mod machine;
mod may_wipe;
mod outputs;
mod peer;
mod peers;
mod plan;
mod priority;
mod recover;
mod restore;
mod result;
mod resume;
mod saves;
#[cfg(feature = "lab")]
mod sim;
mod site;
mod solve;
mod status;
mod submit;
mod user;
mod what_if;

commands! {
    Import => import,
    Generate => generate,
    Solve => solve,
    Saves => saves,
    Estimate => estimate,
    Check => check,
    WhatIf => what_if,
    Compare => compare,
    Curve => curve,
    Plan => plan,
    Init => init,
    User => user,
    Machine => machine,
    Site => site,
    Peer => peer,
    Peers => peers,
    MayWipe => may_wipe,
    Submit => submit,
    Status => status,
    Result => result,
    Priority => priority,
    Cancel => cancel,
    Resume => resume,
    Forget => forget,
    Export => export,
    Restore => restore,
    Recover => recover,
    #[cfg(feature = "lab")]
    Lab => lab,
    #[cfg(feature = "lab")]
    Bench => bench,
    Completions => completions,
    Outputs => outputs,
    #[cfg(feature = "lab")]
    Sim => sim,
}
