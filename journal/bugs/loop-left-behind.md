# A node that returned with fewer loops left one behind

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** A node with two loops came back on an empty disk with one. `status` listed a second `node:0` as down, also after `write-off`. By the code that
loop also holds up upgrades and rebuilds.

**Cause.** Each loop registers by itself, and none said how many its process has.

**Fix.** Each says so to every manager. The leader forgets a loop beyond that number once no partition names it, which is after its copies have been made elsewhere.

**Not taken.** Writing the loop off at once. The node may only have started without its volume, and that loop's disk may hold a last copy. If it returns after it was forgotten, it joins anew.

**Cost.** A recording names the number of loops, and is at format 2.

**Tests.** `FewerLoopsTest`, and `RegistrationTest.aLoopThatIsNoLongerRunIsForgottenAndMayReturn`.
