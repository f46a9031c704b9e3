# The check of stored states came too late, or never ended

**Found by** reading `cluster restart`, and by trying `check-service` with faulty services on real processes.

**A node that was down started unchecked.** `cluster restart` first starts what is down, with the new release or jar, and checked only afterwards. `cluster up` checked only if its options named another jar. So one node could begin to drop writes, and the refusal came later or never. Both now check first, if the partitions serve. `CheckServiceTest.norIsOneStartedThatIsDown` failed before.

**An endless `load` hung the check.** It ran without a limit, and printed its progress for ever. It now fails after a minute. The command does not know the nodes' `call_time`, so a `load` that ends between the two passes here, and its writes are dropped there. `checks/bugs/upgrades/endless-load-hangs-the-check` shows it.

**Not built.** `cluster up` after `cluster down` has nothing to check before its nodes start, and its directory does not say which release ran last. The deployment files have no step that runs once before a roll, for the [reasons given earlier](../exact-save-and-load.md#no-upgrade-may-start-dropping-writes).
