# A node served another cluster's rows

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** A machine's directory was emptied with `rm`, which left the folder `store`, and it joined a new cluster. It answered 10 of 36 keys with the old cluster's data, with no alarm.

**Cause.** A state is matched to a log by index and term alone, and young clusters have the same small terms.

**Fix.** A store that has states, in a directory with neither a log nor the file that marks it as a disk store's, stops the start with that reason.

**Not covered.** A store that is swapped for another cluster's inside an otherwise whole directory. Left to try: write the cluster's id into the store.

**Test.** `NodeStatesTest.aDiskStoreThatIsLeftInAnEmptiedDirectoryIsRefusedAtEveryStart`.
