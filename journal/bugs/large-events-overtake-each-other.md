# Large events overtook each other in a group

**Found by** a tester of release 0.7. A first `XREADGROUP` on 1,200 events of 250 KB got `UNKNOWN`, and the next went on behind them. Over 1,000 came early (`reports/large-events-overtake-each-other-in-a-group`).

**Cause.** A reader gathered by count alone. The reply was found too large only as it was written, and the reader was not told.

**Fix.** A batch ends at 1 MiB, and a reader that holds so much asks for no more. A Java consumer's window ends at 4 MiB. Names and JSON can still swell a reply, so whenever an error replaces one, its events go back as failed and its reader closes. The third attempt then has each alone.

**Cost.** A backlog of large events takes more commands.

**Test.** `ConsumerGroupsTest.aBatchIsBoundedInBytes`, and `RepliesTest.aGroupsReaderHearsThatAnErrorHasTakenThePlaceOfItsEvents`.
