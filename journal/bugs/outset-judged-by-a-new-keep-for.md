# A saved outset was judged by a new `@KeepFor`

**Found by** a tester, on real processes. After an upgrade that kept events for longer, the saved cursor of a quiet key was "too old". It was new since e2c9c0e7.

**Cause.** `Outset` worked out whether a removed event had been owed from the time for which events are kept now. Its twin was worse: after a shorter time, an owed event was passed over in silence.

**Fix.** The feed's head notes when it last removed an event, and when that time last changed. An outset holds if nothing has been removed since, or if the time is unchanged and the event was overdue. `watch KEY` also replaces its outset by the key's own latest cursor, once it has found the key quiet.

**Cost.** An outset of a partition that never answered its reader can still be too old in error, if the time has changed and other events have gone since.

**Tests.** `OutsetTest` and `callers/longer-keeping-makes-a-quiet-cursor-too-old`.
