//! The least that a message can cost on this machine: a bare send, wake and receive over loopback, with no hexad in it.
//!
//! One thread calls many others, a few at a time, and pauses between rounds as a node of a large cluster does.

use std::io::{self, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::thread;
use std::time::Duration;

const MESSAGE_BYTES: usize = 500;
const CALLS: usize = 6_000;

fn main() -> io::Result<()> {
    for (peers, at_once, pause_us) in [(1, 1, 0), (400, 1, 500), (400, 10, 1_000)] {
        let mut sockets = (0..peers).map(|_| echoing_peer()).collect::<io::Result<Vec<_>>>()?;
        let (before_ns, mut message) = (cpu_ns()?, [0; MESSAGE_BYTES]);
        for _ in 0..CALLS / peers {
            for round in sockets.chunks_mut(at_once) {
                round.iter_mut().try_for_each(|socket| socket.write_all(&message))?;
                round.iter_mut().try_for_each(|socket| socket.read_exact(&mut message))?;
                thread::sleep(Duration::from_micros(pause_us));
            }
        }
        let message_us = (cpu_ns()? - before_ns) / 1e3 / (2 * CALLS) as f64;
        println!("{peers} peers, {at_once} at a time: {message_us:.1} µs of CPU for a message");
        // Their threads stay, so that their time stays in the sum.
        std::mem::forget(sockets);
    }
    Ok(())
}

fn echoing_peer() -> io::Result<TcpStream> {
    let listener = TcpListener::bind("127.0.0.1:0")?;
    let (ours, (mut theirs, _)) = (TcpStream::connect(listener.local_addr()?)?, listener.accept()?);
    ours.set_nodelay(true)?;
    theirs.set_nodelay(true)?;
    thread::spawn(move || {
        let mut message = [0; MESSAGE_BYTES];
        while theirs.read_exact(&mut message).and_then(|()| theirs.write_all(&message)).is_ok() {}
    });
    Ok(ours)
}

/// Of all threads of this process.
fn cpu_ns() -> io::Result<f64> {
    let of_thread = |thread: io::Result<std::fs::DirEntry>| {
        let text = std::fs::read_to_string(thread?.path().join("schedstat"))?;
        text.split(' ').next().unwrap_or_default().parse::<f64>().map_err(io::Error::other)
    };
    std::fs::read_dir("/proc/self/task")?.map(of_thread).sum()
}
