CREATE KEYSPACE chat WITH replication = {'class': 'NetworkTopologyStrategy', 'datacenter1': 3};

-- A user is a partition, with the newest message first. The read mark is in it, so that a list is one read.
-- Old messages expire, since trimming to a count would cost each append a read or a tombstone.
-- The bodies are random bytes, so compression would only cost time.
CREATE TABLE chat.inbox (
  user int,
  id bigint,
  body blob,
  read_up_to bigint STATIC,
  PRIMARY KEY (user, id)
) WITH CLUSTERING ORDER BY (id DESC)
  AND default_time_to_live = 2592000
  AND compaction = {'class': 'UnifiedCompactionStrategy', 'scaling_parameters': 'T4'}
  AND compression = {'enabled': false};
