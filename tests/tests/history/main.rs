//! The past, through HTTP and the command line.

mod changes;
mod decoded;
mod idle_deletes;
mod later_writes;
mod limited;
mod numbers;
mod purge;
mod purged_links;
mod snapshots;
mod tops;
mod turns;

use hexad_tests::Cluster;

/// What a command prints, or its complaint.
fn run(cluster: &Cluster, args: &[&str]) -> Result<String, String> {
    let output = cluster.hexad(&[args, &["--endpoint", cluster.url(1)]].concat());
    let text = |bytes| String::from_utf8(bytes).unwrap();
    if output.status.success() { Ok(text(output.stdout)) } else { Err(text(output.stderr)) }
}

fn update(cluster: &Cluster, text: &str) -> u64 {
    cluster.update(1, text).ok().commit()
}
