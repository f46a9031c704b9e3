# Replacing the leading manager failed

**Found by** `ClusterTest` on real processes, whenever the manager that it replaces happened to lead.

**Cause.** A leader that is asked to remove itself hands over first. That, and "another change is under
way", went to the operator as a refusal, so `remove-manager` and `cluster replace-manager` exited with 1.
Nothing was lost, and running the command again worked.

**Kind of fault.** An objection that ends by itself was reported like one that does not. Both are now
progress, which the commands wait on.

**Why exploration missed it.** The emulated operator and `drill` repeat a command after any answer,
refusals included. `OperationsTest` now removes the leader with an operator that accepts no refusal.
