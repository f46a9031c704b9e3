# Backups in object storage

## The problem

A backup needed one machine with a disk for the whole cluster. An object store has no rename, no append and no lock, and a command that has been paused may wake and write or delete at any time. Exit 0 must still prove that the backup can be restored.

## One writer of backups

| Option | Why not |
|---|---|
| Write to a directory, and upload that | The machine still needs the disk. |
| A second writer and reader for buckets | The rules that protect the only copy of a write would stand twice. |
| **`Storage`, with a directory and a bucket behind it** | Chosen. `BackupWriter`, `Archiver` and `SavedBackup` do not know which they have. |

## Two writers

| Option | Why not |
|---|---|
| A lease in an object | It rests on clocks, and a paused holder's delete arrives after its lease. |
| One object that lists all files | It has millions of entries at 30 TB, and an archive changes it every second. |
| **A small control object, and a term in every other object's name** | Chosen |

- `state.json` changes only by compare-and-set. A command takes over with the next term, so an earlier one fails at its next change. Each change has a random id, so a writer whose answer was lost can tell its own.
- No other object is ever written twice with different bytes. A file is cut into objects of 16 MB, and the last is marked. There are no multipart uploads, which a killed command would leave behind unseen.
- The files that count are those of the *kept list*, and those from its term on. **A command deletes only objects of earlier terms that its own list leaves out, and only after that list is in force.** No successor can take those up, so a late delete is harmless.
- The manifest and its list come into force in one change. Two machines may have written one file's name with different replicas' bytes, and the list says which is meant.
- An archive is an object for each sync. The control object says which term's objects hold which offsets, so what a deposed writer adds is never read.

The objects under `busy/` only spare an operator two commands that depose each other. They are compared by the store's own times.

## Several machines

The first part plans, archives and commits. The others save ranges of partitions in its term, and hand in their checksums, so it reads none of their bytes. It still asks the primaries whether the history has each position, and lists every object.

## The library

It is the AWS SDK with the JDK's HTTP client. The region, the credentials and the mode of defaults are all given, since each would otherwise ask a metadata address. Its newer checksums and chunked encoding are off, as many stores lack them, and each upload has a Content-MD5.
It repeats a download only if it reads the body itself, so reads are ranges of 2 MB. The last 48 are kept, or each small partition of a pack would cost several requests.

## What is left

- It has run only against SeaweedFS 4.18 on loopback, so no figure says what latency costs. There, `checks/bench/readers` saved 100,000 partitions of 138 MB in 23 s and restored them in 49 s, once, on four busy cores that the store shared. An upload or a download is one request at a time for each partition in transit.
- A second backup reads back every file that it keeps. A listing would do, if one trusts the store.
- A restore runs on one machine, and copies the archive to its disk.
