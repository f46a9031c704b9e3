# Three zones that fell apart outvoted every node

**Found by** a tester on real processes (`checks/bugs/fleet/zones-apart-strand-partitions`). With 18 nodes on busy cores, writes waited 20 s.

**Cause.** A live node loses its roles when most of its peers complain of it. Here that held for all of them. In the emulator 15 of 18 were judged down and came back in turn, so their complaints did not count and the cuts between the zones were recognised late.

**Fix.** A node of which two other zones complain has no vote, and its complaints count as cuts. The first form spared a node only if all its accusers were outvoted too, which failed on real processes as soon as one was down. With that form and 300 partitions in the emulator, the longest wait fell from 3.3 to 1.0 s, and the reconfigurations from 3,687 to 1,182.

**What is left.** The script has 3,000 partitions and 24 processes, and ran on four shared cores. With the first form writes waited 13.6, 29.8, 14.7 and 29.7 s, and with the second 12.5, 30.4 and 30.9 s. In the two long runs whose logs we read, the managers changed their leader 11 and 27 times, and each new leader had to learn of the cuts anew. So the bug stays open. Sparing racks by the same rule changed nothing in the emulator, and was not kept.

**Test.** `ZonesTest.threeZonesThatFallApartHaveNoNodeOutvoted`.
