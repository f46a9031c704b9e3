# One slow commit let old images of the nodes pass

**Found by** rerunning a tester's script for [images at a rebuild](rebuild-believes-old-images.md), which lost writes once in six runs on a busy machine. Eight runs on an idle one all passed.

**Cause.** Marks were stored once in 16 times the length of the last commit. After one commit of 400 ms, an idle leader stored none for over 6 s, and nothing measured its disk anew. An image from that time was believed.
The failing run left no trace, so this is the cause of a story with the same steps, and only likely that of the run.

**Fix.** Marks wait at most 2 s, or four commits' time if that is longer.

**Cost.** On slow disks, marks take up to a quarter of the managers' time, and a decision may wait behind them.

**Test.** `RebuildMemoryTest.oneSlowCommitDoesNotPutTheMarksOff`.
