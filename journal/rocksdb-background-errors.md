# After an error in RocksDB's background

## The problem

When a flush or compaction fails with an I/O error other than a full disk, RocksDB refuses all writes until it is closed. The node gave up its roles
and stayed out until someone restarted it. RocksDB's own log is off, so closing it loses the memtables.

## Options

| Option | |
|---|---|
| Turn `paranoid_checks` off, so that it retries | As I remember its rules, that also hides damage that a compaction finds, and a failed write of the manifest still sticks. Not tried. |
| Open it again, and take every partition back to its flushed position | The log has the entries. But applied indexes would go down under serving primaries and their uncommitted writes. Not built. |
| **Keep each batch until it is flushed, and write those again** | Nothing above the store notices. It costs a second copy of the memtables outside the heap. |

Each batch writes its number, so the reopened store says which it has. If it has fewer than were known to be flushed, it counts as damaged.
Without that check, a directory that vanished would have been made anew and given only the last batches.

The store is closed only after a test file could be written and synced, since a closed store serves no reads. If opening then fails, the worker waits and
retries, which the node treats as a hung disk. `DamageTest` renames the directory under a flush, twice, and finds every row after a crash.
