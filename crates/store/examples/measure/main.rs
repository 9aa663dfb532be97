//! Measures one shard on one core, on any graph.
//!
//! ```text
//! hexad generate --triples 100M | cargo run --release -p hexad-store --example measure -- build DIR SHARDS
//! cargo run --release -p hexad-store --example measure -- read DIR SHARDS MEMORY_MIB
//! cargo run --release -p hexad-store --example measure -- live DIR SHARDS MEMORY_MIB
//! ```
//!
//! `build` writes the first of `SHARDS` shards and reports its size. `read` times seeks and look-ups on it.
//! `live` writes to a copy, times that, and then times the same reads through all of its layers.

mod build;
mod read;
mod write;

use hexad_model::{BUCKETS, Bucket, Format, ShardId};
use hexad_runtime::Env;
use hexad_store::{Cache, ShardStore};

type Result<T> = std::result::Result<T, Box<dyn std::error::Error>>;

fn main() -> Result<()> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [mode, folder, shards, memory_mib @ ..] = arguments.as_slice() else {
        return Err("usage: measure build|read|live DIR SHARDS [MEMORY_MIB]".into());
    };
    let memory_mib: usize = memory_mib.first().map_or(Ok(8192), |text| text.parse())?;
    let shard = ShardId { start: 0, end: (BUCKETS / shards.parse::<usize>()?) as Bucket };
    let env = Env::offline(1, folder, memory_mib << 20)?;
    env.disk.format().raise(Format::NEWEST);
    let cache = Cache::new(&env.memory);
    if mode == "build" {
        env.disk.remove_dir("loaded")?;
    }
    let store = ShardStore::open(&env, "loaded", shard, &cache)?;
    match mode.as_str() {
        "build" => build::build(&env, &store),
        "read" => read::measure(&store, &cache),
        "live" => {
            let live = write::write_to_copy(&env, &store, &cache)?;
            drop(store);
            read::measure(&live, &cache)
        }
        _ => Err(format!("{mode} is not build, read or live").into()),
    }
}
