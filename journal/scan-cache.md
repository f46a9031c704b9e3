# Scans on the disk store

## The problem

With full inboxes the default store gave 16,000 to 28,500 writes/s on three nodes of two cores. Nearly every append opened a RocksDB iterator to
find the oldest message, and every list opened another. An iterator also steps over deleted rows, so a queue that had lost 500,000 held up other keys
for over a second. The aim was 75,000 writes/s at a p99 of 20 ms, with the gain in the framework and the inbox unchanged.

## What was chosen

A primary keeps *windows*: ranges of a group that it has scanned, with their rows. Applying a change updates the window that holds its key.

- A window lies above the unwritten changes, not under them. Under them, a queue's pop would still step over the deletes on the heap.
- An empty range is worth keeping. That is what makes deleted rows free.
- A scan that runs off a window fetches 4, 12, 28 and then 32 rows more than it wants. A first scan fetches none, so a group that is scanned once pays only for a copy.
- A window ends at the next row that exists, not at the last one visited. Otherwise the inbox's next scan, which starts one id further, would not touch it.
- A list names the newest id as its bound, so each append would fall above the window. On the second such miss the window is extended upwards to the next row, if any.

Not built: a bitmap of old ids in the inbox, which helps only the inbox; and a cache of the newest rows alone, which leaves the oldest.

## Each change by itself

Three nodes of two cores and one disk, on an otherwise idle 32-core machine: 6,000 inboxes of 1,000 messages, the usual mix, 2,048 calls in flight,
12 s after 20 s of warm-up. **One run each**, and the rate swings by a third from second to second, so only the first step is beyond noise.

| | Writes/s | p99, ms | Longest, ms |
|---|---|---|---|
| [Only the primary runs a write](primary-only.md) | 49,388 | 158 | 297 |
| And windows | 102,483 | 61 | 154 |
| And applies that gather for 20 ms | 97,190 | 79 | 205 |
| And write-backs of 256 KB, not 1 MB, with no scan for a group's highest key before its ninth short-lived row | 112,394 | 48 | 86 |

The last step was two changes, measured only together. With it, plain appends gave 216,822 writes/s, against 175,225 to 236,270 before.
After 500,000 deletes in a queue, a pop took 6 ms through the gateway and other keys waited 3 ms at the median, on a busy machine.

## Against the release

The whole of `scenarios/full-inboxes.toml`, once each, in one sitting. The host took a little more processor time from the release's run.

| | Writes/s | p99, ms |
|---|---|---|
| 6bfe78a, 2,048 in flight | 25,443 | 326 |
| 48e6568, the same | 85,728 | 62 |
| 48e6568, offered 100,000 calls a second for 60 s | 75,017 | 80 |

Its closed run is below the table above, and stayed near 40,000 for six seconds. Other changes to the worker's queue came in between, and one run
cannot tell them from noise.

## The p99 is missed

In an earlier run at that rate, with less warm-up, the last variant kept up except for a spell of a few seconds at 56,000. The backlog made the p99 3.5 s. The
closed runs dip likewise. I take the spells for compactions, which all six stores start at about the same time, on one disk and on the cores
that serve calls; that is not proven.

| Tried | Result |
|---|---|
| Lowest priority for RocksDB's threads | The same dip, and a p99 of 3.6 s. |
| RocksDB's rate limiter at 40 MB/s a loop, also with that priority; one loop at 80 MB/s | No figures: all three runs timed out after 300 s, while the machine's host was overloaded. |

A limiter is the next thing to try. It also slows flushes, on which copies and restarts wait, so it must follow the rate of writes.
No physical limit has been shown.

[The next attempt](disk-store-tail.md) found other causes. Before it, `checks/bench/stores/shapes` gave 137,137 writes/s for queues (p99 20 ms), 148,898 for counters (31) and 63,502 for conversations (26), on an idle machine and with two loops a node.
