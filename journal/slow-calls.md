# Explaining a slow call

## The problem

Tried as a new user, a call of 2.5 s held up another, and nothing was logged. The dashboard's plots were empty when it was opened, since the page kept the samples. The aim was a line that says where the time went, at under 1% when nothing is slow or sampled, and with no change to a replay.

## The times

| Option | For | Against |
|---|---|---|
| Let the watchdog's ticks tell | No work for a call | It sees nothing under 40 ms, so a span would be empty. |
| A record of times for each call, which the worker fills | One object to pass | An allocation, and a cache line that crosses cores twice more |
| **Pass on what is timed already** | The worker reads the clock around each run for the balancer, and the loop around each request for the metrics. | Six more fields in a request, and two in a job |

A backup's part was the hard one. Its latest acknowledgement says little, since a quick backup has acknowledged later entries by the time that the slow one lets the write commit.
So a primary notes each acknowledgement until its entries are committed, in one array of longs (`SyncTimes`). A healthy stream holds three to six. A member that is dropped is noted too, as that is the usual end of a long wait.

The log is bounded by a ration, and not by sampling: a stall's first call to end is its cause, and those behind it only say "queued".

**What it costs** was read from one node's samples in async-profiler, at the peak of `many-users.toml` with shorter inboxes. The aim is under 1%.
Sync times, the call's scope, the meters by method and the stamps took 1.6%. Of that 1.3 was `SyncTimes`, whose array had left the processor's cache by each ack. Read ahead with the primary's other parts, all of it takes 0.8%.
Each is one profile, the first on a busier machine. The second leaves out the two more objects that the read-ahead now fetches, and both leave out readings of the clock that the balancer needs anyway.

## A service's lines

| Option | Against |
|---|---|
| SLF4J's MDC | It needs Logback or the like in every command, and two strings for every call. |
| A provider of our own | SLF4J warns of two, and `println` would have no context. |
| **End the line as it is printed** | It relies on the simple logger's use of `println`, which `DiagnosisTest` holds it to. |

A call pays one thread-local store, and the text is made only when a line is.

## A service's meters

A call that misses a row runs again, so counting at once would count it up to five times. What a run records is kept until it has succeeded. The timer's clock is not the environment's, since a recording holds each reading of that, and a service that gained a timer would no longer replay.

Names are labels. As parts of the metric's name, a counter `x_seconds` and a timer `x` would fail the whole scrape.

## Traces

The context is a message of its own before the request, so the request's format, records and cost stay as they are. The client takes a supplier of the header, and does not depend on OpenTelemetry's API, whose version applications manage.

## The dashboard

Its process keeps an hour of samples. The p99 by method comes with the nodes' reports, as the counts of the histogram that `/metrics` has. Scraping the nodes was the other way, but needs their HTTP ports and a connection to each of thousands.

A backup tells the managers when it is whole, and they store that time. Reading the backup's own directory would need its credentials.

**Not reached.** Partitions that share runs have no sizes of their own, so with streams the page lists the largest streams. A stream that is too large is divided, which narrows it down.

**A wrong guess.** The first line quoted a key with a helper that does not escape, so a key with a line break forged a line. The test with such a key found it.
