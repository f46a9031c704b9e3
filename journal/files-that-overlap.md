# How an import knows that a file overlaps another

A file that continues or mends a known one is recognized exactly, by sums of its lines' hashes. The question was what to do with all others. Release 0.7 refused one that had over half of 16 samples, and [testers got three kinds past it](bugs/import-repeats-lines-of-a-like-file.md). The figures here are counted, not timed.

| Option | Stored for a file of a million lines | What passes unnoticed | |
|---|---|---|---|
| 16 samples, and a share of over half | 160 bytes | A sixth of the copies with 65% of the lines | It was the bug |
| More samples, and a lower share | Some KB | Small overlaps, by chance | Another threshold |
| A hash of every line in partition 0 | 10 MB, read by every later command | Nothing | 10 GB for a billion lines |
| A hash of every line in its key's partition | A second row for each write, for good | Nothing | A third pass, with a read for each line. It would also outlast erasures for every line |
| **The first, the last and up to 8,192 at even steps. Any match refuses** | 80 KB | A piece from the middle with under a 4,096th of the lines, [among other lines](bugs/short-piece-is-imported-twice.md) | Chosen |

Even steps give a guarantee where random samples give a chance: every run of a step's length has a fingerprint. The usual mistakes are a cut copy, a joined file and two dumps that overlap at their ends, and each has a first or a last line.

"Any match" also refuses two honest files that have the same call, which 0.7 took. Nothing in the lines tells those from an overlap. A refusal costs one more option, `--as-new`, where a wrong guess doubles writes for good.

I first wanted to fingerprint pairs of lines, so that a lone "ok" would not count. But a sorted or filtered copy has no pair in common with its source.

The fingerprints are taken in the one pass that also sums the lines, for each stretch between two possible edges of a part. A third pass would have been simpler, and would read each file once more.
