#!/usr/bin/env python3
"""A large update must get its turn although most of its time passes before its first changes."""
from itertools import repeat

from harness import main
from rivals import LARGE_PART, SLOW_PART, SMALL_RIVAL, expect_a_turn


def case(cluster):
    expect_a_turn(cluster, f"{SLOW_PART}; {LARGE_PART}", SMALL_RIVAL, repeat(8), timeout=50)


main(case)
