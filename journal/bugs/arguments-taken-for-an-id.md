# The gateway took two arguments for a request id

**Found by** a tester of the clients. With `note(doc, Optional field, Optional value)`, the command `DOCS.NOTE d1 id <UUIDv7>` was acknowledged without its arguments, and a second one never ran.

**Cause.** The grammar was ambiguous, and the gateway chose the id.

**Fix.** A command that can be read both ways gets `ERR`. `ID id` or `ID NONE` in front of the command says which is meant. Going by the word's case, or by whether the
value looks like an id, would only have made the wrong guess rarer. The gateway also asks for the schema every second, since an old one would hide the second reading.

**Cost.** A program that leaves out two optional text arguments and ends in an id must move the id to the front.

**Test.** `RequestIdSyntaxTest`.
