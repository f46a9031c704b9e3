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

## After the second attempt

[busy-turns.md](busy-turns.md) has what changed. These alternate on an otherwise idle machine, for 20 s each, with 4,096 in flight from four clients.

| Baseline: writes/s | p99, ms | Longest, ms | 2af22fa: writes/s | p99, ms | Longest, ms | Ratio |
|---|---|---|---|---|---|---|
| 405,886 | 31.4 | 88 | 576,180 | 17.5 | 41 | 1.42 |
| 440,225 | 28.0 | 66 | 536,498 | 19.1 | 47 | 1.22 |
| 439,991 | 27.1 | 112 | 647,099 | 15.5 | 31 | 1.47 |

And against c313e4b, version 0.1.0, for 12 s each. It had 2,560 in flight, and dfde216 had 4,800, which was too many for the p99. JRaft ran just before each of the newer runs.

| 0.1.0: writes/s | p99, ms | dfde216: writes/s | p99, ms | Ratio | JRaft |
|---|---|---|---|---|---|
| 287,180 | 22.5 | 488,426 | 23.7 | 1.70 | 281,117 |
| 352,476 | 19.7 | 558,541 | 22.8 | 1.58 | 396,748 |
| 383,940 | 18.2 | 557,569 | 21.4 | 1.45 | 401,395 |
