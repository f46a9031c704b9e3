# Three zones that fell apart outvoted every node

**Found by** a tester on real processes (`checks/bugs/fleet/zones-apart-strand-partitions`). With 18 nodes on busy cores, writes waited 20 s.

**Cause.** A live node loses its roles when most of its peers complain of it. Here that held for all of them. In the emulator 15 of 18 were judged down and came back in turn, so their complaints did not count and the cuts between the zones were recognised late.

**Fix.** A node is not outvoted by accusers that are all outvoted themselves. Their complaints count as cuts. With 300 partitions in the emulator, the longest wait fell from 3.3 to 1.0 s, and the reconfigurations from 3,687 to 1,182.

**What is left.** The script passed with 13.6 s, for 3,000 partitions and 22 processes on four shared cores. That margin is thin.

**Test.** `ZonesTest.threeZonesThatFallApartCostNoNodeItsRoles`.
