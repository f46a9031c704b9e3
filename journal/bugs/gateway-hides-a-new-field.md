# A running gateway left out a result's new field

**Found by** a tester of services and upgrades. After a rolling upgrade the field was missing until somebody mistyped a command.

**Cause.** The gateway asked for the schema only when a command did not parse, and then at most once a second and without waiting for the answer. Decoding skips unknown fields.

**Fix.** `SchemaNews`. A result with parts that the schema lacks, or a command of the service that does not parse, waits for a schema that was asked for after it came.
Parts that are still unknown then belong to a version that is not enabled yet, and are left out. Without a manager the result gets `UNKNOWN`.

**Cost.** Each gateway thread asks a manager once a second. During an upgrade, a result with new fields waits for one more round trip.

**Test.** `NewVersionTest`.
