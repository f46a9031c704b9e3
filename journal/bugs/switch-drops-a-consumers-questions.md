# A switch left a consumer waiting for good

**Found by** `MovingDataTest`, in a seed whose group never got a key's last seven events.

**Cause.** When a client moved to the standby, it dropped every open call that had no key, and told nobody. That suited readers of events, which ask again by themselves. But a consumer also looks for its group and for primaries with such calls, and waits for each answer before it asks again.

**Fix.** Those calls move too, to the partition of the same number.

**Test.** `ConsumersAfterARecoveryTest.aConsumerThatStartsInVainFollowsASwitch`.
