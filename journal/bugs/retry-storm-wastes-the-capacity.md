# A storm of retries wastes the capacity

**Found by** a tester, once, on real processes: at twice the capacity, with Redis clients that hang up after 1 s, 11 of a possible 60 writes/s were answered. The emulator gave 2 to 29, with 12 to 600 partitions.

**Cause.** A Redis client states no time-out, so the gateway goes by its own 30 s. It let seconds of calls queue at a node, and sent the others oldest first. The oldest that was still wanted was about to be given up, so nearly every call ran for a caller that had gone.

**Fix.** `GiveUps` notices when a link's callers keep giving up, which it tells from a failure by their giving up on calls made after the first did. The link then keeps 150 ms of calls at the node, and sends the newest first. Every eighth is still the oldest, for patient callers. No call passes an earlier one of its chain.

| Option | Writes answered each second, of 60 |
|---|---|
| Only the short queue at the node | 4 to 32 |
| Only the newest first | 6 without retries |
| Both, where the oldest's turn could go to a young call of the same partition | 59 to 60, but a patient caller waited over 5 s |
| **Both** | 52 to 53 |
| Refusing calls that are older than callers' patience | Not built. A refusal closes its connection, so one impatient program would close everyone's. |

**Test.** `RetryStormTest`, in the emulator. It was not run on real processes.
