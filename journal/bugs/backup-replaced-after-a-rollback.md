# After every machine went back to an image, the next backup deleted the only copy of the lost writes

**Found by** a tester of the operator's tools. It showed only once the log had been recycled; before that the command refused, as it should.

**Cause.** Before its log's base, a primary says that it holds an entry unless a recorded opening contradicts that. An opening was recorded only if the partition had formers or learners, and only after a doubted takeover. Images of a clean stop are not doubted.

**Fix.** The opening of every term is recorded whose evidence is doubted or whose primary has restarted since it was named. The managers' leap cannot stand in for it, since the lost writes may be of the image's own term.

**What is left.** Later restarts could hide the opening: see [that bug](restarts-push-out-openings.md).

**Cost.** Each such opening adds about 12 bytes to a configuration.

**Test.** `TracedPositionTest`.
