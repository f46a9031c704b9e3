# Replacing a manager set the second copy aside

**Found by** trying each of the operator's commands beside a log keeper, on real processes (`checks/bugs/operator/replaced-manager-drops-its-kept-log`).

**How it showed.** One node was left, and `cluster replace-manager` replaced the manager that kept its log. The command reported success. The node's disk was then lost, and the partition waited for a `recover` that would give up every write since it had been left alone.

**Cause.** The command sets the whole directory aside, and `kept-logs` is inside it. Nothing gives a keeper's entries to another.

**Fix.** While any partition has its state on one disk, `kept-logs` moves to the new directory. A log keeper has a disk id and proofs of its own, so it is the same keeper as before.

**What is left.** `remove-manager` stops no process and deletes nothing. The manual asks whoever replaces a manager by hand to take the directory along.
