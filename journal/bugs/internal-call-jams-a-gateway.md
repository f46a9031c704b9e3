# Only nodes knew which methods are `@Internal`

**Found by** a tester of release 0.7. One call made the gateway close its connection, and ioredis sent it again for ever (`flows/internal-call-blocks-a-connection`, `clients/internal-call-jams-a-redis-client`). `METHODS` listed the method, and `import --check` could not see it.

**Cause.** The mark was no part of the schema. [A first fix](internal-method-closes-the-connection.md) matched the text of the node's refusal, and still lost each thread's first pipeline.

**Fix.** The schema lists those methods at its end, where release 0.7 passes over them. They are no part of a signature, so a version may still add or remove the mark. The enabled schema has the marks of all nodes, and each node judges by its own. The gateway answers `ERR` as it parses, and the matching is gone.

**Cost.** The answer was `REFUSED`. While a manager of release 0.7 leads, the enabled schema has no marks, and such a call closes its connection.

**Test.** `FailedCommandTest.aCallOfAnInternalMethodGetsItsErrorAndItsPipelineGoesOn`, and `service.MarksTest.aMethodIsInternalInTheEnabledSchemaWhileAnyNodeRefusesIt`.
