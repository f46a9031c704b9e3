# A log that waits for a copy in vain keeps to the log's limit

A replica without a state cannot checkpoint, so its log [grew without end](bugs/waiting-replicas-fill-their-disks.md) when no source could give a copy.

| Option | Outcome |
|---|---|
| A copy with holes, in which calls fail | The whole fix, and not built. Snapshots, backups and both stores would need a new format that records lost ranges. |
| Refuse the partition's writes | Not built. One bad block would stop all its keys, and only the waiting node knows its log's size. |
| **Trim, and ask for a later copy** | Chosen. |

It takes 30 refusals, a log of a quarter of the node's limit, and new entries from a primary that has the state. Silence counts for nothing, so a stand-in whose primary has died keeps all. Entries go only once the node's log is at its limit, as do those that it keeps for absent members.

**Cost.** If that primary's disk is lost too, the trimmed log no longer joins an old copy of a former member. `status` has warned all along that one machine has the state.
