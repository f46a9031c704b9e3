# `recover` emptied intact partitions

**Found by** a tester of the operator's commands, on real processes (`checks/bugs/operator/recover-empties-intact-partitions`).

**How it showed.** With 6,000 partitions, dry runs called thousands of them EMPTY beside three live nodes. Accepting that lost up to 1,604 of 10,000 writes.

**Cause.** A node listed all its partitions for each question, and the managers took an answer later than 500 ms for no copy.

**Fix.** The look-up takes constant time. `Inspector` asks 500 questions at a time for as long as answers come, and the command is refused if a node that is up has not answered.

**At 300,000 partitions** on 100 emulated nodes, of which 25 stayed down after a blackout, the dry run of 176,040 took 3 s. All were recovered 9 s after the order, in one round and under one leader. The answer came after 16 s, and the command waits 40 s.

`LargeRecoveryTest` repeats that with `-Drecovery.nodes=100 -Drecovery.partitions=300000` and a heap of 10 GB. One round recovered 169,000, and answered after 14.7 s. Exactly the 5,000 with no live copy were called empty. Writes to other partitions, sent 6 s after each command, took 0.2 s at most.

**Test.** `RecoverTest`.
