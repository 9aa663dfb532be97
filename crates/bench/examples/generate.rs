//! `hexad generate` by itself, for a machine that only needs data.

use clap::Parser;

#[derive(Parser)]
struct Command {
    #[command(flatten)]
    args: hexad_bench::GenerateArgs,
}

fn main() -> anyhow::Result<()> {
    Command::parse().args.run()
}
