# A version that came under a manager of e2c9c0e7 was never checked

**Found by** reading, and then on real processes. The nodes got the new release and a version whose `load` forgot a field. It erased 50 of 50 values under the old manager, and 50 of 50 more once that was upgraded too.

**Cause.** Only the leading manager noted which versions are checked. The old one notes none, and drops the list whenever it changes the schema.

**Fix.** A node's copy of a version says whether a release that checks has made it, and the node says so in its schema. Managers of both releases keep those bytes. Where the list is missing, a node goes by its own copy, and the next new leader by the first node that had each version.

| Option | Verdict |
|---|---|
| The node waits for a new leader | `cluster restart` would stop at the first machine. |
| Check every version meanwhile | A version that migrates without the mark would drop writes in the midst of a plain upgrade. |

**Tests.** Three in `WithdrawnMethodTest`, from `underALeaderOfAnEarlierReleaseANodeChecksTheVersionThatIsNewToIt` on, and `checks/bugs/upgrades/version-under-an-old-leader-is-not-checked`, which failed before.

**Cost.** To a node with a new disk, every version is new. While the old release leads, it drops the writes of a version that migrates without the mark.

**What is left.** A backup holds the managers' schema and not the nodes', so one that is made under the old leader restores its versions as unchecked.
