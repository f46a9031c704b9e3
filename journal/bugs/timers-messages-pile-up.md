# A repeating timer's messages for a partition that was down piled up

**Found by** reading the code. In the emulator, 60 MB waited after 30 s.

**Cause.** A timer could always send.

**Fix.** A timer is put off if it would add to a backlog that stands still and is four times `outbox_backlog`. It is tried again every 3 s, and other timers pass it. The limit is above the callers', since they leave a backlog just at theirs.

**What failed.** A tester showed that 11,700 such timers, all tried every 3 s, made others 18 to 28 s late (`flows/put-off-timers-starve-other-timers`). Tries are now spread over 10 ms for each that is put off, more for large ones, and 10 minutes at most (`thousandsOfSuchTimersAreTriedAgainAtAGentlePaceAndAllFireInTheEnd`).

Timers were at first also held on a nearly full disk, though they would have freed the room for which the target waited (`flows/held-expiry-timers-keep-a-disk-full`). There they cannot add anything, so they run (`aTimerThatFreesRoomOnANearlyFullDiskIsNotHeld`).

**Test.** `MessageProgressTest.aTimersMessagesForAPartitionThatIsDownAreBounded`, which was expected to fail.

**Cost.** All that such a timer does is late until the target is back, and for up to that span longer, with an alarm. A tester's 11,700 timers of 2 KB kept their nodes writing 8 MB/s during the outage.
