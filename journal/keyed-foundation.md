# Rows of a key, system commands and due work

**Problem.** Timers, messages between keys, events, jobs over all keys and splitting partitions need the same three things. Nothing said which key owns a row. The framework's two
own writes were special cases: a restore step was recognised by its mark in seven places, and any entry without a write might upgrade a heap state. And nothing could run without a caller.

**Rule.** A feature is rows, and a command that the primary runs. Backups apply its effect without understanding it, so takeover, the log, copies and recovery stay as they were.

The options below were weighed by reading the code. Only the chosen ones were built, and no speed was measured.

## The order of groups

Both stores ordered groups by length and then by name, and a copy must arrive in the disk's order. So the groups of a range of hashes lay in one run for each length of name.

| Option | Why not |
|---|---|
| Order every group by a hash | Every released directory and backup needs a migration, and a service's group has no key to hash. |
| One group for each hash, with key and table in each row's key | It changes no store. But each row repeats both, and the stores' caches and short keys work by group. |
| Order the framework's names as plain bytes | RocksDB's keys do not say where a name ends, so the store would have to parse each space. A bad name in a restore would break an export. |
| **Groups of keys last, by hash, and then as before** | Chosen. No release has such a group, and a store needs to know only seven bytes of a name. |

The contract for any later store is the order of snapshots (docs/formats.md). A store that hashes groups should place those of keys by the hash in their name, and then finds a key's tables together.
Fetching ahead still guesses that a `Store` service uses the group named after its key, so `Store.own` gets no such help yet.

The running call's key comes from the call, and only when it is asked for. Storing it in the instance at each call would have the collector rescan an old object for every call of every service.

## System commands

A new part of an entry was considered. But released logs hold restore steps as writes with a mark, and a write already has all that a firing needs: pipelining, shared saves, quoting and replay. So the mark became a family.
A client cannot forge one, since its first four bytes name no method, and the operator's connection takes only restore steps.

`Upgrade` is now a command. That removed the memory of a failed version, and the upgrade that each change of the id window tried. If it has nothing to do, its entry is logged empty.
The converter's pieces are not members: a command reads rows, and they build the rows.

Three places took "a write" to mean a client's:

- **Going on with one copy** begins 8 s after a caller has begun to wait. A system write alone starts nothing. A read that has seen one waits for its commit, so that read starts the wait, or it would never be answered.
- **A restore** takes a partition without request ids for empty. A command that runs a call now marks it as used, and an upgrade does not. Moving that mark into a row would have needed a migration, for no gain.
- **Going back to a missed history** asked whether anyone had written since. That guess is gone, so there is nothing to decide.

## Due work

The loop could log "fire whatever is next", and let the worker fill that in. Then neither the log's reader nor a shared save would know the call beforehand. So a read lists commands, and each then *claims* its timer inside its own call:
it removes the row, or does nothing if that differs. A timer that was set again just as it was is due all the same, so it needs no stamp.

A dropped call keeps no change, not even its claim. A second command could remove the timer, but a failover between the two would fire it again. So the same entry marks the row as dropped. In a heap service that entry leaves its shared save.

A limit on the partitions at work was rejected, since a few that cannot commit would hold all places. The limit is a rate: four partitions a millisecond, or one in 10 ms while callers queue, with 32 commands each.

Checking a timer's call against the enabled schema when it is set would drop every such write during a rolling upgrade. Instead, a primary that lacks the method puts the timer off: it logs a later place for it in the index.

**Clocks.** The median of the clocks outvotes one that is wrong, but of two it may take the later. Due work takes the earlier, and follows no step ahead of over a second. Letting it creep after a jump would fire early, and so would a
hold that expires. The price is that a true correction of most clocks needs a restart. A node that starts after such a jump, or that has the only copy and a wrong clock, has nothing to compare with.

## Checking

The emulator names each system write by its place in the log, so the checks of order and of accepted losses treat it as a client's. A firing enters its key's history at the moment when it is first applied, and the model must hold that timer there.
`TimersOnce` follows the timers' rows through the log, and at the end demands that none is overdue where a write could commit. It does not demand that in runs with a clock jump, and stops following a partition that an operator has recovered.

Exploration finds the planted bugs after 6 seeds (a cancelled timer fires; a fired one stays set) and after 12 (a new one goes unnoticed). It did not find a new primary that ignores the index in 200 seeds, probably since the next
timer that is set makes it look. A test guards that.

A run of the plain inbox through a kill has the same trace hash, and the same 49,217 events, before and after these changes. So it makes no further read, message or wait.

## What went wrong

- A command without a call has an empty request. Fetching ahead took its missing key for the key "" of a `KeyState`, and crashed the node. Exploration found it in 1 of 1,000 seeds, which is now a regression scenario.
- A shared save took two firings for one request and its retry, since both had the id 0.
- With that id, firings at one position in two partitions had the same random seed. The model found it, because it looks up a write's time by its seed. The id now holds the partition.
- `replay` took any change in a shared save for a change of the heap state, and so objected to a write that only set a timer. The test on real processes found it. It now compares the other rows too.
- An independent check on real processes lost a timer in a rolling upgrade. An old primary fired it on a state with a later field, and that drop counted as final. A client would have tried again.
  So a drop for the version, for a failed `load` or for a row that a `Codec` cannot decode now puts the timer off.
- Timers of an unknown method were at first only passed over, up to 1,024 in a round. The same check showed that 1,100 of them blocked all later ones for good after a roll back. Putting them off replaced that.
  The delay first grew with the lateness, which left a timer waiting well after the upgrade had ended. It is now 3 s. The price is an entry for each such timer every 3 s, until it can run or is cancelled.
- The model's search took minutes on a few busy keys before it turned to the true order. It now tries that first for a key of over 200 requests. On a busy machine 500 seeds took 90 s, where two had not ended after 338 s.
