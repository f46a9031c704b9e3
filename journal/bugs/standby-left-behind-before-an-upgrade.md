# A standby that was left behind before an upgrade showed no lag

**Found by** a tester of the fix for second standbys. Under e2c9c0e7 a source was switched to one of its two standbys. After the upgrade of all, the other still showed no lag and no warning.

**Cause.** A standby learned of a switch only from the seal's entry, and the earlier release had passed that.

**Fix.** The source's first answer for a sealed partition names its successor. The standby then warns, and takes no time from that log. It also takes back the time that the earlier release has stored, to when it was enlisted, since nothing says when the seal came.

**Not covered.** A source that still runs e2c9c0e7 names no successor. Only a full copy of every idle partition would show it, and every standby that is upgraded first would pay for that.

**Test.** `StayingInTouchTest.aReaderThatHasPassedTheSealHearsOfTheSuccessorBeforeAnyTime`, and `standby/standby-left-behind-before-an-upgrade` for the standby's part.
