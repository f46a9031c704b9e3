# `cluster replace-manager` waited for ever

**Found** by running the command on real processes; there is no seed. The emulator and the drill replace a manager
with their own sequence of the same three steps, and both were right.

**Cause.** The command started the empty manager and waited for it to be ready before adding it. A manager is ready
only once it has a seat.

**The kind fixed.** No command waits for a manager that has no seat: `cluster up` would have hung in the same way
after a `remove-manager` or an interrupted replacement. `ClusterTest` now replaces a manager.
