# What direct writes and borrowed turns assume

A model that wrote neither read them against `open(2)` and `write(2)`, the JDK's `FileChannelImpl`, and Netty's event loop,
and then tried what the texts left open. The runs were on Linux 7.3, with JDK 17 and 25, on two cores of a busy machine.

## Faults

| Fault | Fix |
|---|---|
| Some file systems in user space accept `O_DIRECT` at the open and refuse each write. On libfuse's own `passthrough` the first write failed, so the log would have retried for ever. fuse-overlayfs [had the same flaw](https://github.com/containers/fuse-overlayfs/pull/168). | A real write to a scratch file decides (17a52e8). |
| With a fault file the log was an ordinary file, so no drill or audit ran the direct writes. | It is direct there too (6b43f53). Reading what each write replaces took a write from 290 to 527 µs, so that is read 256 KB ahead. |

## What held

| Assumption | Trial |
|---|---|
| A write with `O_DSYNC` empties the device's cache. | 5,064 writes on a loop device made 5,132 flushes on ext4 and on XFS, and 20,248 on Btrfs. |
| A read through the page cache sees a direct write, although `open(2)` advises against the mixture. | None of 5,000 was stale, beside a thread that kept reading the same blocks: ext4 with blocks of 1 and 4 KB, XFS, Btrfs, overlayfs, tmpfs, bindfs. A stale one would fail its checksum. |
| Without direct I/O the log falls back. | It did on ramfs, and on XFS with blocks of 16 KB. ZFS and NFS were not tried. |
| A full disk loses nothing. | A node's disk was filled for 6 s under writes, and the node was then killed. Every answered write was there, on ext4, XFS and Btrfs. |
| The zeros after a write do no harm. The emulator does not write them. | With them added, the log's tests and 500 explored seeds passed. |
| A caller may take the client's turn. | Interrupted threads and virtual threads did, and the client went on. |

## Reads now miss the page cache

A log of 230 MB with 225 partitions and entries of 1 KB, three runs each:

| | 3ab6632 | 17a52e8 | Reads |
|---|---|---|---|
| Recovery | 670 to 863 ms | 674 to 917 ms | 1 MB each |
| Replay of all, from what recovery has cached | 813 to 1,266 ms | 466 to 1,424 ms | 1,200 |
| Catch-up of 28 partitions | 162 to 221 ms | 295 to 357 ms | 2,200 |
| Catch-up of one | 25 to 37 ms | 81 to 96 ms | 730, one after another |

So the pieces are large enough, and a restart costs one pass over the log at the disk's speed. Whole restarts of one node kept writes
waiting for 3.0, 4.3 and 6.3 s before and for 4.1, 5.4 and 6.5 s after, which that machine's noise cannot tell apart.

## Left as it is

- A batch of over 1 MB takes a flush for each megabyte.
- A failed direct write may spoil its first block, which holds earlier batches. That has since been [fixed](bugs/failed-write-spoils-earlier-batches.md).
