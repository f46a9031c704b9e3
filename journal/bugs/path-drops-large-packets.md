# The last two machines waited for ever behind a path that drops large packets

**Found by** reading the rule of the [surveys](../surveys.md), and shown once the emulator had such a path.

**Cause.** Greetings and heartbeats are small. Each new connection worked until its first large write, so the other machine was neither usable nor absent.

**Fix.** Nodes pad their greetings to each other to 2,000 bytes. No connection opens over such a path, and every rule for a cut applies. In 32 emulated runs, one way and both, writes waited 8 to 9 s. On real processes, with packets of over 1,400 bytes dropped for 45 s, the longest wait fell from 44.6 to 8.0 s.

**Tried first.** Only the survey sent a large message. The link then still passed for healed at each new connection, its complaints came and went, and half the runs waited 15 s or for good.

**Jumbo frames.** A path that carried 2,000 bytes and lost longer packets went unnoticed, and a greeting may have at most 4 KB. So connections between machines now ask TCP for segments of at most 2,000 bytes, and such a path simply works. On real processes a write of 20 KB had no answer after 20 s, and now takes 0.1 s (`checks/bugs/fleet/path-drops-jumbo-frames`). `GoingAloneTest.aPathThatDropsJumboFramesCarriesLargeWrites` fails without the rule, `Connection.segmentLimit`, which the runtime and the emulator both follow. Only the script shows that the kernel is told. A network with jumbo frames now carries over four times the packets for bulk data; we did not measure that. A second, long greeting would have made every lossy link slower to open. A fleet [later measured it](../packets-of-a-fleet.md), and machines with jumbo frames now try them at each dial.

**Cost.** 4 KB more for each connection between nodes. Behind such a path, a partition whose writes are all tiny goes on alone too.

**Test.** `GoingAloneTest.aMachineBehindAPathThatDropsLargePacketsCountsAsAbsent`.
