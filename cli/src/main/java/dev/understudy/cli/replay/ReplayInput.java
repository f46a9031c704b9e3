package dev.understudy.cli.replay;

import dev.understudy.protocol.Entry;
import dev.understudy.state.engine.Host;
import dev.understudy.state.engine.LiveState;
import java.io.IOException;
import java.util.List;

/** A state of one partition, and the log that follows it. */
public interface ReplayInput extends AutoCloseable {
  /** The loop that the state lives on. */
  BlockingLoop loop();

  /** The state before the first entry. It is asked for once. */
  LiveState open(Host host) throws IOException;

  /** As far as it knows before any entry is read. */
  PartitionCounts counts();

  long lastIndex();

  /** Entries beyond this may have been replaced by another primary's. */
  long committedIndex();

  /** Some consecutive entries, and at least one. */
  List<Entry> readFrom(long index) throws IOException;

  @Override
  void close() throws IOException;
}
