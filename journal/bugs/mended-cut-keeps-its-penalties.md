# A mended cut kept its penalties

**Found by** a tester of large fleets, on real processes. After two cuts were mended, 189 and 101 partitions stayed short of a replica for 63 and 50 s.

**Cause.** A lasting cut earns penalties of up to 60 s: for the pair, for a node that its peers outvote, and for a node that fails to follow a partition. Nothing tried the link meanwhile, [unless a write waited](healed-cut-blocks-a-stand-in.md).

**Fix.** While a pair or one of its nodes has a long penalty, the leader has one end greet the other every 2 s (`Mends`). Once greetings arrive where they were missed, all three penalties end. Each further mend of that link takes twice as long a proof, so one that comes and goes is still kept out.

**Limits.** A link that carries greetings but no writes shows no change, and its penalties run their course. A node that has been on probation is not used for balancing until twice the penalty's length has passed, as before.

**Test.** `ZonesTest.partitionsAreWholeSoonAfterALongCutIsMended`. Its two cuts took 32 and 51 s before, and take 5 and 3 s.
