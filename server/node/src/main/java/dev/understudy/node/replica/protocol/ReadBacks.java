package dev.understudy.node.replica.protocol;

import dev.understudy.protocol.Entries;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Bounds the entries that have been read from the log and wait for a busy store. */
public final class ReadBacks {
  private final Map<Applier, Long> held = new LinkedHashMap<>(0);
  private final long mostBytes;
  private long bytes;

  public ReadBacks(long mostBytes) {
    this.mostBytes = mostBytes;
  }

  public boolean isFull() {
    return bytes > mostBytes;
  }

  /** Those that have waited longest make room, as their states may have stopped for good. */
  public void add(Applier holder, List<Entries> runs) {
    remove(holder);
    while (isFull()) {
      held.keySet().iterator().next().dropReadBack();
    }
    long added = runs.stream().mapToLong(Entries::weightBytes).sum();
    held.put(holder, added);
    bytes += added;
  }

  public void remove(Applier holder) {
    Long freed = held.remove(holder);
    bytes -= freed == null ? 0 : freed;
  }
}
