# `recover N` said to erase disks that other partitions waited for

**Found by** a review of the code.

**How it showed.** In the emulator, after a blackout with two nodes away, the dry run for one partition said to erase their disks. The other partition still waited for them.

**Cause.** The advice looked only at the partitions that were being recovered.

**Fix.** It says to keep every disk that another unavailable partition names.

**Test.** `RecoverTest.itDoesNotSayToEraseDisksThatOtherPartitionsWaitFor`.
