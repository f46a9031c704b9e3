# A dry run overlooks the copy of a node that has just returned

**Found by** exploration, in 2 of 2,000 seeds, once it judged `recover` by the disks.

**Showed as** "No live node has a usable copy", beside a node that had been back for over a second with 123 entries.

**Cause.** The managers ask only the nodes that they know to hold a copy. A replaced node tells them when it asks for leave to delete it, up to 1.5 s after its return.

**Effect.** Accepting the loss inspected again, which in the test was late enough to keep the copy.

**Test.** `ReturningKeeperTest`, which failed, and passes now.

**Still open.** In seed 2929 a learner with a whole copy is let go 0.4 s before a dry run, and is named again while that runs. It is not asked, and the dry run keeps 43 entries of 64. No fix was tried, and the accepting was not run.
