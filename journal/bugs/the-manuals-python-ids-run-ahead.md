# The manual's Python ids ran ahead of the clock

**Found by** a tester of the work after release 0.7. At 18,000 writes/s they were 5 minutes ahead after 18 s, and got `ERR` (`callers/the-manuals-python-ids-run-ahead`).

**Cause.** The package `uuid6` gives each id a millisecond of its own.

**Fix.** The manual has a function of two lines, and warns of that package. The error names this cause too.

**Cost.** None.

**Test.** The script.
