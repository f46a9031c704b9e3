# Reads that grew large in mid-pipeline were logged by the thousand

**Found by** a test of the gateway's chains, which had stood marked.

**Cause.** Each key that had shown small results could have 128 logged reads open, with no bound on the keys.

**Fix.** One bound of 128 holds for the whole connection, in place of two. A read that returns much keeps its place until none is open.

**Cost.** A connection that mixes reads with writes on the same keys has at most 128 such reads in a round trip. That was not timed.

**Test.** `ChainedReadsTest.fewAreLoggedThatGrowLargeInTheMiddleOfAPipeline`.
