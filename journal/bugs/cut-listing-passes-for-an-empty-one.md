# A cut listing passed for an empty one

**Found by** a tester of release 0.7, on real processes. One connection broke between the head and the body of a listing. The next backup deleted the last one, or a resumed archive dropped all of its bytes.

**Cause.** The JDK's client takes an early end of a body for its end, and the S3 library reads an empty body as a last page. Two places then acted on what the listing lacked.

**Fix.** Every answer must have its announced length, and every page must say whether it is the last. An archive's object that is not listed is asked for by name, a kept version that is not listed stays kept, and nothing is deleted before the commit. See [object storage](../object-storage.md#answers-that-cannot-be-trusted).

**Cost.** What failed runs have uploaded stays until a backup succeeds. A backup lists its files once more.

**Test.** `BucketFaultsTest.aBrokenListingCostsNoFileOfTheLastBackup`, `aBrokenListingDoesNotShortenAnArchive` and `eachRequestInTurn`.
