# A standby kept an erased key's messages

**Found by** a tester of release 0.7, on real processes.

**How it showed.** 150 s after a message's sender and recipient were erased, with `log_age = 10s`, all nodes of the standby still had its text.

**Cause.** A standby keeps delivered messages for a minute, in case it is promoted without their delivery. Only a step that settled another message removed them.

**Fix.** Every step that follows the source's log removes those that are older, also that of an idle partition.

**Cost.** One short scan in each step of a partition that has sent nothing for a minute.

**Test.** `StandbyClaimsTest.aSettledMessageLeavesTheDisksThoughNoOtherFollows`.
