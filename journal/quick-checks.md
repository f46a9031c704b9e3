# Running the checks side by side

**Problem.** `.ci/run` took 36 minutes on 32 cores, though its work is only about 80 minutes of one core. Modules, tests and steps ran one after another, but for four forks in two modules.

**Where the time was.** The sums of the test classes' times, with each module run by itself:

| Tests | Seconds | Longest class |
|---|---|---|
| `cli`, on real processes | 1,335 | 264 |
| `simulation` | 1,201 | 116 |
| Most other modules | 334 | 58 |

**Options**, on a machine that had other work too.

| | Result |
|---|---|
| More forks: 10 for `simulation` and 8 for `cli` | 155 s and 334 s. A fork takes whole classes, so the longest decides, and each fork compiles the same hot code again. |
| Methods side by side in one JVM | 78 s and 108 s. **Chosen.** `runtime`, `process` and `gateway` keep forks, since their tests fill or watch their JVM. |
| With that, modules in parallel | `mvn -B verify` takes 4 min 43 s. A module's tests still hold up those that depend on it. |
| With that, the other steps as jobs, each in a copy of the tree | `.ci/run` takes 9 min 51 s, at a load average of 100. |

No check was dropped. On few cores the jobs run in turn, as before.

**What it uncovered.**

- A port looks free until its server binds it, and again while that server is down. With 16 clusters at once, random draws would meet. The tests' JVM now hands out runs of ports in turn, and names one to each command that starts a cluster.
- Test services had switches in static fields, which reached other tests. They are gone, or their tests run alone.
- `TlsTest` made keys that last 5 s as its JVM's first use of TLS, which on a busy machine took longer. It now makes its other keys first, with the same limits.
- Marked tests that replayed one seed began to pass at any change of timing. They now search up to 600 seeds, and end at the first failure.

**A second pass,** after the tests had grown. Long searches share out their seeds, the emulator's tests skip the optimizing compiler, and the longest tests on real processes start first. No figure was kept for each change by itself.
Together, `.ci/run` took 840 s and 781 s, of which the tests took 801 s and 738 s. Both runs shared the 32 cores with other work, at load averages of 65 to 125. There is no figure for a quiet machine.
