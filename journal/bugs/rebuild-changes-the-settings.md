# A rebuild took the service's settings from whatever the nodes were started with

**Found by** a tester of the managers, on real processes. After a reboot without `--setting keep=5000`, the unasked rebuild accepted the default, and 200 of 1,200 messages were deleted.
With one wrong node, all the right ones were refused.

**Cause.** The rebuild enabled what the running nodes had in common. Neither the managers' memory nor any node's disk was asked.

**Fix.** The charter on every node holds the enabled schema, in format 2. The rebuild enables the latest that a node or a manager remembers, and a node that does not fit it is refused as at any other time.
That covers an old jar and another service too. If all managers are gone and every charter is of format 1, the nodes with data must agree, or the rebuild is refused.

**Test.** `RebuildMemoryTest.onlyTheNodesWithAnotherSettingAreRefused`.
