#!/usr/bin/env python3
"""An old disk that has heard of a hub's erasure, and has lost its object side, must be recovered from its subject side."""
from erased_hub import recover_old_disk
from harness import main

main(lambda cluster: recover_old_disk(cluster, {b"Ops", b"Osp", b"Pos"}))
