# Several services in one deployment

**The problem.** Three teams that tried the system as new users had to merge their services into one class, one key space and one type of event. The aim was the least new code, no change to a cluster with one service, and no cost to its calls.

## The design

The managers, the log, replication, backups and standbys still see one service, with one schema. The first service has its own names. An added one has its interface's name in front of its methods, settings, stored types, groups, tables and timers. So adding a service is an upgrade that adds methods, and removing one is refused by the rule that refuses a removed method.

A `ServiceStore` both names the rows and tells `open` which class is wanted, so none of the wrappers between a node and a class had to learn about services. `ServiceSwitch` picks the machine by the method's position, and is not there with one service. The only work that such a call has gained is a search in an empty array of `@Internal` methods, and a test for an empty name when it opens a table. That was not timed.

## What was weighed

| Question | Chosen | Not chosen |
|---|---|---|
| What names a service? | Its interface's simple name, as clients and the gateway already did. | A number by its place among the options: reordering them would give one service another's rows. A prefix for the first too: all stored data would move. |
| Where do events go? | Into the key's one stream, with the service in the value. The Java client passes over others' events. | A stream for each service: watches, pushes, feeds, groups and their cursors would each need the name, and `XREAD` and the stream `feed` have no place for it. |
| What does `eraseKey()` erase? | Only its service's part, since order 42 is not account 42. | The key in all services, which was free and would lose data. |
| Who enforces `@Internal`? | Each node's gate, from its own classes. So a version may add or remove the mark. | A flag in the schema, whose released encoding has no room. The price is that `call` and the gateway's help list such methods. |
| When does an added service run? | Once it is enabled. Until then its messages are put off. | At once on each node, as a new method does. An older node could then erase a key with rows that it does not know, and a withdrawn service would have left data. |
| A `HeapState` beside others? | Refused. It runs by versions that a partition's rows name. | |

## What went wrong on the way

- **Erasing one service's events.** Deleting them breaks the links by which other services' readers see gaps, so they are emptied in place. Watchers and consumer groups took each such row for a new event. And the push that says "erased" let a client believe that the key had no events, so a reader from the oldest would have waited behind others' events. A client now reads again.
- **One group for two services' consumers.** Each would acknowledge the events that it passes over, and the other would never get them. An added service's groups therefore have its name in front.
- **Reading past others' events** first chained a future for each page, which grew without bound on a key where only others emit. One request now goes on in place.
- **An upgrade in the emulator** ended with an exception at the first message to a new method, since the model knew only the first version's.
- **The model shares the code that names rows,** so it would agree with a node that mixed two services up. The rule `services` reads the log instead: no call changes a row of another service.

## What it costs

An added service's event takes 11 bytes and its name. A reader of one service is sent the others' events of its keys. All events are kept for the longest time that any service asks for. Unless every `Store` service is marked `@GroupsAreKeys`, an erasure lists the partition's named groups.
