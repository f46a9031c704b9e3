# A bad sector under `identity` stopped a node at every start

**Found by** the tests of unreadable sectors, as what their first fix had left.

**Fix.** The log repeats the file, so it is written again, as a damaged one is. That happens only if the log has no other flaw, since a failed read must not turn a torn tail into a loss.

**Not fixed.** Without its newest segment a node cannot know what it has acknowledged, and going on as a new disk would give that up on a read that may work later. `charter` and `heard` have no second copy on the node, and hold what it has promised and what accuses restored managers. An operator may delete either, which is as if it had been torn.

**Tests.** `FailedReadsTest.anIdentityThatCannotBeReadIsRestoredFromAWholeLog` and `besideDamageItStopsTheNode`.

**Tried since.** Reading `charter` or `heard` again for 5 s, and then setting it aside as a damaged one. It worked, and was taken back: a node whose read fails for 6 s then forgets its promise to a rebuild, which is [a bug that was fixed before](failed-stat-taken-for-a-missing-file.md).
