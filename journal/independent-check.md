# An independent check of 00cb3743

Someone who wrote none of the product listed its promises, recorded real clients under faults, and held the records against them. All ran on 16 cores with several times that much work, so no wait here measures a failover. That overload also opened a window that quick machines hide.

## What it found

| Find | State |
|---|---|
| **Lost writes:** [`recover` dropped what two stand-ins had logged in turn](bugs/recover-drops-an-earlier-stand-in.md). | Fixed. With the fix, both episodes held in two runs (125,945 requests), as did 300 new seeds. Those runs may not have met the case; the story does. Nothing else was repeated on the fix. |
| After a rebuild of the managers and a `recover`, a gateway's connection got no answer for 19 s more, while typed clients were served. It went on just as two nodes lost power. | Open, cause unknown. Two more runs of `managers_lose_their_disks` did not show it. |
| A gateway's first calls waited 15.6 s, with no fault. | Probably its start on a starved machine. Not looked into. |
| Three nodes of a heap service with 225 partitions of 0.4 MB answered 15.5, 17.7 and 28.3 s after they were killed. | Open. The wait is processor time, and no run had idle cores. |
| [A rebuild that worked was reported as needless](bugs/rebuild-reported-as-needless.md). | Open. |
| All members reboot, and one is exposed as an old image. Two intact copies wait for `recover`. | [By design](one-rule-for-witnesses.md), but the known issues did not name it. |
| The tutorial's last step named a file that exploration did not write. | The page now says to use the printed one. |

## Each promise

The 35 judged records hold 3,306,931 requests, of which 1,778,380 are acknowledged writes. All clusters used TLS.

| Promise | Record | Result |
|---|---|---|
| P1 to P5, the gateway's order, full disks | All 75 episodes: 1,855,586 requests | The first three finds, and no other. The fifth broke off one part of six. Its record stayed undecided, and its episodes ran again at a lower rate. |
| M1, T1, E1 to E4 | Six runs with 429,403 messages and 78,763 timers, seen by watches and the feed | Held, but for the run that lost writes |
| A second fault during a rejoin | Five new episodes on three nodes, with both stores | Held |
| Data far beyond the cache | The same under `squeezed`. An earlier run's logs showed joined logs and calls that waited aside for the disk. | Held |
| A planned switch loses nothing, and clients move | `standby`, twice, with faults in both clusters | Held |
| A forced one loses nothing before the time that it names, and stops the old cluster | `standby --force`, twice. That time lay 46 and 67 ms before the first node failed. | Held |
| `for-each` calls each key once | 3,000 keys, with the command killed twice | Held |
| An archive restores into three times the partitions | `restore --times 3` | Held |
| `KeyState`, `HeapState` | The short audit | Held |
| A rolling upgrade | `roll` | Held |
| Earlier data opens whole | 6bfe78a, 6434e623 and 31de97cf, each with both stores and a heap service | Held |
| Earlier backups restore | 6434e623 and 31de97cf, with both stores. They cannot save a heap service, and 6bfe78a has no backups. | Held |

Three restores first broke off, since a starved command ran out of time or began during the blackout. They held with less beside them.

The demo in a fresh clone, the chat page and the tutorial from the release archive worked, but for the last find.

## The scripts of earlier bugs

Of 97 runs, 78 held at once, and 9 that were starved held on a second run. The other ten:

- Three were known: a rebuild beside a lost disk, the unseen real clock, and the container's memory, which is inconclusive.
- Two are above: the heap service's restart, and the exposed image.
- Four saved seeds end as "incomplete", with no broken promise. Three do so on 31de97cf too; 7300605222 is new.
- One awaits an error that the gateway [no longer sends](gateway-settles.md), and so never ends. With its nodes back after 35 s, the write is applied once.

## Changed tests

Every test and checker that was changed between b8c1dca1 and 00cb3743 had a second reading. Two had become weaker, and were mended:

- `MessagesTest` made two real restores in place of six, and none from disk to disk.
- `Retention` excused an empty node that counted as lost wherever a rebuild left no members. But that very miscount can be why none are left. The excuse now needs every manager to have been lost.

## Not checked

Zones on real processes, several machines, peak load, a disk that is nearly full, the audit's misbehaving services and accepted losses, and a heap service's backup.
