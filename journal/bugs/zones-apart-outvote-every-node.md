# Three zones that fell apart outvoted every node

**Found by** a tester on real processes (`checks/bugs/fleet/zones-apart-strand-partitions`). With 18 nodes on busy cores, writes waited 20 s.

**Cause.** A live node loses its roles when most of its peers complain of it. Here that held for all of them. In the emulator 15 of 18 were judged down and came back in turn, so their complaints did not count and the cuts between the zones were recognised late.

**Fix.** A node of which two other zones complain has no vote, and its complaints count as cuts. The first form spared a node only if all its accusers were outvoted too, which failed on real processes as soon as one was down. With that form and 300 partitions in the emulator, the longest wait fell from 3.3 to 1.0 s, and the reconfigurations from 3,687 to 1,182.

## Four more causes

The script has 3,000 partitions and 24 processes, and got about three cores. After that fix writes still waited 30 s, while the managers kept changing their leader.

| Cause | Fix | Test |
|---|---|---|
| Thread dumps showed the leader searching for stand-ins for seconds in one turn. A search that finds nobody asked about every node some twenty times. | It asks once, and a round of reviews ends after 100 ms. | Only the script. A story with costly reviews failed with the fix too, and was dropped. |
| Managers grew patient only when a silent leader was heard again, and none lasted that long. | A live leader's replacement counts too. | `SlowHardwareTest.managersThatStallWheneverTheyLeadSoonKeepOne` |
| Nodes that took over 15 ms to answer a probe were called silent. | Complaints across zones count as a cut if the suspect complains too, or an accuser is cut off itself. | `ZonesTest.norAreNodesThatAreSlowToAnswerTheManagersCalledSilent` |
| Each primary was blamed for its cuts and replaced by a member that had the same. Every turn began the stand-in's copy anew. | It stays if its own zone has a stand-in. | `ZonesTest.norDoTheirPrimariesTakeTurnsWhileStandInsCopy` |

We first took it for starved cores, and the second and third fixes alone changed nothing. With the first, the waits were 17.0 and 16.7 s, and with all four 9.5, 14.0 and 17.7 s.

**What is left.** Every partition needs a full copy, and 3,000 of them on three cores take most of the 15 s.

**Test.** `ZonesTest.threeZonesThatFallApartHaveNoNodeOutvoted`.
