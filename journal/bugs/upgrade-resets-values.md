# A new version's load replaced stored values by a default

**Found by** a tester, on real processes. A `load` that gave every name the default "guest" erased 200 of 200, with no alarm.

**Cause.** The check only counted the values that are not zero or empty, so that a state may note the time.

**Fix.** Each field must still hold every value that it had. The two runs look alike, so both are refused, with two exceptions: a field that differs between two saves of one instance, and one that holds only times before and after. A time is an `Instant` or a number between 2020 and 2100, or a text with a date or a time of day, whose other words must stay. A wrong guess at that refuses a right service, which `@Migrates` mends, or passes a field whose numbers all lie in that range before and after.

A tester showed that my first guess was wrong both ways. It knew only a `long`, so seconds in an `int` blocked every write after an upgrade. And it excused a whole text for its date, so "2026-03-01 paid 30 to bob" was cut to two words. Digits right beside a date still count as part of it, and only English names of days and months do.

Watching for reads of the clock would be exact, but only a real node rewrites the classes, so `sim` would judge otherwise than a cluster.

A `load` that forgets a time and puts the present one in its place is the same program as one that notes the time, and passes.

**Test.** `StateGuardsTest`, whose lossy version resets a value to 1 again, and `checks/bugs/upgrades/upgrade-that-resets-values-erases-them`, `time-noted-as-a-number-blocks-writes-after-any-upgrade` and `lossy-load-erases-texts-that-hold-a-date`.

**Cost.** A version that recomputes a stored value needs `@Migrates`.

The guess has since been [replaced by an experiment](load-check-guessed.md).
