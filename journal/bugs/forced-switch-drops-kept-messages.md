# A forced switch dropped messages that it had kept

**Found by** a tester, on real processes. A switch in two runs lost 100 of 100, and a step that settled 3 MB cost 40 of 40 others.

**Cause.** The promotion sent again only what the usable partitions lacked. A step that settled over 1 MiB deleted the whole kept minute.

**Fix.** A forced promotion sends all that is kept. A step keeps up to 16 MiB, in several rows, and one that needs more is made again with half the entries. A sender settles about 4 MiB in one entry at most.

**Cost.** Up to 75 s of messages go again after a forced switch, and new ones queue behind them. Only an earlier release can settle over 16 MiB in one entry. `promote` then warns, in its JSON too.

**Test.** `StandbyClaimsTest.aLargeFanOutCostsNoMessageThatWasKept` and `aPartitionThatIsPromotedLaterGetsTheMessagesThatItsCopyLacks`, seen to fail without the fix.
