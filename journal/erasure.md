# Erasing a key

After a service had deleted all of a user's rows, `XREAD` and `export` still returned her texts, and her timer remained. Finding her data took an export of the whole cluster. The memory store's files kept deleted rows with no deadline.

An erasure is now the row changes of one ordinary write, so failovers, copies, archives and standbys carry it without code of their own. [The manual](../docs/erasure.md) has the rules.

## Finding a key's tables

A service names its tables freely, and no store could list them.

| Option | Verdict |
|---|---|
| A row for each key that lists its tables | It costs every first put a look-up, and the data of earlier releases has none. |
| A new kind of change, "delete this prefix" | Every reader of the log and both stores would have to learn it. |
| The stores list the names under a key's hash | Chosen. Runs are sorted so already. The hash tables are searched. |

The first search opened every group of the memory store. With 200,000 inboxes in a partition, 1,000 erasures took 33 to 38 s, or about 17 ms of the worker for each of their two listings. A table's hashes now begin with seven bits of the key's, so the search reads one array: 3.3 to 3.8 s, on a busier machine. The disk store's memtables are still searched group by group, which their size bounds: 2.3 to 7.1 s.

## Writes from before

A retry of a write that has run is harmless, since its id is known or has expired. The danger is a write whose only attempt was held up. Its id is new to the partition, and need never expire.

- **A mark in the request ids** would cost no read. But restores, standbys and lost ids each replace those in a way of their own.
- **A row that expires** needs due work in services that have none, and proof that the ids' horizon has passed it.
- **A row for good, under the key's hash,** was chosen. One more row has the latest time of all, and an instance reads that once. So a write pays one comparison, and only those from before some erasure look further.

Which time the row holds has [a page of its own](erasure-fences.md).

A retry still gets its first result. Ids do not know their key, so the alternatives were to drop all of a partition's results, which harms other keys' callers, or to hide bytes that stay all the same. An idle partition keeps its last results until its next write, which the manual says.

The operator's command has no request id. It names how often the key has been erased, so a delayed copy cannot take what was written since.

## Events

The key's rows go as one range, and the feed's rows stay until they expire. Deleting those would take a change for each event, and would make a feed's cursor that names one lost. The price is that the key's name stays that long. Consumer groups would have held such places and counted them as dropped, so expiry now asks whether the event is still there.

The key's head goes, so its readers are told that their cursor is lost. A client keeps pushes for 300 ms, and would have served an erased event from them. The primary therefore pushes the erasure too, in a message that earlier clients take for an empty push.

## Messages

One that is on its way to the key is delivered. It carries no time, and to drop it would lose the money of a transfer. What the key has sent belongs to the recipients for the same reason.

## The bytes

One setting, `log_age`, now bounds the stores too, which also lets a test search real files within seconds.

- The memory store reuses files, so old bytes stayed in spares, between other partitions' checkpoints, and behind a shorter one. Four times in an age it deletes the spares, moves what is current out of files with gaps, and writes zeros over the ends.
- The disk store dates its runs by the hour, which already met a day. For a shorter age it dooms the files that may hide a row. A finer date would have changed the format.
- Purging at each erasure was rejected: a steady trickle of them would rewrite every partition all the time.

Files that were set aside are never deleted by a node, since they may be the only copy of a saved write.

## What is checked

`ErasedForGood` replays the log into a table of its own. Of the seeds 10,001 to 11,000, the 364 that draw erasures or a short `log_age` passed. In 259 a key was erased, in 41 of them beside a `recover`. The checkers of events had to learn of erasures in any case, since a user's service may call `eraseKey()` under `sim`.

Not done: `export --key` is bounded by the start of the JVM, for which an archive of classes is the next step.
