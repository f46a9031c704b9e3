# The upgrade stopped a heap partition whose write had thrown in a `Codec`

**Found by** a tester of upgrades, on real processes.

**How it showed.** Under 6434e623 a write gave a `Codec` half a surrogate pair, or had it decode a long decimal, and failed. The replay after the upgrade succeeded, so all replicas differed from the log and stopped.

**Cause.** [A replay by the earlier rules](old-logs-with-merged-decimals.md) covered arguments, results and the state, but not codecs.

**Fix.** A codec follows the rules of the release that logged the running write: its limits, and 1.5 and 1.50 as one key.

**Left.** A stream that the leash checks has one more stage than under 6434e623, which a write could see in the stream's `characteristics`.

**Test.** `CodecTest.aWriteThatAnEarlierReleaseLoggedGetsItsCodec`.
