# After the managers rebooted, a node that was cut off from them held its partitions up

**Found by** testers of the managers, on real processes: even a planned reboot was enough.

**Cause.** Every reboot of the managers begins an era, and a node took [no configuration of another era](configurations-cross-a-rebuild.md) from a peer. So it could follow no new primary.
After a power loss the managers also held its partitions until they had heard it.

**Fix.** It is heard, and enters the era, [through a peer](../go-betweens.md).

**Tests.** `CutFromManagersTest`, with 1, 5 and 70 planned reboots, and with a power loss.
