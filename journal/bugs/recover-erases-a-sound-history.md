# A node that returns erases what `recover` gave up

**Found by** a tester, on real processes: `checks/bugs/operator/recover-erases-a-sound-history`. A primary saved 100 writes alone and was cut off, and `recover` went on from a backup. When the cut ended, the primary erased the only copy of those writes.

**Cause.** Consent to go on without writes was taken for consent to destroy them. Five places cut or erased a copy that predates a recovery: a follower's truncation and its reset, a takeover's truncation, a deletion, and the fresh start of the recovery's own host.

**Fix.** All five ask one gate, `GivenUp`. It opens once all that the history is not known to share is synced in a file `given-up-N`. That is the entries after the fork if the log reaches it, and otherwise the log, any shelved log and the state. A copy that was up during the recovery and merely behind is spared. The model showed that this must not extend to the tail of a log that ends in an earlier term, since an absent node may have committed it.

**Not chosen.** Renaming the store's files, as for damage, costs no writing. But partitions share those files and the log's segments, so one lost entry would pin gigabytes, in a different way for each store.

**Test.** `GivenUpTest`, which fails with the gate held open (`checks/planted/undone/given-up-writes-erased`).

**Cost.** Such a node joins the partition two syncs later, or after writing its state once. One that returns late, and whose log ends in another term than the kept entry, cannot tell where the fork was, and keeps its whole copy. The space comes back only when an operator deletes the file. No command reads the file yet.
