# A feed's early cursor passed over expired events

**Found by** a tester of events. An indexer began at the oldest event, saved its first batch's cursor, and returned after the retention. It skipped 92 events with no error.

**Cause.** That cursor had `OLDEST` for each partition that had not been delivered yet, and `OLDEST` is never too old. `watch --cursor-file` saved it too, for keys as for feeds. A running feed that was cut off from its start skipped in the same way.

**Fix.** Readers use an `Outset`, which has the time of their beginning. A partition calls it too old once it has removed an event that was still to be kept at that time. In its first 5 s, a running feed takes what is left instead, since a busy partition removes events all the time. It also does at feature level 1, whose nodes refuse every outset.

`EventRows.START` would have been simpler, but is too old in every partition that has ever removed an event.

**Cost.** A saved outset can be called too old without a loss: by a node of the last release, and [after `@KeepFor` has changed](outset-judged-by-a-new-keep-for.md).

**Test.** `WatchesTest.anEarlyCursorBecomesTooOldForThePartitionsThatHadNotAnswered`, `aFeedThatIsCutOffFromItsStartIsToldOfWhatExpired`, and `flows/saved-feed-cursor-skips-in-silence`.
