package dev.understudy.protocol.wire;

/** A message that concerns one partition, by which traces can be filtered. */
public interface AboutPartition {
  int partition();
}
