//! `hexad generate` and `hexad bench` without the engine, for measuring another store.

use clap::Parser;
use hexad_bench::{BenchArgs, GenerateArgs};

#[derive(Parser)]
enum Command {
    Generate(GenerateArgs),
    Bench(Box<BenchArgs>),
}

fn main() -> anyhow::Result<()> {
    match Command::parse() {
        Command::Generate(args) => args.run(),
        Command::Bench(args) => args.run(),
    }
}
