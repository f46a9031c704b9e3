# Beside a second service, a key's Java reader is not told of an erasure

**Found by** a tester of the work after release 0.7. A read passed over an erased event in silence, and a running watch just went on (`callers/reader-is-not-told-of-an-erasure-beside-another-service`).

**Cause.** Beside other services' events an erasure only empties its own, and the client passed over those as it does over the others'.

**Fix.** A reader that began behind an event, and meets an emptied one of its own service, is told that its cursor is lost. So none is skipped in silence.

A reader that had got all of them met none. Its cursor was also the one that `now()` gave after the erasure, so no test of the cursor could tell the two apart. From level 4 the erasure therefore adds an empty event, which that reader meets and a later one starts behind.

**Cost.** A typed reader of a key looks at each event's tag once more. Such an erasure writes one more event, which the gateway shows.

**Test.** `SeveralServicesTest.threeServicesWithOneKeyKeepApartAndAreRestoredTogether`.
