#!/usr/bin/env python3
"""A large update that takes 35 s must get its turn. The first attempt is shorter, which only saves time."""
from itertools import chain, repeat

from harness import Cluster, main
from rivals import LARGE_PART, SLOW_PART, SMALL_RIVAL, expect_a_turn


def case(cluster: Cluster) -> None:
    expect_a_turn(cluster, f"{LARGE_PART}; {SLOW_PART}", SMALL_RIVAL, chain([10], repeat(25)), timeout=70)


main(case)
