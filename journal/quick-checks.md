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

**A third pass,** when `.ci/run` took 1,203 and 1,305 s. Maven runs the modules' tests as a chain: the lower modules, then `simulation`, then `cli`. On a busy machine `simulation` had used 9,600 s of processor time after 123 of its 200 classes. One class runs an overload with 150 timings, and took 29% of all its tests' time. The seven largest searches took 80%.

| Change | By itself |
|---|---|
| `simulation` is the job `stories`, at `nice` 5. Its tests have no real time limits, so they can use what the real processes leave. | It leaves the chain. At `nice` 10, on a machine that other work kept at a load of 160, it got only 1.4 cores. |
| Its JVM has the optimizing compiler again. The second pass's choice was right for a far smaller suite. | A run of that overload takes 13 to 16 s of processor time, where it took 23 to 28. The first two runs take 85 s, against 54. |
| Classes with `@Order(0)` start first in every module. | Not measured. The longest share of one search takes minutes, and could have started last. |

No test, seed or limit changed. `mvn -B verify` still runs them all. The first whole run took 1,678 s, beside other work at load averages of up to 160, and with `stories` starved for its first 12 minutes. It used 19,600 s of processor time in all, which is 610 s of 32 cores.

On an empty local repository, modules that compiled side by side raced for Error Prone's jars and left five empty. The lint job now lets one module fetch them first.
