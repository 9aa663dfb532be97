#!/usr/bin/env python3
"""A large update must get its turn beside other large updates that write what it reads, as it does beside small ones."""
from itertools import repeat

from harness import main
from rivals import LARGE_PART, LARGE_RIVAL, SLOW_PART, expect_a_turn


def case(cluster):
    expect_a_turn(cluster, f"{LARGE_PART}; {SLOW_PART}", LARGE_RIVAL, repeat(8), timeout=50)


main(case)
