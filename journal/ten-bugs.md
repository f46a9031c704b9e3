# Ten bugs, from a real cluster to one box

Can a bug that was met in production be reproduced from what the product saved? Ten new bugs were planted to find out. All ten came back, each with one command.
In eight the command itself failed. In two it printed production's wrong answer at the call that was named, and exited with 0.

## Method

The bugs were written from outside, after reading the user docs, and none is in `checks/planted/bugs`. Five are in small services. Five are in the protocol, under the inbox, as a
changed class in front of the jars. The build was bc0a5d9c.

Each ran on a local cluster of three nodes, three managers and six partitions, with `--small --faults --record`. `load` sent 300 or 800 requests a second for 25 s,
while signals and fault files caused failovers. Then `incident --key K` was run with a key from the first violation, and the cluster was stopped. The services' wrong answers were confirmed by checking
the history against the mended class, since the faulty class is a poor model of itself (see below).

A bug counts if one command shows its symptom or stops at the faulty call. The control is that command without the bug, for exploration over seeds 1 to 30.
Exploration ran with `--threads 2 --max-failures 1 --shrink 1`, and its times include shrinking. The machine was very busy.

Three other protocol bugs did not show on the cluster in two or three runs each, and were replaced. One was in the client, so no client bug has been tried. Nor has an archive.

## Results

| | The bug | How it showed | Command | Came back | Time | Needs `--record` | Without the bug |
|---|---|---|---|---|---|---|---|
| 1 | `Store`: a new instance takes the next ticket number from the rows that are left | After a kill, a number was issued twice | `replay --dir --to ID` | Yes: the same wrong 5 at that call. Exit 0. | 3 s | No | Differs there: 18 |
| 2 | `Store`: a cache is static, so it outlives a term | A primary that came back added to an old sum | `replay --dir` | Yes: stops at a wrong `add`, 272 against the logged 65 | 4 s | No | The same difference |
| 3 | `Store`: a read fills the cache without one field | After a kill, a deposit that followed a read lacked its bonus | `replay --dir` | Yes: stops at that deposit, 30 against the logged 18 | 3 s | No | The same difference |
| 4 | Heap: a queue is saved as a `Set`, and comes back sorted | After a lost disk, an alarm and wrong `pop`s | `sim FILE --explore` | Yes: replicas differ at `pop` on the same node, seed 1 | 22 s | No | Passes |
| 5 | Heap: `load` rebuilds a maximum from the last value | After a lost disk and a kill, a read gave 17 for 18 | `replay --dir --to ID best KEY` | Yes: 17, from the directory of the node that had lost its disk. Exit 0. | 2 s | No | 18 |
| 6 | The result of a client's oldest open write is forgotten | After a one-way cut, writes were applied twice | `sim FILE --explore` | Yes: applied twice, seed 4 | 64 s | No | Passes |
| 7 | A deposed primary answers the writes that it has only logged | After a cut, acknowledged writes were lost | `sim FILE --explore` | Yes: a lost write, seed 4 | 113 s | No | Passes |
| 8 | A deposed primary answers reads that saw uncommitted writes | After a cut, a list had a message with another body than was saved | `sim FILE --explore` | Yes: the same, seed 24 | 122 s | No | Passes |
| 9 | A new primary runs writes before earlier terms' are applied | After a one-way cut, wrong lists, and two nodes crashed with "ran twice" | `replay --recording` | Yes: both crashes, at the same entries | 6 s | No: exploration met the crash too, at seed 3 in 12 s | Differs before the crash |
| 10 | A manager hands a role over although nobody can take it | Two nodes were told to stop while the third was dead, and two managers crashed | `replay --recording` | Yes: both crashes, with the same stack | 7 s | Yes: 30 seeds of its incident passed | Differs at the crash |

The table says less than it seems to in three ways.

- **In 2 and 3 the faulty code does not misbehave again.** Replay computes the right answer and stops because the log has a wrong one. That names the call, but a debugger would not see the cause.
- **In 1 and 5 one must know the request id**, and in 5 also the node. Another node's directory gives the right answer.
- **The incident's own faults and calls did not bring back 6, 7 or 8.** Each failed only in a fourth seed, which adds drawn faults and made-up calls. Exploration with no file found them too, at seeds 3, 10 and 88, in 3, 9 and 29 s without shrinking.

## What was wrong or awkward

1. **The history check blames right answers when the service has a bug of this kind.** With 1, 2 and 5 it named answers that were right, in runs with no fault at all. The model seems to make new instances
   where the cluster had none, and shares static fields with the emulated nodes. Exploration then shrank each to no faults, and those histories pass against the mended class.
   So it does fail, and for 1 leaves just the three calls that matter, but its message points the wrong way. Those runs were not counted. The docs do not warn of this.
2. **`incident` makes a cut that had healed last for ever.** Two cuts of 3 s, each between one node and both others, each became an `isolate` of 0.9 s and a `cut` from one peer with no `for`.
3. **`incident` gets no calls from a partition none of whose members answers.** After the crashes of 9 it kept none, and said so. It cannot read stopped nodes' directories.
4. **A recording does not point at a wrong answer.** The recordings of 7 ran to their end. The build without the bug differs on the two nodes that had been cut off, which checks a fix but does not find the bug.
   It says only that a frame has "not the same contents".
5. **`replay --dir` needs `--partition`, even with `--key`.** The docs get the number from `status`, which needs a running cluster, while the directory must be a stopped node's.
6. **Exploration ends with about a hundred lines of branches never reached**, which push the failure and its command off the screen.
7. The tutorial has two sections numbered 6. For the pinned heap on disk, `commands.md` says 512 MB a core and `drill --help` says 1024. `incident` prints "1 faults".

Since then a cut in an incident lasts 5 s, the branches are listed only when no seed failed, and the docs warn of the first point. The ten were not run again.
