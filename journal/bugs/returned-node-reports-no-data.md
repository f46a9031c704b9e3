# A node that had just erased replicas reported far too little data

**Found by** tracing, in the emulator, why a restarted node of a real fleet had taken too many copies. A returned node reported 0 MB for 56 replicas of about 70 MB.

**Cause.** For a minute after an erasure, the ratio of files to rows could only fall, so that leftovers would not count. Copies that had only begun pulled it down.

**Fix.** Replicas count for at least their rows, as far as the files bear that out.

**Test.** `SpaceGaugeTest`, which fails without the fix.

**Not fixed.** That run's refusals had another cause. A repair prefers the rack that lacks a replica, and fills a node there right up to its reserve. The real fleet was not run again.
