# Converting the heap data of the releases

**Problem.** A heap service now runs on its primary only, and its state is rows. Three releases left checkpoints of the saved state with calls logged behind them.
Every acknowledged write and request id must survive, replicas must end equal, no answer may change unnoticed, and a failure at any moment must be harmless.

## Options

Only the last was built. The others were rejected by reasoning, so there are no numbers for them.

| Option | Why not |
|---|---|
| Each node converts its own directory as it starts | It does not know where the committed log ends, and a service that is not deterministic leaves different rows, which later changes of single chunks would garble. |
| Hold the old checkpoint and entries as rows, and convert in one system write | Copies and checkpoints would work meanwhile. But all of a loop's log, 256 MB or more, would be on the heap at once, and the write path would keep a check for good. |
| Log rows and ids in steps, as a restore does | Each engine would have to keep the old state beside half of the new one, and the disk store writes back when it likes. |
| **The primary logs the blocks of an ordinary snapshot, and each replica imports them as a full copy** | Chosen. Both engines already build a copy beside the old state and swap it in once it is durable. The price is that no copy of a partition can be made until it is converted. |

## Smaller decisions

- **Writes behind the last digest are not run.** They were answered only once their digest had committed, and they are the ones that may hang. That made skips, retries and the count of slow writes needless.
- **A differing read stops the replica,** unless a later sample of the state agrees or no write came since the last one. The release went on with an alarm, and an answer could change.
- **Another order in a saved list** is harmless only if loading that list backwards gives equal fields. That replaces the release's 245 lines of probes. Stopping at every such order was tried, and stops a correct service that lists a `HashMap` which has once been larger.
- **An order that `load` loses** needs consent. The release repaired it at each load, and nothing does now.
- **Consent is not logged.** Its outcome is. If the primary dies in between, the operator is asked again.
- **The first release's code is named by a setting,** not by `resume`. A `Store` service runs those calls on every replica, so consent at the primary would cost full copies. A path in place of a version would be remembered while the jar behind it is replaced.

## Evidence

`ReleasedHeapTest` passed with `-Dconversion.seeds=1000`: five kills, power losses or emptied disks in each run, timed just after a part was logged or installed for as long as any was left.
`checks/audit/upgrade --store heap` passed from all three releases, with a kill and a blackout during the conversion.

## What went wrong

The first audits ended with a partition that refused to convert, which looked like a bug in the digests. The audit's service had just been taught to read the real clock, and the
release's own replicas had differed before the upgrade. The refusal was right. That service is now steady when it starts on an earlier release.
