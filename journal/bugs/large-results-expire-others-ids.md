# One client's large results expired everybody's ids in seconds

**Found by** a tester of the clients. Writes with ids and results of 100 KB, 100 a second, made another client's small write "expired" after 2 s, and also a write that had never been sent.

**Cause.** Above 16 MB a partition forgot ids by age alone, which raised its horizon for all.

**Fix.** It first drops results of over 1 KiB, oldest first, and keeps their ids. Only their own retries are then "expired".

**Not built.** Making writes wait for room. One client with a fast clock could fill the table with ids that cannot be evicted, and stop all other writers.

**Still open.** A retry of the large write itself gets no result. Keeping it needs results on the disk, in every replica, checkpoint and copy; running the write again would apply it twice. About 200,000 small ids in one partition, or a node's heap, still shorten the window for all.

**Test.** `PartitionIdsTest.largeResultsGoBeforeAnyIdDoes`; `aLargeResultLastsTheWholeWindow` is expected to fail.
