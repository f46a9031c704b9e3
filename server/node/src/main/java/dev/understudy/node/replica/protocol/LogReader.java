package dev.understudy.node.replica.protocol;

import dev.understudy.log.PartitionLog;
import dev.understudy.log.SharedLogRange;
import dev.understudy.protocol.Entries;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads one replica's old entries. It has its turn until it leaves or joins again. */
public interface LogReader {
  Replica replica();

  /** Whether its partition already counts on what it reads for, and may need it at any moment. */
  default boolean isCountedOn() {
    return false;
  }

  /** If not, it reads for this node's own state. */
  default boolean isForAPeer() {
    return true;
  }

  /** See {@link PartitionLog#readRuns}. */
  void readBatch(int maxBytes, @Nullable SharedLogRange sharedLogRange);

  /** The readers that share one consumer. */
  interface Turns {
    void join(LogReader reader, long place);

    void hurry(LogReader reader);

    void onRead(List<Entries> runs);

    void leave(LogReader reader);

    boolean hasLongBatches();
  }
}
