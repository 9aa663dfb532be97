# What the independent tests of the second fixes found

Each fix stayed, since the bug before it lost data or gave a wrong answer. Their remainders have been fixed since, and each is told with its bug:
among them [four regressions of df4a536d](X21-replaced-or-rewritten.md), and [a false 409 since 3070c080](large-update-conflicts-with-itself.md).
