# Finding out which machines a primary reaches

A partition may go on alone only if its primary can reach no other machine, and must do so within 15 s. The managers inferred that from complaints about stand-ins.
That was [too slow among many machines](bugs/cut-from-many-machines.md), and [took a full link for a cut](bugs/busy-links-that-lose-a-little-pass-for-cuts.md).

| Option | |
|---|---|
| Count a primary that has failed with a few stand-ins as cut from all | It goes on alone beside the one rack that it does reach. Not built. |
| Name ever more stand-ins at once | Each that is reached starts a full copy, and a full link still passes for a cut. Not built. |
| **The primary greets the machines on new connections, and reports who answered** | It costs no configuration, and nothing waits in front of a greeting. |

The managers still decide, since only they know which machines are dead, leaving or without a working disk. Rounds are counted and not seconds, so a primary's own pause is one miss.
A miss counts only against a life that the managers have heard without a break. A machine that holds the partition must also be complained of, as an old connection may work where no new one can be made.

**Wrong guess.** Results first lapsed after 4 s. The two ends of a cut take turns of up to 4 s as the primary, so neither ever had three misses. They now last 7 s.

**What it gives up.** A machine that returns [padded greetings](bugs/path-drops-large-packets.md) but can carry nothing else counts as present. If it is the only one, the partition waits.
With more than about 7,000 machines, one round of surveys takes longer than the write's 8 s.
