//! Measures the log alone, over real sockets and files, with all nodes in this process.
//!
//! ```text
//! cargo run --release -p hexad-log --example commits -- FOLDER NODES TRIPLES_PER_SECOND [DIRECT_FEEDS_MAX]
//! ```
//!
//! For ten seconds it writes transactions of 500 triples and 100 new terms, and reads 1,000 snapshots a
//! second, all open loop. After each read it waits, as a query would, until a random replica has that commit.

use std::sync::Arc;
use std::time::Duration;

use hexad_log::{Log, LogConfig, Outcome, Record, Write};
use hexad_model::{
    BUCKETS, Commit, Id, Member, NodeId, Placement, Quad, Replica, Shard, ShardId, TermKind, TermList,
    TermParts,
};
use hexad_runtime::{Env, EnvConfig, Random};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until};

const RUN: Duration = Duration::from_secs(10);
const TRIPLES: u64 = 500;
const NEW_TERMS: u64 = 100;
const READS_PER_SECOND: f64 = 1000.0;
const PORT: u16 = 13_900;

struct Node {
    env: Env,
    log: Log,
    through: watch::Receiver<Commit>,
}

#[derive(Default)]
struct Samples {
    writes: Vec<Duration>,
    reads: Vec<Duration>,
    waits: Vec<Duration>,
    failures: Vec<String>,
}

#[tokio::main(worker_threads = 8)]
async fn main() {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let number = |position: usize| arguments.get(position).map(|text| text.parse::<u32>().expect("a number"));
    let (count, rate) = number(1).zip(number(2)).expect("FOLDER NODES TRIPLES_PER_SECOND");
    let mut config = LogConfig::new(placement(count));
    config.direct_feeds_max = number(3).map_or(config.direct_feeds_max, |most| most as usize);
    let folder = tempfile::tempdir_in(&arguments[0]).expect("the folder exists");
    let mut nodes = Vec::new();
    for member in config.founding.members() {
        nodes.push(start(member, &config, folder.path()).await);
    }
    while nodes[0].log.read_commit().await.is_err() {}
    sleep(Duration::from_secs(5)).await;

    let (nodes, samples) = (Arc::new(nodes), Arc::new(Mutex::new(Samples::default())));
    let traffic = || nodes.iter().map(|node| node.env.net.traffic()).collect::<Vec<_>>();
    let before = traffic();
    let writes = arrivals(&nodes, f64::from(rate) / TRIPLES as f64, |node, at| {
        write(node, at, nodes.clone(), samples.clone())
    });
    let reads = arrivals(&nodes, READS_PER_SECOND, |node, at| read(node, at, nodes.clone(), samples.clone()));
    tokio::join!(writes, reads);
    let sent: Vec<u64> =
        traffic().iter().zip(before).map(|(now, then)| now.messages_sent - then.messages_sent).collect();
    sleep(Duration::from_secs(1)).await;

    let Samples { writes, reads, waits, failures } = std::mem::take(&mut *samples.lock());
    let log_bytes = nodes[0].log.status().disk_bytes / (writes.len() as u64 * TRIPLES).max(1);
    for (name, mut times) in [("write", writes), ("read_commit", reads), ("wait for replica", waits)] {
        times.sort_unstable();
        let at = |share: f64| times.get((times.len() as f64 * share) as usize).copied().unwrap_or_default();
        println!("{name:17} {:6} done, p50 {:9.2?}, p99 {:9.2?}", times.len(), at(0.5), at(0.99));
    }
    let (all, busiest) =
        (sent.iter().sum::<u64>() / RUN.as_secs(), sent.iter().max().unwrap() / RUN.as_secs());
    println!(" {log_bytes} log bytes a triple; {all} messages/s, {busiest} from the busiest node");
    println!("{} failed {:?}", failures.len(), failures.first().map_or("", String::as_str));
    nodes.iter().for_each(|node| node.env.shutdown());
}

