# One damaged partition kept its stream's log for ever, and barred its neighbours' copies

**Found by** a tester of release 0.7.

**How it showed.** One partition's request ids were damaged on all three nodes. With `log_bytes = 16MiB` the logs reached 200 MB, and a replaced node got none of the stream's 16 partitions.

**Cause.** A stream checkpoints and copies all its partitions or none. Dividing the damaged one out was the cure, but four things stood in its way. Each showed only once the one before had been removed.

| Obstacle | Fix |
|---|---|
| It needed `regroup`. | The managers ask for the loads of a node that reports a stopped replica, and divide only for this reason. |
| A primary with a wholly stopped partition refused to end its log, also with `regroup`. | Only a stop of the whole stream counts. |
| A node that had restarted a moment late never joined again, since it was not whole. | From level 4 it says `PARTLY_WHOLE`. A primary that is damaged itself admits it, unless some former is absent, which might be sound. |
| A copy is often the first to meet the damage, and a stream that lacked a member was not divided. | Two whole members are enough, if no former's disk is still in use. The parent's places among the running copies are then freed. |

**Cost.** Nothing while no partition is damaged. A cluster without `regroup` can now meet a regrouping, and what it has divided stays so. The parent's log stays until the damaged partition goes on. The model does not cover a division beside learners.

**What is left** is in [the design](../lost-rows.md): a partition that has stopped on a stream's last member.

**Tests.** In `DamagedStreamsTest`, `idsThatEveryMemberHasLostKeepNoOtherPartitionFromBeingTrimmedOrCopied` and `aNewDiskGetsTheOtherPartitionsThoughItsCopyIsTheFirstToMeetTheDamage`. Also `RegroupingTest.aPartitionThatIsDamagedOnEveryMemberIsDividedOut`, and `leads/one-damaged-partition-keeps-its-streams-log-for-ever`.
