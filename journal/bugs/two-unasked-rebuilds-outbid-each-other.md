# Two managers that rebuilt unasked outbid each other for ever

**Found by** exploration: seed 970006092 on `817cf1ab`.

**How it showed.** All five managers were restored from images while some nodes' disks were slow. They raised their alarm, and then nothing was decided for the rest of the run.

**Cause.** An unasked rebuild gives way to the first manager by address only until it has begun to fence the nodes. Here the second began half a second before the first. Each then saw the other's epoch, and chose a higher one, ten times a second.

**Fix.** An unasked rebuild that is outbid ends, and frees its nodes. If the other fails too, it begins again 3 s later.

**Rejected.** Giving way also while fencing: an operator's dry run on the first manager would break off a rebuild that is nearly done.

**Test.** `RestoredManagersTest.twoOfThemThatRebuildUnaskedDoNotOutbidEachOtherForEver`, which failed before.
