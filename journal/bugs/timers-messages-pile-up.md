# A repeating timer's messages for a partition that was down piled up

**Found by** reading the code. In the emulator, 60 MB waited after 30 s.

**Cause.** A timer could always send.

**Fix.** A timer is put off if it would add to a backlog that stands still and is four times `outbox_backlog`. It is tried again every 3 s, and other timers pass it. The limit is above the callers', since they leave a backlog just at theirs.

**Test.** `MessageProgressTest.aTimersMessagesForAPartitionThatIsDownAreBounded`, which was expected to fail.

**Cost.** All that such a timer does is late until the target is back, with an alarm.
