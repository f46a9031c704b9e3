# Full copies: resuming and pacing

## The problem

A lost rack makes 135 GB of copies due at once. They share links and disks with live writes, each of which waits for
its slowest replica. Unpaced, they raised the p99 of writes 1.9 times in the emulator and 4 times on real processes.
And a 2 GB copy takes long enough that its sender or receiver may die on the way.

## Resuming by content

Resuming at an offset needs the same snapshot, and a RocksDB snapshot does not outlive its process. Resuming at a key
mixes rows of two log positions, which logical writes cannot repair. Neither was built.

Instead the receiver keeps what has arrived in a file. On a later attempt both ends cut their bytes into chunks whose
ends depend on the content, and the sender replaces those that the receiver has with references. That works from any
replica, at any later index and for both stores, and neither store has any code for it. A first attempt hashes nothing.
The price is that the receiver writes each byte twice, and that a resumed attempt reads and imports from the start.

On real processes, with writes going on, the sender of a 2,003 MB copy was killed at 670 MB and the receiver at
1,366 MB. The restarted receiver fetched 635 MB.

## Pacing

Copies move in 32 KB pieces, evenly spaced, against the receiver's credit. Each node has one rate. In windows of at
least 100 ms it compares the 97th percentile of its own commits with a baseline, taken from windows in which copies were
idle or at their floor of 4 MB/s. A window is *high* if it is over 1.3 times the baseline plus 0.1 ms.

The emulator: `sim scenarios/rebuild-a-rack.toml`, seed 1, one run each. Without the fault the p99 is 3.33 ms. The aim
is at most 1.5 times that, and the scenario allows 300 s.

| Rule | Write p99 | Ratio | Whole after |
|---|---|---|---|
| No pacing (`--set pacing=false`) | 6.24 ms | 1.88 | 130 s |
| A: fall 20% after each high window, else rise 10%; the baseline is a median | 3.87 ms | 1.16 | 273 s |
| B: fall 15% after two high windows, else rise; the baseline is an upper value | 4.83 ms | 1.45 | 214 s |
| B with 1.2 in place of 1.3 | 4.86 ms | 1.46 | 243 s |
| **C: B, but hold after the first high window** | 4.48 ms | 1.35 | 245 s |
| C, rising 5% | 4.35 ms | 1.31 | 281 s |

Real processes: `bench/rebuild/run`, three nodes with the disk store, 225 copies, 400 Mbit/s links and 1,000 writes a
second, one run each. The nodes shared one disk, and a machine with a load average of 50 to 100 on 32 cores, so the
latencies are noisy. The aim is a p99 within 2 times, with 60% of the link in use.

| Rule | State (largest partition) | p99 before / during / after | Ratio to before | Link used |
|---|---|---|---|---|
| No pacing | 1 GB (0.4) | 9.1 / 42.3 / 9.9 ms | 4.6 | 84% |
| A | 1 GB (0.4) | 11.0 / 24.7 / 12.0 ms | 2.2 | 31% |
| B | 2 GB (0.4) | 12.5 / 27.7 / 15.7 ms | 2.2 | 68% |
| No pacing | 4 GB (2) | 18.8 / 75.4 / 21.9 ms | 4.0 | 91% |
| B | 4 GB (2) | 15.1 / 25.4 / 14.6 ms | 1.7 | 85% |
| **C** | 4 GB (2) | 10.8 / 27.4 / 13.5 ms | 2.5 | 80% |

C is in use: it leaves room under both of the emulator's limits, and keeps the link busy on a noisy machine.

**The real p99 misses its aim.** It stayed at 25 to 28 ms under every rule, even at 31% of the link, so the rate is
probably not what sets it. The rebuilt node's cold JVM and the shared disk are the suspects; neither was isolated. The
script's default of 20 GB needs 80 GB of disk, and has not been run.

On an idle virtual machine with 8 cores, rule C with 4 GB (2) gave 2.4 / 12.9 / 275 ms, a ratio of 5.3, with 94% of the link in use. So the noise had been hiding the miss, not
causing it. The pace's tolerance is evidently too loose for a 2 ms baseline. The 275 ms just after the rebuild is unexplained. Killing the sender and then the receiver resumed the copy.

## Wrong guesses

- Rule A looked best in the emulator, whose latencies hardly vary. On a busy machine a window is often high by chance,
  and A left two thirds of the link idle for no gain.
- A lower tolerance was expected to lower B's p99. It only made the rebuild slower. The tail came from still rising
  after the first high window.

## Limits

Only a primary measures latency. A node that leads nothing, such as one that was just wiped, is paced only by its
senders.
