# An abandoned command removed a manager that had just been replaced

Seed 14296, found as a breach of P4.

The operator's client gave up on an attempt at `remove-manager` and succeeded with a later one. The
manager was then added again. The abandoned attempt, still being retransmitted, arrived after that
and removed it once more, which left two managers where the operator had been told of three.

**Kind of fault:** commands were safe to repeat, but not to reorder; a late `drain` could undo an
`undrain` in the same way. A request is now sent only after the handshake, a manager takes it only
within 1 s of that handshake, and the client waits 1.5 s before it gives up.
