# Half a surrogate pair made a heap state unsavable

**Found by** a tester of services, whose chat service cut a preview through an emoji with `substring`.

The write was acknowledged. From then on the partition could not be checkpointed, copied or upgraded, and no alarm said so.

**Cause.** UTF-8 has no bytes for half a pair, so the one writer of strings refused it: rightly in a caller's key, wrongly in what a service had computed.

**Fix.** Results, rows and state keep the half as three bytes (`Strings`). Arguments are refused as before. Dropping the write instead
would need a save after every write.

**Old logs** hold writes whose result was an exception for this reason, with its digest. Run again, they would return the string, and every
replica would stop. So new writes carry a new note, and those with the old one get the old result. Released clients read the half as U+FFFD.

**Tests:** `RoundTripTest`, `HeapValuesTest`.
