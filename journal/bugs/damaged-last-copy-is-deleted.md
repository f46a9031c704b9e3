# `recover` deleted an almost intact last copy

**Found by** a tester, on real processes.

**How it showed.** A partition was started empty, and the files with nearly all of its rows were deleted.

**Cause.** Erasing a state of the disk store made no exception for a damaged one.

**Fix.** Unless a later copy replaces it, its files are renamed to `damaged-*` when they are to go, beside a list of its runs. A start reads such lists, so a crash in between deletes nothing.

**Tests.** `DamageTest.aDamagedStateThatIsErasedIsSetAside`, which fails without the fix.

**Cost.** The files take room until an operator deletes them, with whatever other partitions had in them. No command reads them.
