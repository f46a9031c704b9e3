# Binding a class to bytes

**Problem.** Logs outlive code, a cluster runs two versions during an upgrade, and tools must call a
service whose classes they lack. All of it has to fit in a small part of about 2 µs a write.

**Choice.** A command is the CRC-32 of the method's name, then the arguments by position. Optional
values at the end are left out when absent. So a call that uses nothing new has the same bytes in both
versions, and "can every replica apply this?" becomes "does it fit the schema that all nodes share,
with nothing left over?". The primary checks that before it logs. The schema describes every type, so
`call`, the gateway and the emulator's generic workload work from it alone.

Field numbers, as in Protocol Buffers, would also allow removing and reordering fields. They were not
tried: every user would have to number every field, and a replica that skips an unknown field diverges
silently, so the check would still be needed.

**Cost.** Thread CPU time on JDK 17, the median of 7 runs of 3 million, for an append with a 200-byte
body (a command of 213 bytes) on a class that does nothing:

| Step | ns |
|---|---|
| Encode, on the client | 68 |
| Check against the schema, on the primary | 17 |
| Decode, call and encode the result, on each replica | 64 |
| The call alone, by method handle | 9 |
| The call alone, by `Method.invoke` | 7 |

The guess that method handles would beat reflection was wrong, as these handles are not constants to
the JIT. They stay because exceptions come through unwrapped. Generating classes could save at most
the 64 ns, and was not tried.

**Text that is only stored** was decoded into a `String` and encoded again, which was 456 of the roughly 1,000 bytes that
applying an append allocated. Changing the parameter's type in the interface would have broken callers, so the class may
add an overload that takes `Text`, a view of the logged bytes. [applying.md](applying.md) has what it gained.

**Heap state is a typed value**, not a stream that the user writes. It is shorter to write, it is in
the schema and so is checked on an upgrade, and maps are encoded in key order, so that equal states
have equal bytes and the emulator can compare replicas.

**Settings are in the schema.** Replicas of the inbox with different values of `keep` would drop
different messages and nothing would notice. A node with another value is refused when it registers.

**What it cannot see:** a new version that changes what an old write does.
