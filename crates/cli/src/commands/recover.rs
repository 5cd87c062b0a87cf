use crate::exit::Exit;
use crate::remote::Remote;
use crate::show;

/// Declare that the keepers which do not answer are gone for good, and choose new ones
///
/// Use it only once their disks are lost, or they have been shut down. Whatever only they held is lost, so a
/// job may show a worse tree than it did, until the search finds that again. Keepers that return later have no say.
/// It changes nothing while a quorum of the keepers answers.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    remote: Remote,
}

pub fn run(args: Args) -> anyhow::Result<Exit> {
    let recovery = args.remote.session(async |session| Ok(session.client.recover().await?))?;
    if args.remote.json {
        show::json(&recovery)?;
        return Ok(Exit::Done);
    }
    show::line(match recovery.was_needed {
        true if recovery.keepers.as_ref().is_some_and(|keepers| keepers.epoch == 1) => {
            "no peer that answers knows of any keepers, so they have founded a new fleet"
        }
        true => "recovered: the missing keepers are fenced off",
        false => "nothing to recover: a quorum of the keepers answers",
    })?;
    recovery.keepers.iter().try_for_each(show::keepers)?;
    Ok(Exit::Done)
}
