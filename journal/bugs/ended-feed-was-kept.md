# A client kept every feed that had ended

**Found by** reading, before any release had it.

**Cause.** A client lists its feeds, to move them to a standby. Only closing or a failure took one off the list, so a feed that does not wait stayed there after its last event, with a cursor for each partition.

**Fix.** It also leaves when its last partition has caught up. `WatchesTest.aClientKeepsNothingOfAFeedThatHasCaughtUpAndEnded` guards it.
