# One binary, two packages

**The problem.** The only way to install hexad was to compile it, which takes minutes on 32 cores.

**The options.** maturin and cargo-deb are the usual tools. We did not try them: maturin runs a build of its own, and the whole-program build is CI's longest single thread.
`wheel pack` and `dpkg-deb` wrap the binary that `cargo build --release` has left, and that `tests/machines.sh` tests. The wheel's tag is the highest version of glibc that the binary names: 2.34 on Debian 12.

**Decisions.** The version carries the commit's time, or pip and apt would take every build for 0.1.0. The package restarts nothing, since an upgrade of all machines at once would stop the cluster.

**Not checked.** No container engine was at hand, so the Dockerfile has never been built, or even parsed by one, and its base images were not pulled.
Outside a container, on Debian 12 as in the image, its command ran a node from a cluster's file with `HEXAD_ID` as its whole environment, took a write, and stopped with 0 on SIGTERM. That was as root, on loopback.
The binary needs only libc, libm and libgcc_s. The packaged unit differs from the one that `tests/systemd.sh` runs only in the binary's path, and was not started under systemd.

## Version 0.3.0

The wheel and the Debian package were built from 41ee8539, and each was installed outside the checkout. With each, the tutorial and the clients' recipes ran as they are printed.
So did the main job, for 20 s on six nodes with 10 million triples. It kept all limits, and none of 4,651 and 4,703 checked answers was wrong.
