# Under split clocks, a reader that started from TIME skipped events

**Found by** a tester, on real processes. Two nodes restarted, one with a clock a day fast. `TIME` was a day ahead, and once the third node had settled the time, `XREAD` from it gave no new event.

**Cause.** `TimePoll` took the time from pongs, which bear the later of split clocks.

**Fix.** It sends `AskEarlierTime` to nodes whose build has it, and gets the time that events are dated by. A pong keeps the later time, since writes judge ids by that, and an id of the earlier would look expired.

**Cost.** If the wrong clock is the slow one, `TIME` is early by as much. It still gives the later time if only nodes of an older build answer, or none does within 0.2 s. `Watches.outset` also goes by pongs; that was read, not tested.

**Tests.** `OneTimeTest.aReaderThatAsksTheTimeOfSplitClocksSkipsNothingOnceTheyAgree`, seen to fail, and `flows/time-under-split-clocks-makes-a-reader-skip`.
