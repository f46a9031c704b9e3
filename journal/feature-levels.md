# Upgrading Understudy without a stop

## The problem

Each of the last releases changed the servers' messages, and so needed every machine stopped. A tag was a position in a list and a record was just its components, so no build could read past anything that it did not know.

## The encoding

| Option | For | Against |
|---|---|---|
| Protocol Buffers | Well known | Generated classes in place of about 150 records, and released clients need the old bytes anyway |
| Each connection speaks the lower of two levels, and a field names the level that brought it | No lengths, and the emulator could play an old build exactly | A dialler sends before it has the other side's greeting, and every field needs a mark |
| **A length before each record, and explicit tags** | No negotiation. A missing field is the byte 0, which is the zero of every type here | A byte for each record, and moving a record of over 127 bytes by one or two |

Only the last was built. `Prepare`, `Ack` and `Commit` go with every write and keep no length, so the write path has the same bytes as before. So does all that released clients send and receive.

An unknown tag stays an error. Passing over it would be easy, but nothing tells whether a message is safe to ignore. So there is one rule: a field that may be ignored goes out at once, and anything else waits for a level.

## Levels

A greeting names the level that its sender may be using and the highest that it has. Two servers talk if each has what the other may use. That one check covers peers, managers and operators' tools, and holds when the managers have forgotten.

- **The leader goes by live connections, not by committed records.** A node's record would say "new" while the node is down on its way back to the old build, and it would then be refused. This also needed no new field in the records.
- **It first asks every node for a sign of life.** The first version trusted health. A story showed a node without replicas that was switched off and still counted as up, since no peer missed it.
- **A node stores the level before it uses it.** An old build then stops before it opens the log, also while no manager runs, and rebuilt managers learn the level from the greetings.
- **Only a manager that was dialled can stop a process.** If any greeting could, one node's key could stop the managers.
- There is no command to enable a level and no switch to hold it. Leaving one manager on the old build does that.

A process that is stopped within about a second of the last upgrade may find the level enabled. No rule can close that gap.

## Checks

The emulator's later build differs only in its level, so it tests the rules and not the encoding. 900 seeds, with an upgrade in one of 12, had no failure. In a first run, in which the emulated operator's own tool was still old, four failed. They were not examined, and passed once it was new.

`checks/audit/roll` builds a real later release, with one more field in every record that can grow. On a busy machine, with four nodes and TLS, it went forward, back and forward under 39,293 checked requests. The longest wait was 180 ms.

## A service's jar

The managers already judged a schema when a node registered, which is after it has been stopped. `CheckService` asks the same question beforehand. The first version refused every new heap service, since a node registers with all the versions that it keeps and the command knows only the new one. The leader now adds the running version.