fn placement(count: u32) -> Placement {
    let member = |id: NodeId| Member {
        id,
        zone: (id % 3).to_string(),
        peer_address: format!("127.13.{}.{}:{PORT}", id / 250, id % 250 + 1),
        http: String::new(),
        voter: id < if count < 15 { 3 } else { 5 },
        memory_bytes: 1 << 30,
    };
    let boundary = |index: u32| (index * BUCKETS as u32 / (count / 3)) as u16;
    let shard = |index: u32| Shard {
        id: ShardId { start: boundary(index), end: boundary(index + 1) },
        replicas: (3 * index..3 * index + 3).map(|node| Replica { node, serving: true }).collect(),
    };
    Placement::new((0..count / 3 * 3).map(member).collect(), (0..count / 3).map(shard).collect())
}

async fn start(member: &Member, config: &LogConfig, folder: &std::path::Path) -> Node {
    let env = Env::start(EnvConfig {
        node: member.id,
        cluster: "measure".into(),
        listen: member.peer_address.clone(),
        folder: folder.join(member.id.to_string()),
        memory_bytes: 1 << 30,
        tls: None,
    });
    let env = env.await.expect("the address is free");
    let log = Log::start(env.clone(), config.clone()).await.expect("the folder is new");
    let (sender, through) = watch::channel(0);
    let mut feed = log.follow(config.founding.shards()[member.id as usize / 3].id, 0);
    let replica = async move {
        while let Ok(tick) = feed.next().await {
            sender.send_replace(tick.through);
        }
    };
    env.tasks.spawn(replica).detach();
    Node { env, log, through }
}

/// Poisson arrivals at random nodes.
async fn arrivals<F>(nodes: &[Node], per_second: f64, task: impl Fn(usize, Instant) -> F)
where
    F: Future<Output = ()> + Send + 'static,
{
    let (random, end, mut next) = (Random::from_entropy(), Instant::now() + RUN, Instant::now());
    while per_second > 0.0 && next < end {
        sleep_until(next).await;
        let node = random.below(nodes.len() as u64) as usize;
        nodes[node].env.tasks.spawn(task(node, Instant::now())).detach();
        next += Duration::from_secs_f64(
            -((random.below(1 << 30) + 1) as f64 / f64::from(1 << 30)).ln() / per_second,
        );
    }
}

async fn write(node: usize, at: Instant, nodes: Arc<Vec<Node>>, samples: Arc<Mutex<Samples>>) {
    let Node { env, log, .. } = &nodes[node];
    let mut terms = TermList::default();
    for _ in 0..NEW_TERMS {
        terms.push_parts(TermParts::Iri(&format!("http://example.org/entity/{:016x}", env.random.u64())));
    }
    let old =
        |most| Id::stored(TermKind::Iri, env.random.below(BUCKETS as u64) as u16, env.random.below(most));
    let quad = |number| Quad {
        subject: Id::temporary(TermKind::Iri, 0, number % NEW_TERMS),
        predicate: old(2),
        object: old(5000),
        graph: Id::DEFAULT_GRAPH,
    };
    let inserts = (0..TRIPLES).map(quad).collect();
    let write = Write { looked_up_at: log.known_commit(), terms, inserts, ..Write::default() };
    match log.append(Record::Write(write), at + RUN).await {
        Ok(Outcome::Committed { .. }) => samples.lock().writes.push(at.elapsed()),
        other => samples.lock().failures.push(format!("{other:?}")),
    }
}

async fn read(node: usize, at: Instant, nodes: Arc<Vec<Node>>, samples: Arc<Mutex<Samples>>) {
    let point = match nodes[node].log.read_commit().await {
        Ok(point) => point,
        Err(error) => return samples.lock().failures.push(error.to_string()),
    };
    samples.lock().reads.push(at.elapsed());
    let (replica, asked) = (nodes[node].env.random.choose(&nodes).expect("there are nodes"), Instant::now());
    replica.log.expect(point.commit);
    let _ = replica.through.clone().wait_for(|&through| through >= point.commit).await.map(drop);
    samples.lock().waits.push(asked.elapsed());
}
