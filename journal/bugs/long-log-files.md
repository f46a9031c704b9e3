# A restart lost the end of a long log file, or ran out of heap on it

**Found by** a tester, on real processes.

**How it showed.** After a bulk load on slow disks, log files had grown to 0.5 to 1.3 GiB. A restart took intact disks for damaged, and `recover` then lost up to 532 of 820 writes. With heaps of 512 MB no node started at all.

**Cause.** The writer let a segment grow for as long as the next was being filled with zeros, which takes 64 syncs. The reader took one GiB of a file at most, in one array, and said nothing of the rest.

**Fix.** The reader walks a file in windows, to its end, and holds one batch at a time. It checks a long batch before it holds it, since a damaged length can claim any size. The writer cuts the zeros short once the present segment is outgrown, makes entries wait at 48 MiB beyond `segment_bytes`, and reuses no longer file. A batch ends after 4 MiB and one entry.

**The same mistake elsewhere.** A backfill put up to 24 MiB and one entry into a message, and a frame ends at 32. A round of reads, and the entries that are carried forward, were bounded by count and not by bytes.

**What shaped it.** A batch cannot simply leave entries out, because a manifest states where every log ends, and a note must not outrun earlier appends. So stored shapes and commit points end with the last entry that is in a batch, and entries from before a change of shape are never put off.

**Tests.** `BulkLoadTest` in `log`.

**Cost.** A backlog takes a sync for each 4 MiB, where it took one. No format has changed.
