# A read that failed was taken for damage

**Found by** a tester of disks, on real processes under `ulimit -n 1024`.

**How it showed.** All nodes restarted while more clients connected than the limit allowed. Each cut its intact log or set
its checkpoints aside, and one run lost 230 of 2,400 writes.

**Cause.** `EntryReader`, `CheckpointLoad` and `PackScan` took a repeated `IOException` for damage, and the managers' snapshot
reader took even one. A failed opening was never tried again. Nothing kept connections from using up the descriptors.

**Fix.** Only a wrong checksum or a missing file is damage. Reads are tried again for 5 s, a checkpoint's with a new opening, and then the
process stops and changes nothing. RocksDB's `Corruption` that merely quotes an I/O error is not damage either. `Admission`
keeps the highest descriptors from connections.

Looked at and left: the log's and the managers' recovery already stop, a spool or a move between packs that cannot be read loses
nothing, and `Trimmer` reads through `EntryReader`.

**Not taken.** Calling a sector bad if its neighbours can be read: the page cache answers for neighbours while the whole device is away.

**Cost.** A sector that is really unreadable stopped its node until the directory was emptied. [Most no longer do](bad-sector-stops-the-node.md).

**Tests.** `FailedReadsTest`, `UnreadCheckpointsTest`, `DiskFaultTest.aSnapshotThatCannotBeReadIsNotTakenForDamaged`, `FailuresTest`,
`HostTroubleTest.aCrowdOfConnectionsLeavesDescriptorsForFiles`.
