# After a late mount, one rebooted old image leads alone and loses writes that two intact disks hold

**Found by** a tester of the changes to the managers, on real processes of `014d4fa8`. **It is not fixed, and has no test yet.**

Steps (3 managers, 3 nodes, 3 replicas, 6 partitions, memory store, each process with its own /dev/shm, 60 calls/s):
1. kill -9 all managers, so that their marks stand still. Copy n1's directory (SIGSTOP, cp -a, SIGCONT). Let writes go on for 3 s.
2. kill -9 all nodes and empty their /dev/shm (a reboot). Put the copy in place of n1's directory. Start the managers.
3. Move each node's directory aside and start n0, n1, n2 in turn on empty ones (volumes not mounted), each until "restarted with another disk".
4. SIGTERM n1, give it its directory (the image), start it. Wait 10 s. Then do the same for n2 and n0, whose directories are intact.

Shows: n1 alone leads at once, blank nodes copy from it, and status says 6 of 6 serving, none under-replicated. Checker: 106 'lost' of 994 ok results, 53 results not of the final history, 2 ids with two results.
n1 logs "goes on from one rebooted disk". When the intact volumes return they "keep committed writes that conflict", and all partitions go on with ONE disk.
Control (no step 3): the partitions wait for n0 and n2, and nothing is lost. Release 6434e623: serves nothing and asks for `recover`, so no wrong answer.

Cause: Draft.reinstate (Draft.java:206) makes the first returning disk the only member. The other displaced member is a lost former that is no voucher (Draft.lose, :219), so Takeover.weighAnswers has "heard every member" with one doubted vote, although the managers' own note says that another disk may return.
Idea: while `displaced` is not empty, let a reinstated member lead only if it is sure; otherwise wait for the rest or for `write-off`.
It takes a late mount, an unclean reboot, and an image that the managers' marks do not expose.
