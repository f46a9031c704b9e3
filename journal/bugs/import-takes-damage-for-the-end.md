# An import took a damaged gzip header for the end of the file

**Found by** a tester of release 0.7: `reports/import-passes-over-the-rest-of-a-joined-gzip`. 3,000 of 10,000 lines ran, with exit code 0.

**Cause.** After a gzipped part, the JDK's reader takes anything that is no whole header for the end.

**Fix.** Commons Compress reads the parts, and refuses whatever follows the last. Any failure to read is now a refusal before the first write. Nothing else in the product reads gzip.

**Test.** `ImportTest.damageBetweenTheGzippedPartsOfAFileIsNoEnd`.
