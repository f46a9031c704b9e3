# A partition goes on alone just as the only other machine stops

**Found by** seed 950045011 of `014d4fa8`, in the check of "two machines".

**What happened.** Two of four machines were cut off, and a third had been told to stop. One of its loops was the last backup of another partition, so it stayed for its full 10 s.
A node that is leaving was never made a stand-in. The partition went on alone 0.08 s after that process had ended, when its writes had waited 8 s.

**Why it is reported.** The check counts a process as a second machine until it ends, and the scenario started the next one at once. The seed has no lossy link between nodes.

**Fix.** We first left it, for a few seconds of writes on two disks. Such a node [now stands in](alone-beside-a-leaving-node.md). This seed was not run again.
