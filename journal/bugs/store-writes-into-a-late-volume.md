# A disk store wrote into a volume that was mounted over it

**Found** as what [an earlier fix](volume-mounted-over-a-running-node.md) left, and then by a tester of disks with bind mounts. A flush or compaction in the 0.1 s before the node stopped put its tables over the volume's.

**Cause.** RocksDB opens each file by its path. The earlier entry guessed wrongly that Java cannot give it a path that is bound to an open directory.

**Fix.** A node or manager holds each loop's directory open, and reaches its files through `/proc/self/fd/N`. So does RocksDB. That also closes the twin, the moment between the check and the opening, renaming or deleting of a log's file. The descriptor is never closed, since its number would go to another file while a compaction still uses it. Lines in the log show the usual path.

**Cost.** One descriptor for each loop. RocksDB's own `LOG`, and the stack trace of an unexpected failure, show the other path.

**Tests.** `MovedDirectoryTest`, on real processes, and `ReplacedDirectoryTest`.
