# A log that waits for a copy in vain keeps to the log's limit

A replica without a state cannot checkpoint, so its log [grew without end](bugs/waiting-replicas-fill-their-disks.md) when no source could give a copy.

| Option | Outcome |
|---|---|
| A copy with holes, in which calls fail | The whole fix, and not built. Snapshots, backups and both stores would need a new format that records lost ranges. |
| Trim, and ask for a later copy | Chosen first. It [lost writes](bugs/stand-in-trims-acknowledged-writes.md). It is now only for a learner beside two whole members. |
| Trim unless some disk has an older state | Not built. A replica cannot tell: a former that counts as lost, or another stand-in, may keep one. |
| **Refuse the partition's writes** | Chosen for every other such log. |

A replica says `LOG_FULL` in its acks once such a log takes a quarter of its node's limit. The primary then takes no writes, but only while its own state is damaged. A copy that merely waits for a busy source stops nothing.

A learner trims after 30 refusals, and only once its node's log is at its limit.

**Cost.** A partition whose last state is damaged beyond mending stops taking writes after about 256 MB of them, or fewer on a small disk. Reads go on. Below feature level 2 the log grows, as in e2c9c0e7.
