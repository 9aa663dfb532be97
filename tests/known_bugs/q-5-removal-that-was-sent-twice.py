#!/usr/bin/env python3
"""Reverts must undo a removal that was sent twice."""
from cases import answer, must, start_small
from harness import expect, main


def case(cluster):
    start_small(cluster)
    must(cluster.update("INSERT DATA { :s :p :o }"))
    commits = [must(cluster.update("DELETE DATA { :s :p :o }")).headers["Hexad-Commit"] for _ in range(2)]
    said = [cluster.hexad("revert", commit).stderr for commit in reversed(commits)]
    expect(answer(cluster, "SELECT ?o { :s :p ?o }") != [], f"neither revert brings the triple back: {said}")


main(case)
