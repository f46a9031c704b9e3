# `promote` waited for a standby that had been given up

**Found by** reading, after the [race of the two commands](give-up-races-a-switch.md) was closed.

**How it showed.** `restore --give-up` emptied the standby after `promote` had looked at it. `promote` then waited for its whole `--timeout`, which may be a day, and said that partitions had not caught up.

**Cause.** It asked the standby's managers only once the standby had caught up, and an emptied one follows nobody.

**Fix.** While it waits, it asks them each second whether the standby is given up. An empty partition alone does not tell, since one that `recover` has emptied follows again.

**Test.** `GiveUpRaceTest`.
