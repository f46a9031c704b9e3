# A short absence cost a copy of everything

**Found by** a tester, on real processes: 606 MB were copied for 5 MB of changes.

**Cause.** Once the log was trimmed, only a full copy was left.

**Fix.** A [longer log, and differences](../differences.md).

**Tests.** `AbsenceTest` and `store/short-absence-costs-a-copy-of-everything`.
