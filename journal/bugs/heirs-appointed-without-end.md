# Heirs were appointed without end

**Found** by the audit, in two partitions that nobody could inherit. Every 6 s the managers appointed a former member,
which gave up, and each round raised an alarm. Each also made a new version, so `recover --accept-loss` refused any
operator who took longer than that. The three stories in `UnavailableTest` each failed on seeds 1, 2 and 3.

**Kind of fault.** A retry on a timer, of a step whose outcome only an event can change. With no primary no log grows.
So the managers now remember who failed, and try again only after a restart of the heir or the stand-in, with another
stand-in, or when the heir reports that its copy has arrived. The alarm comes once for each outage.

| Option | Outcome |
|---|---|
| Let the back-off grow beyond 6 s | Not built: a copy that arrives would wait for it, against P4. |
| Ask each heir for its log's bounds, and appoint only one that can succeed | Not built: it repeats the takeover's rules in the managers, and changes the wire. |
| Remember failures in the leader's memory | Chosen. A new leader tries each heir once more, and may repeat the alarm. |

**Why exploration missed it.** It ran into the loop often, but judged only partitions that were owed service, and allowed any
alarm once a disk had been damaged. `RestlessHeirs` now fails a run that appoints one heir four times with no new fault:
14 of the 2,000 seeds from 22003000 before the fix, and none after it.

It also caught our fix (seed 31409085, `regressions/other-copies-prompt-an-heir.toml`). A report counts the copies of a whole node, so each copy of another partition
earned the heir a new try. Now only the first does: by then this partition's copy has ended, and nobody leads who could start one.

It was too strict while a fault lasts. In seed 31402369 all nine disks took 0.9 s a sync, so each node was called stopped and came back about once a second,
and each appointment followed such a change. Appointments no longer count while a node has a slow disk or store or a bad network. The 16 s after the storm still do.
The flapping itself is **not fixed**: the stall counts from the oldest waiting change, which waits for two syncs. Counting from the last sync would double
the slowness that it takes, and was not tried.

## Two wrong reports about a former that starts afresh

A former that the log no longer reaches tells the managers that its copy no longer counts, in the message that also
reports damage. They warned that it had found its copies damaged. And because a former usually needs only the log's tail, `status`
did not list its full copy. `FreshStartTest` has both stories.

Such a report from a running former is now noted as a need for a full copy, which is also true if it did find damage.
Damage that is found at boot is warned of as before. `status` adds the copies that nodes report.
Exploration had ignored warnings. It now fails a run that calls a copy damaged when no disk was.
That caught our first fix, which left out a former that is named a stand-in while its report travels: seeds 22108956
(`regressions/fresh-start-called-damage.toml`) and 22117196, out of about 20,000.
