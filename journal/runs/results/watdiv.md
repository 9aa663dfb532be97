WatDiv: three rounds, each the median of seven queries, in ms. The runs used scripts/time-queries as of f6f012b.

| | rows of the seven | hexad d49fba2 | baseline | Virtuoso | QLever |
| --- | --- | --- | --- | --- | --- |
| C1 | 147 | 5.6, 5.3, 6.1 | 15.2, 14.3, 15.2 | 5.2, 7.0, 5.6 | 53.7, 52.7, 65.0 |
| C2 | 28 | 3.1, 3.6, 3.9 | 5.2, 4.8, 5.7 | 9.9, 11.6, 11.1 | 77.1, 72.2, 91.7 |
| C3 | 6,032,943 | 47.2, 52.0, 53.6 | 62.9, 60.8, 68.7 | 4,029, 3,855, 3,902 | 294, 261, 260 |
| F1 | 4 | 0.7, 0.8, 0.9 | 1.5, 1.5, 1.8 | 0.9, 1.0, 0.8 | 21.6, 21.1, 22.9 |
| F2 | 63 | 1.0, 1.1, 1.2 | 1.4, 1.2, 1.6 | 1.9, 1.8, 1.7 | 53.3, 41.0, 55.1 |
| F3 | 39 | 0.6, 0.7, 0.9 | 1.3, 1.1, 1.3 | 1.5, 1.3, 1.2 | 28.0, 24.4, 26.3 |
| F4 | 164 | 1.5, 1.5, 1.8 | 5.3, 4.9, 6.3 | 2.3, 2.0, 1.7 | 96.4, 100, 111 |
| F5 | 269 | 1.0, 1.0, 1.1 | 1.0, 1.1, 1.1 | 1.5, 1.4, 1.0 | 31.1, 24.7, 30.7 |
| IL-1-5 | 72,337 | 4.8, 4.7, 5.5 | 6.7, 5.7, 6.6 | 69.6, 56.3, 55.9 | 98.7, 118, 129 |
| IL-1-8 | 14,214 | 5.5, 4.9, 7.0 | 7.2, 7.5, 8.4 | 44.9, 85.6, 41.7 | 290, 292, 329 |
| IL-2-5 | 140,039 | 6.8, 5.7, 6.8 | 8.1, 11.9, 8.6 | 115, 110, 114 | 88.1, 104, 102 |
| IL-2-8 | 5,923 | 2.8, 2.7, 3.8 | 3.3, 3.9, 3.3 | 29.5, 29.0, 26.8 | 149, 139, 166 |
| L1 | 28 | 0.7, 0.7, 1.0 | 0.7, 1.0, 0.8 | 0.6, 0.7, 0.6 | 12.0, 12.0, 13.4 |
| L2 | 830 | 0.8, 0.8, 1.0 | 1.0, 1.2, 1.0 | 1.3, 1.5, 1.3 | 6.3, 5.8, 6.4 |
| L3 | 351 | 0.6, 0.6, 0.7 | 0.6, 0.7, 0.7 | 0.6, 0.7, 0.6 | 6.4, 5.7, 7.3 |
| L4 | 820 | 0.8, 0.8, 1.0 | 0.7, 0.9, 0.8 | 1.2, 1.1, 1.1 | 5.6, 4.9, 5.8 |
| L5 | 1,914 | 1.2, 1.1, 1.2 | 1.0, 1.1, 1.1 | 1.8, 2.0, 1.8 | 10.8, 10.0, 12.5 |
| S1 | 36 | 0.9, 0.9, 1.0 | 0.6, 0.9, 0.7 | 0.9, 1.1, 0.9 | 206, 192, 224 |
| S2 | 255 | 0.6, 0.7, 0.7 | 0.7, 0.8, 0.7 | 0.9, 1.0, 0.9 | 11.3, 9.6, 10.4 |
| S3 | 0 | 0.5, 0.6, 0.6 | 0.6, 0.6, 0.6 | 0.7, 0.7, 0.7 | 12.5, 10.9, 13.5 |
| S4 | 25 | 0.7, 0.7, 0.7 | 0.8, 1.0, 0.9 | 0.8, 0.7, 0.6 | 8.6, 7.6, 7.7 |
| S5 | 0 | 0.4, 0.5, 0.5 | 0.7, 0.7, 0.6 | 0.7, 0.7, 0.6 | 9.8, 9.3, 9.6 |
| S6 | 94 | 0.6, 0.6, 0.6 | 0.8, 0.7, 0.6 | 0.9, 0.8, 0.8 | 9.7, 9.3, 10.4 |
| S7 | 0 | 0.4, 0.4, 0.4 | 0.4, 0.5, 0.4 | 0.6, 0.4, 0.4 | 12.6, 10.9, 13.7 |
| **geometric mean** | | **1.36, 1.39, 1.58** | **1.81, 1.95, 1.89** | **3.34, 3.37, 3.01** | **30.4, 28.3, 32.5** |
