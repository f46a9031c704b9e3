# One connection's results or half-sent commands failed others

**Found by** a tester of the clients. A slow reader's large results filled the room that all connections share, and a prompt client's applied writes got `UNKNOWN`. The half-sent
commands were a tester's lead: a command takes its room when its length is announced, and kept it for as long as the connection lived.

**Cause.** Both rooms went to whoever came first, and the one who came last paid.

**Fix.** A connection that holds 8 MiB of results starts only its oldest command. If room still runs out, the connection that holds the most loses results. A command that
has been arriving for over a second gives way to others when their room is short.

**Still open.** Writes that have started together can bring more than fits, as a result's size is known only afterwards. Their own connection then gets `UNKNOWN`. Reserving 4 MiB for each would allow
64 open writes in a whole gateway. Fetching a dropped result again under its id was considered and not built: a partition forgets the results that a client has confirmed, and large ones first.

**Test.** `SharedRoomTest`, where `writesThatStartTogetherAllKeepTheirUnexpectedlyLargeResults` is expected to fail.
