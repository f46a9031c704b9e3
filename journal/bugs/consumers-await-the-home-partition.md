# One partition that was down stopped a group's consumers in all others

**Found by** exploration of f0b6ed9a, as events that were never delivered (seeds 202701108079, 202701110069 and 202701112202), an expiry that was not told (202701111606) and a recovery that was not told (202701102687).

**How it showed.** The partition of the group's name stayed down. Consumers that were running went on, but none that started ever joined, and none put the group's row back into an emptied partition. No event was lost, but unread ones expire in the end.

**Cause.** Both first asked that partition whether the group exists.

**Fix.** After half a second of silence they ask the next partition too, and so on. Any row will do. Only the home can say that there is no such group, and it still ends a consumer that has joined on the strength of a half-made or half-destroyed one.

If a recovery has emptied all partitions that serve, nothing shows the group until the home is back, and the checker no longer asks for that. `XGROUP CREATE` still needs the home. A repeat of an interrupted creation could otherwise get `BUSYGROUP` for a group that never comes to exist.

**Test.** `ConsumersAfterARecoveryTest.aConsumerStartsWhileTheHomeIsDown`.
