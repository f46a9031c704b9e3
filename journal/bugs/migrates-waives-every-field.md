# `@Migrates` let a slip in `load` erase any field

**Found by** a review, and shown by a tester of release 0.7: `leads/filling-a-new-field-lets-load-erase-an-old-one`. A version that filled one new field needed the mark. Its `load` also forgot the address, and 50 of 50 were erased with no alarm.

**Cause.** The mark turned off the comparison of a stored state with what `load` and `save` make of it.

**Fix.** Under the bare mark each stored value must still be found in the result, which may have more and another order (`StateLoss`). The mark names the fields that may lose values, or says `wholeState`. The error gives the mark that would pass. `cluster restart` and each node check the stored states again for the new release, so a class whose bare mark no longer covers it is refused before it serves.

A list's items are matched as a multiset: first equal ones, then each with the first that has all its values. Candidates are grouped by their required plain fields, so 100,000 items that are filled and shuffled take under a second. The matching is greedy, so it can refuse a list that is reordered and filled at once, and whose items differ only in optional fields. It cannot pass a loss.

**Cost.** A marked class now loads and saves a stored state once more at its first write, as an unmarked one does. Programs that change values under the bare mark must name them.

**Test.** `MigrationMarkTest`, and the bare mark in `CheckServiceTest`.
