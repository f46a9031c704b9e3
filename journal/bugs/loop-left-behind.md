# A node that returns with fewer loops leaves one behind

**Found by** a tester of the operator's tools, on real processes. **It is not fixed.**

**How it showed.** A node with two loops came back on an empty disk with one. `status` listed a second `node:0` as down, also after `write-off`. By the code that
loop also holds up upgrades and rebuilds.

**Cause.** Each loop registers by itself, and none says how many its process has. Left to try: say so, and have the managers remove the rest.

**Test,** expected to fail: `FewerLoopsTest`.
