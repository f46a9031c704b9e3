# A restarted manager waited for voters that no longer existed

**Found by** `RandomFaultTest` in `raft`: 35 of the first 10,000 seeds, among them 292, 374, 486, 680, 803 and 1083. A
healthy majority elected no leader, for good. No data was lost.

**Cause.** Before it votes, a restarted manager asks others whether its disk was rolled back. It went on once a majority
had answered, and it counted that majority in the membership of its own log. A manager that had slept through a change
waited for removed voters, or did not count itself because it had missed its own promotion. Only a leader could have told
it, and no leader could be elected without it.

**The kind of fault:** a condition for taking part that rests on local state which only taking part can refresh. Raft
avoids it by letting a server vote whatever its own membership says, and the check had brought it back. The membership
now only shortens the wait. Three seconds after any answer the manager goes on, and it asks each manager before working
with it, which is also stricter than before.

**Tests.** `MembershipTest.aVoterThatSleptThroughChangesRestartsWhileItsOldPeersAreGone`, and the six seeds.
