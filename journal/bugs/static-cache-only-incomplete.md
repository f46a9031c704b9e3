# A service with a static cache heard only "incomplete"

**Found by** a new user's first hour.

**How it showed.** `sim` failed with "keys were only partly checked", and named no key, call or field.

**Cause.** The check had found that the same calls come out differently when they run again, and the report kept only the count of such keys.

**Fix.** The report gives the reason for one key. `RepeatedRuns` names the first call that differs, with both answers, and the static fields of the service's classes whose text has changed. It uses a new copy of the classes, so the message is the same in every run of a seed.

**Not covered.** The emulated nodes still share static fields, so such a key stays undecided. A field in another class, or one whose text shows no contents, is not named.

**Test.** `RealClockTest.aStaticCacheIsToldWhatDiffered`.
