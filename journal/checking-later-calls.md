# Checking the calls that no client makes

**Problem.** A second reader found [five loose checks](changed-tests.md) around messages, timers and the clock. The widest: on real processes every key that got a message was undecided, so the chat's drill had to allow 100,000 undecided keys.

## On real processes

| Option | Why not |
|---|---|
| Let the model send the messages, and search for where each arrives | A group with 1,000 senders has too many orders, and a delivery that asks the clock has no model at all. |
| Have the service report its deliveries | Each user would write that, and the check would believe the service. |
| **Follow the logs, as an archive does** | Chosen. They hold each delivery and firing with its time and seed, and give one order. |

The log is a claim, and is checked. Each client's write must be in it once and fit its caller's times, and the model runs what the *client* sent and must give every answer itself. A read takes the first place that explains it, so there is no search.
What cannot be seen: a read that misses a delivery which no client has seen yet, since a log has no time on the clients' clock.

Logs are read at different moments, so an arrival may be known before its sending. At the end the check therefore stops taking arrivals, and reads all logs once more.
A load in parts follows nothing, since each part would have to read the logs of all.

The audit shares no code with this. Its service keeps every order, arrival and firing in the key's own inbox, which a short script compares across keys and with what three kinds of reader saw.

## In the emulator

| Was | Is |
|---|---|
| A read that asked the clock passed with any answer. | It must be right for a time that a node showed to a read of its key while it was open. |
| A timer or message that threw was left out. | The model must throw the same, on a copy that is then dropped. |
| Every write of a partition whose backlog had ever been full was excused from P4. | Its 15 s start again only when that partition refuses a write while a backlog is full. |
| A drop for a backlog was known by its text, and was right if one had ever been full. | It has its own type, which callers can use too, and one must be full at that entry. |
