# CassandraCluster adds each node's address, ports, token and folder.
# Override a plain value with --jvm -Dcassandra.settings.NAME=VALUE.
cluster_name: inboxes
partitioner: org.apache.cassandra.dht.Murmur3Partitioner
endpoint_snitch: SimpleSnitch
num_tokens: 1
auto_bootstrap: false
seed_provider:
  - class_name: org.apache.cassandra.locator.SimpleSeedProvider
    parameters:
      - seeds: "127.0.0.1,127.0.0.2,127.0.0.3"
crypto_provider:
  - class_name: org.apache.cassandra.security.JREProvider

# A replica answers a write once it is synced. Each waiting write holds a thread, so their number limits a sync's batch.
commitlog_sync: group
commitlog_sync_group_window: 5ms
commitlog_disk_access_mode: auto
concurrent_writes: 128
concurrent_reads: 16

# What Cassandra 5 offers to new clusters.
storage_compatibility_mode: NONE
memtable:
  configurations:
    default:
      class_name: TrieMemtable
memtable_allocation_type: offheap_objects
sstable:
  selected_format: bti
column_index_size: 4KiB
trickle_fsync: true

concurrent_compactors: 1
compaction_throughput: 64MiB/s
auto_snapshot: false

# For the preload's batches, each of which has one partition.
batch_size_warn_threshold: 1MiB
batch_size_fail_threshold: 2MiB
