use crate::exit::Exit;

pub use lab::Bench as Args;

pub fn run(args: Args) -> anyhow::Result<Exit> {
    Ok(if args.run()? { Exit::Done } else { Exit::CheckFailed })
}
