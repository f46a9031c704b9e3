# One bad block cost a replica its whole state

**Found by** a tester, on real processes.

**How it showed.** Two replicas each had one flipped bit in cold rows. A copy for a new disk met both, and `recover` could only empty the partition of 200,000 rows. In another run, a replica that had gone on alone met one bit, and its 500 writes were dropped although its log was whole.

**Cause.** The first wrong checksum ended the state, whether or not another was left. Nothing read cold files.

**Fix.** Every failed read of a run goes to the partition's `Health`. The state keeps applying entries and serving other rows. Only when an attached replica has a whole state is it shelved, where `recover` can still use it, and copied anew. Peers that return catch up from its log. A `Scrubber` reads all runs. Mending a bit by its CRC was rejected: a block has no second check, so worse damage would now and then become a wrong row.

**Tests.** `DamagedRowsTest`. All nine cases fail without the fix.

**Cost.** A steady read of about 1 MB/s for each loop. Calls that meet the block in the first ten seconds wait. With one second, an explored seed failed a call while both peers were merely restarting.
