#!/usr/bin/env python3
"""A keyed write must apply once, also if the clock of `hexad restore` is an hour fast. With CONTROL=1 that clock is right."""
import os
import shutil
import subprocess

from cases import must, start_small
from harness import IS_CONTROL, expect, main

FAST_CLOCK = """#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *now) {
  int failure = syscall(SYS_clock_gettime, clock, now);
  if (!failure && clock == CLOCK_REALTIME) now->tv_sec += 3600;
  return failure;
}
"""
WRITE, KEY = "INSERT DATA { [] a :Tube }", {"Idempotency-Key": "k"}


def case(cluster) -> None:
    library, backup = cluster.scratch / "clock.so", cluster.scratch / "backup"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, cluster.file("clock.c", FAST_CLOCK)], check=True)
    start_small(cluster)
    must(cluster.update(WRITE, headers=KEY))
    cluster.hexad("backup", backup, check=True)
    cluster.down()
    shutil.rmtree(cluster.dir)
    start_small(cluster)
    cluster.hexad("restore", backup, env={**os.environ, "LD_PRELOAD": "" if IS_CONTROL else str(library)}, check=True)
    must(cluster.update(WRITE, headers=KEY))
    tubes = cluster.rows("SELECT * { ?s a :Tube }")
    expect(len(tubes) == 1, "the repeat is applied again")


main(case)
