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

## Answers that cannot be trusted

Release 0.7 took a cut listing for an empty one, and waited for ever in a blocked upload.

| Option | Why not |
|---|---|
| The SDK's deadline for an attempt | It bounds the time of 16 MB, so it is too short for a slow link or too long for a stall. |
| The SDK's Apache client, or one on `java.net.http` | The first adds a library, and the second loses the proxies that the environment names. Neither was built. |
| **`WholeExchanges` around the present client** | Chosen. It reads each answer to its announced length, and ends an exchange in which no byte has moved for 30 s. Either failure is an `IOException`, which the SDK repeats. |

A whole listing can still be wrong, so nothing rests on what it lacks. An archive's object is then asked for by name. A kept version, whose name only the listing would tell, stays in the kept list. Objects are deleted only after a commit.

Reading every state back before exit 0 would double a backup's traffic, and have the first machine read the others' shares. So the writer looks each state up with the reader's `Packs.fileOf`, and reads it only if that gives another place than the one that it has checked.

An archive has an object for each second. Joining them would change the format, so `ReadAhead` reads 64 at once instead. By arithmetic, a day at 20 ms then takes 27 s in place of 29 minutes.

`BucketFaultsTest` gives each request each fate in turn, and harms each object. `DamagedBackupTest` does that to a directory. Both try a seeded few cases, or all with `EVERY_CASE=1`. `MINIO=PROGRAM` runs them against MinIO.

## What is left

- It has run only against SeaweedFS 4.18 and MinIO of January 2025 on loopback, so no figure says what latency costs. With the first, `checks/bench/readers` saved 100,000 partitions of 138 MB in 23 s and restored them in 49 s, once, on four busy cores that the store shared. An upload or a download of a saved state is one request at a time for each partition in transit.
- A second backup reads back every file that it keeps. A listing would do, if one trusts the store.
- A restore runs on one machine, and copies the archive to its disk.
