# A wrong clock where the archive ran made `restore --at` useless

**Found by** reading, and then shown on real processes. With that clock an hour fast, a right time was refused as ambiguous. With it an hour slow, the archive's end never moved.

**Cause.** The archive weighed its one clock against the cluster's time as an equal.

**Fix.** A poll's answer says whether the node's time rests on several clocks. The archive then sets its own by it (`ReaderClock`). It follows no later jump of the cluster's time that its machine does not confirm, so `restore --at` still notices one.

**Cost.** A field in `Polled`. An archive that starts while all of the cluster's clocks are wrong alike goes by their time. Answers that take over 0.5 s set nothing.

**Tests.** `OneTimeTest.anArchivesMachineYieldsToTheAgreedTime` and `restore/archive-goes-by-its-machines-wrong-clock`.
