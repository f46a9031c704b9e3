# Arguments of many tiny collections fill the heap while they are decoded

**Found by** a tester, on real processes, also on 6434e623.

**How it shows.** 4,000,000 empty sets are 4 MB encoded and about 250 MB decoded. Twelve such calls at once ended heap nodes of 512 MB. A `Store` service held.

**Cause.** By the code: the readers of collections have no check of the leash, so a dropped call goes on decoding.

**Fix.** The readers are protocol code, which may not look at threads, so the node hands them the check (`BoundService.checkedBy`). A limit on items would have refused calls that the released manual allows.

**Test.** `LeashedLoaderTest.aDroppedCallEndsWhileItsArgumentsAreDecoded`.
