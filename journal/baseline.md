# The baseline

Commit **72ce328** is the first whole version. On `scenarios/cost-per-write.toml` with `--cores-per-node 2 --store memory`,
2,560 in flight from three clients, it saves **about 315,000 writes/s with a p99 of 26 ms and a longest wait of 90 ms**
(medians of the six runs below, which have no fault). The hardware is that of [docs/performance.md](../docs/performance.md).

Each row is the baseline and then 6e8dee2, on an otherwise idle virtual machine, with the same scenario file.

| Measured for | Baseline: writes/s | p99, ms | Longest, ms | 6e8dee2: writes/s | p99, ms | Longest, ms | Ratio |
|---|---|---|---|---|---|---|---|
| 20 s | 331,682 | 25.5 | 83 | 366,602 | 18.2 | 59 | 1.11 |
| 20 s | 297,844 | 26.9 | 102 | 176,034 | 39.4 | 137 | 0.59 |
| 20 s | 287,438 | 25.6 | 106 | 241,954 | 35.1 | 81 | 0.84 |
| 10 s | 285,622 | 27.9 | 66 | 319,780 | 21.6 | 58 | 1.12 |
| 10 s | 335,681 | 24.2 | 64 | 328,331 | 21.9 | 48 | 0.98 |
| 10 s | 386,457 | 21.6 | 96 | 416,861 | 16.5 | 50 | 1.08 |

In the second and third rows the host withheld CPU from the machine: 73 and 40 CPU-seconds during the baseline's runs, and
312 and 117 during the newer commit's turns, which were three times as long and also ran JRaft. In the last three rows
no drill lost more than 7.

In the four calmer pairs the p99 is lower by 10 to 29%, and the longest wait is shorter. The gain in throughput, -2 to 12%,
lies inside the baseline's own range, so it is not established. [write-cost.md](write-cost.md) has what changed.
