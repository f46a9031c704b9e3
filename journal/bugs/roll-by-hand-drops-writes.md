# A roll by hand could begin to drop writes

**Found by** going through the ways to upgrade. `cluster restart` and `promote` checked the stored states. A supervisor, the deployment files, and `cluster down` and `up` did not.

**How it showed.** A service that notes the time in `save`, which 0.6 excused, was rolled by hand. Every node started, and the writes to all 100 keys were dropped.

**Fix.** A node notes in its directory which release and jar it has checked. With any other it first replays its logs, loads and saves each state as a write would, and stops if one fails. It has not registered by then, so no feature level or new method has been enabled, and the earlier code starts on that directory again.

[The earlier objections](../exact-save-and-load.md#no-upgrade-may-start-dropping-writes) were that data must always open, and the time of the scan. `--skip-state-check` answers both, and `cluster restart` passes it on once its own check has passed.

**Not checked.** Entries that the node does not know to be committed, data of 0.4 and earlier, a heap state of another version, and states that arrive later in a copy.

**Tests.** `upgrades/roll-by-hand-drops-writes` and `CheckServiceTest.aNodeThatNobodyHasCheckedForRefusesToStart`. The other scripts in `upgrades/` ask what a faulty version does once it runs, so they start their nodes with that option.
