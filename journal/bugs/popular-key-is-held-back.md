# A popular key was held back by an idle node

**Found by** the case `hot` of `checks/bench/waits`.

**How it showed.** A key was offered 40% of what its node could do. Its writes waited 0.6 to 4.7 s and more with each second, while the node was 62% busy.

**Cause.** A key with over half of a node's calls got a fixed pace, whatever room the node had.

**Fix.** The pace rises while calls are held back and the node is at most 80% busy.

**Tests.** `HotKeyTest.aPopularKeyThatItsNodeHasTimeForBuildsNoBacklog`.

**Cost.** A caller that floods a key now keeps its node 80% busy. NEIGHBOURS
