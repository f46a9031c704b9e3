# Getting to 100,000 clean seeds

**Problem.** On `7a074f6`, 5 of 100,011 seeds failed, and about 500 more ended early under a wide excuse. We narrowed the
excuse, asked for service from heirs too, and explored each new build on seeds never run before. Only finished batches are counted.

| Build | Seeds | Failed | What failed |
|---|---|---|---|
| `d427b3a` and one before it | 70,000 | 8 | The checks: P4 counted from before latent damage was found, and injected yields never ended |
| With the rule for heirs | 50,000 | 19 | Mostly [heirs that could not inherit](bugs/heirs-that-could-not-inherit.md) |
| The next two | 90,000 | 19 | 12 undecided [histories](history-check.md), 6 more cases of heirs, and P3 judged after an excused loss |
| `c1785b7` and the next two | 135,000 | 4 | Two [losses that a learner could have prevented](bugs/witnesses-never-asked.md), one undecided, and one excuse that missed entries applied during the grace |
| `0281dd5` to `b47dbfb` | 400,000 | 5 | Two cases of heirs, [a lost fetch](bugs/fetch-lost-in-a-reconnection.md), a preventable loss, and [one that is not](bugs/undetectable-losses.md). An unfinished batch found one more case of heirs. |
| The last but one | 50,000 | 0 | |
| `31f5165` | 100,000 | 0 | 31 ended early |
| `e2e9904` | 100,000 | 0 | 46 ended early. This build fixes [a fault that only the outside check found](bugs/old-damage-counted-again.md). |

The rate did not fall evenly: the last real loss was found only two builds before `31f5165`. So a clean
100,000 bounds the rate at about 3 in 100,000, and no more. One of the failures was caused by an earlier fix.

A saved seed stops meeting its bug as soon as timings move. Several late fixes were therefore also applied to the very build that had
failed, and the seed run there. Step-by-step stories (`HeirTest`, `WitnessTest`) guard better than the saved seeds do.
