//! What a call costs over loopback: `cargo run --release -p hexad-runtime --example transport`.
//!
//! Both nodes run in this process, so the CPU time is that of a request and its reply at both ends.

use std::time::{Duration, Instant};

use bytes::Bytes;
use hexad_model::{NodeId, Result};
use hexad_runtime::{Env, EnvConfig, Message, TrafficClass};
use serde::{Deserialize, Serialize};

const ROUND: Duration = Duration::from_secs(2);

#[derive(Serialize, Deserialize)]
struct Payload(Bytes);

impl Message for Payload {
    const NAME: &'static str = "payload";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Query;
    type Reply = ();
}

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<()> {
    let folder = tempfile::tempdir()?;
    let start = |node: NodeId| {
        let (listen, folder) = ("127.0.0.1:0".to_owned(), folder.path().join(node.to_string()));
        Env::start(EnvConfig {
            node,
            cluster: String::new(),
            listen,
            folder,
            memory_bytes: 128 << 20,
            tls: None,
        })
    };
    let (one, two) = (start(1).await?, start(2).await?);
    one.net.set_address(2, &two.net.address(2).expect("it is listening"));
    two.net.handle(async |_, _: Payload| Ok(()));

    println!("bytes\tcallers\tcalls/s\tMB/s\tCPU µs/call");
    for (bytes, callers) in [(100, 1), (100, 8), (100, 256), (64 << 10, 8), (1 << 20, 8)] {
        let (end, cpu_before) = (Instant::now() + ROUND, cpu_time()?);
        let caller = |_| {
            let (net, payload) = (one.net.clone(), Bytes::from(vec![7; bytes]));
            one.tasks.spawn(async move {
                let mut calls = 0;
                while Instant::now() < end {
                    net.call(2, Payload(payload.clone())).await?;
                    calls += 1;
                }
                Result::<u32>::Ok(calls)
            })
        };
        let calls =
            f64::from(futures::future::try_join_all((0..callers).map(caller)).await?.iter().sum::<u32>());
        let (rate, cpu_us) =
            (calls / ROUND.as_secs_f64(), (cpu_time()? - cpu_before).as_micros() as f64 / calls);
        println!("{bytes}\t{callers}\t{rate:.0}\t{:.0}\t{cpu_us:.1}", rate * bytes as f64 / 1e6);
    }
    Ok(())
}

/// User and system time, which Linux counts in hundredths of a second.
fn cpu_time() -> Result<Duration> {
    let stat = std::fs::read_to_string("/proc/self/stat")?;
    let ticks: u64 = stat.split(' ').skip(13).take(2).filter_map(|field| field.parse::<u64>().ok()).sum();
    Ok(Duration::from_millis(ticks * 10))
}
