# A partition goes on alone just as the only other machine stops

**Found by** seed 950045011 of `014d4fa8`, in the check of "two machines". **Nothing was changed.**

**What happened.** Two of four machines were cut off, and a third had been told to stop. One of its loops was the last backup of another partition, so it stayed for its full 10 s.
A node that is leaving is never made a stand-in. The partition went on alone 0.08 s after that process had ended, when its writes had waited 8 s.

**Why it is reported.** The check counts a process as a second machine until it ends, and the scenario started the next one at once. The seed has no lossy link between nodes.

**Not tried.** Naming a leaving node as a stand-in. It would save a few seconds of writes on two disks, and then the 8 s would begin again.
