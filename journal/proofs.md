# Proving a disk to the next boot

A restarted node must show that its disk holds all that it acknowledged. Nothing on the disk can, as an image brings that back too.
The rules ask for (disk, boot, position) in a place that an image does not reach. This is how that place was built.

## Where and how to store

| Option | Outcome |
|---|---|
| A `pwrite` to a file on tmpfs after each sync | 1.0 to 1.2 µs for 100 bytes |
| A mapped file, two slots and a switch byte | 30 to 43 ns. Chosen, as it lies between every sync and its acks |

Both are from three rounds of one loop, on a virtual machine busy with other work.

- **Two slots, and no fallback.** A kill in the middle of a store leaves the switch on the old slot, and the acks of the new position were not yet sent, so the old one is
  right. But a current slot with a bad checksum must give nothing: the older slot would prove too little.
- **Named by the directory's path, not by the disk's id.** Two copies of a directory then have a file each, and a wiped node reuses its file, so files do not pile up.
  The proof names the disk inside.
- **A lock, and writing in place.** Replacing the file at each start, to have one writer for each file, was considered first. It would have carried over the proof of a process that was still
  running on a moved directory, and went on acknowledging. A file whose lock is held gives no proof.
- **The directory is recorded in a link beside the file.** It was first inside the file, but the sweep for orphans would have had to open other loops' files, and closing
  any descriptor drops a process's POSIX lock.

## What went wrong

- **The JDK called a disk a tmpfs.** With an ext4 directory mounted over `/dev/shm`, `Files.getFileStore` gave the hidden tmpfs, and the proofs went to the disk, where they
  would outlive a reboot. No unit test saw it; it showed when a cluster was run on a full, a read-only and a disk-backed `/dev/shm`. The check now goes by the device number.
- **One container deleted another's proof.** The sweep for orphans took a directory that it could not see for a deleted one, so a killed neighbour on the same tmpfs counted as
  having lost power. A file now also names its directory's volume, by device and inode, and goes only if the sweeper sees that same volume. A mount namespace's number would not do, as it is soon reused.
- **A position was used twice.** A batch whose sync failed may lie on the disk, and its retry, with more changes, had the same position. An image with only the first reached the proof.
  Found by reading. With the old numbering put back, `ProofsTest.aProvenImageHoldsAllThatWasReportedDurable` fails at its fourth seed.
- **Silence after a stop went too far.** The log at first stopped telling its listener and observer of durability as soon as it was told to stop, although the batch under way still
  became durable. About 1 explored seed in 400 then committed an entry that the checkers had not seen synced. That batch is now reported, and the record in the next covers it.

## What a proof cannot say

The log was meant to give an unbroken chain of proven boots. It cannot: a boot that ran without the file, on another machine or in another mount namespace, leaves no trace once an
older image is restored, and the older proof then matches. So the log lists the boots whose proofs it reaches, and only the managers, who registered the missing boot, can see a gap.

The proof counts positions, not batches. Counting batches would accuse an image that lacks only the empty batches of an idle log, and an accused node is lost, which is worse than doubted.

An accusation must survive a crash before the node registers. A new disk id would do that, but would also disown the copies, which `recover` may need. Instead the accusing proof is
left in place until the node has synced a change of its own.

## Dry runs

`recover` knew a dry run by the partition's version, and kept only the latest. Both had to go. A stuck partition's version now changes as the managers try other primaries. And with one version
for two dry runs, accepting the first could carry out a second that kept less. A dry run now commits an empty batch and takes that version as its name.
