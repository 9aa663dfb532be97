#!/usr/bin/env python3
"""An old disk that has heard of a hub's erasure, and is then recovered alone, must find its triples by that number."""
from erased_hub import recover_old_disk
from harness import main

main(lambda cluster: recover_old_disk(cluster, set(), {b"Spo"}, {b"Ops", b"Osp"}))
