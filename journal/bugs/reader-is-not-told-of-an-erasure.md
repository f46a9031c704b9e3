# Beside a second service, a key's Java reader is not told of an erasure (partly open)

**Found by** a tester of the work after release 0.7. A read passed over an erased event in silence, and a running watch just went on (`callers/reader-is-not-told-of-an-erasure-beside-another-service`).

**Cause.** Beside other services' events an erasure only empties its own, and the client passed over those as it does over the others'.

**Fix.** A reader that began behind an event, and meets an emptied one of its own service, is told that its cursor is lost. So none is skipped in silence.

**Still open:** a reader that has got all of them is not told. Its cursor is the one that `now()` gives after the erasure too, so no test of the cursor can tell the two apart. The erasure would have to append an empty event, which this fix would then report. That changes what a write stores, so it needs level 4, and was not tried.

**Cost.** A typed reader of a key looks at each event's tag once more.

**Test.** `SeveralServicesTest.threeServicesWithOneKeyKeepApartAndAreRestoredTogether`. The script still fails for its watch.
