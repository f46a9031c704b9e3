# A volume that was mounted over a running node lost its log

**Found by** a tester of disks and services, on real processes with bind mounts. The nodes started on empty mount points, the volumes came, and after the restart that `status` advised, all three intact logs counted as lost.

**Cause.** Two mistakes. A process found its files by path each time, so the blank node put its own `identity`, with a new salt, over the volume's. And a start believed an intact `identity` whose salt matched no batch, and gave up every segment.

**Fix.** A process remembers which directory it has locked. It checks that before it opens, renames or deletes a file, and ten times a second for the sake of the disk store, which opens its own files. If another is at the path, it stops. That covers managers and `backup` too. A start refuses an `identity` beside intact segments of another salt, and says that deleting it restores it from the log.

The disk store could still write into the volume in the 0.1 s before the check: see [that bug](store-writes-into-a-late-volume.md).

**Cost.** A thread for each loop, and one `stat` for each operation on a name.

**Tests.** `ReplacedDirectoryTest`, and `RecoveryTest.aLogIsNotGivenUpOnTheWordOfAnotherLogsIdentity`.
