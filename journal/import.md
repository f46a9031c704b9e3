# Importing files

**Problem.** Moving in took a hand-written loader. Request ids make a retry safe for five minutes, so a loader that died overnight could neither repeat its open calls nor skip them.

## Once for each line

| Option | Verdict |
|---|---|
| Request ids, and a file of progress on the operator's machine | Ids expire, and the machine may be gone. |
| A row for each line | It doubles the rows, and they must be removed again. |
| The `Visit` of `for-each`, with the line's number as its key | Built first, since it needs no new command. But it keeps why a call failed, which may quote a user who is later erased, so the end of a job deletes its failures. A forced switch could then keep that end and lose the note in partition 0, and a failed line counted as applied. |
| **`RunLine`: one number in each partition, and an empty row for each failure** | Chosen. Nothing is ever deleted, so each partition can always answer for its own lines. |

Lines are numbered by the file and not by the partition, so the number still holds after a restore into more partitions.
A job reads no progress beforehand. It sends a partition's first lines, and asks only if they are refused. So a new import touches only the partitions that it writes to.

## Which file it is

| Option | Verdict |
|---|---|
| Its path or name | A renamed file runs twice, and tomorrow's `batch.jsonl` not at all. |
| A hash of all of it | Mending one line makes it a new file. |
| A hash of its first line | That line may be the bad one. |
| **Parts, each with the sum of its lines' hashes** | Chosen. A sum can leave out the lines that failed, and comes from two running totals, so one reading compares a file with all earlier ones. Mended and appended lines become a further part. |

The hash is of a line's tokens and not of the encoded call, which a new version of the service could change in mid-import.

Deleting a bad line moves all later ones, and no sum then fits. Sixteen samples of each file notice that, and the file is refused. That is a guess, but one that can only refuse.
A part whose lines had all failed matched every file at first, since nothing was left of its sum. It now identifies none.

A bad line does not stop the import, since a line that cannot be parsed has no key whose later lines could wait for it. Stopping at the first would keep every order, but a night's run could end after a minute. `--check` is there for those who need the order.

## Giving way

A fixed rate must be guessed, and a priority in the nodes would touch every queue. So the importer keeps a window for each node, which it sizes by how much later its answers come than they ever did. One window for the whole cluster would pile up at the slowest node.

## What it reaches

This is one run on four cores of a busy machine, with three nodes of one core, so the importer and the clients shared the fourth. It is a lead, and no baseline.

```sh
TMPDIR=/dev/shm CORES=1 LINES_TO_IMPORT=1500000 USERS=100000 taskset -c 0-3 checks/bench/import --set streams=48
```

| | Writes/s |
|---|---|
| The peak of a closed loop of clients | 71,882 |
| The import, as a whole command | 42,517, or 59%. **The aim of 80% is missed.** |
| The same beside clients at half of the peak | 24,479. Their p99 went from 29 to 68 ms. |

In a second run, the first reading took 5 s and the cold importer's first 4 s did little. The other 23 s ran at about 63,000 lines/s. So the gap is mostly fixed cost on one core, which more cores should shorten, since parsing uses all. That was not measured.
