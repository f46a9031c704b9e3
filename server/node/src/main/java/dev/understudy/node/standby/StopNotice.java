package dev.understudy.node.standby;

import dev.understudy.node.link.NodeParts;
import dev.understudy.protocol.Role;
import dev.understudy.state.archive.LogMessage;
import java.util.ArrayDeque;
import java.util.stream.IntStream;

/** Tells every partition of an earlier cluster to stop, until each has. */
final class StopNotice {
  private static final int AT_ONCE = 256;
  private static final long PAUSE_NANOS = 1_000_000_000;

  private final NodeParts parts;
  private final Role.Elder elder;
  private final String ownAddress;
  private final Source source;
  private final ArrayDeque<Integer> untold = new ArrayDeque<>();
  private int stopped;
  private boolean isClosed;

  StopNotice(NodeParts parts, Role.Elder elder, String ownAddress) {
    this.parts = parts;
    this.elder = elder;
    this.ownAddress = ownAddress;
    source = new Source(parts, elder.address(), time -> {});
    IntStream.range(0, elder.partitions()).forEach(untold::add);
    IntStream.range(0, AT_ONCE).forEach(unused -> tellNext());
  }

  private void tellNext() {
    Integer partition = isClosed ? null : untold.poll();
    if (partition != null) {
      source.askPrimary(
          partition,
          tag -> new LogMessage.Succeeded(tag, partition, ownAddress, elder.heirs()),
          answer -> onAnswer(partition, answer));
    }
  }

  private void onAnswer(int partition, LogMessage answer) {
    if (answer instanceof LogMessage.Yielded) {
      stopped++;
      tellNext();
    } else {
      untold.add(partition);
      parts.env().schedule(PAUSE_NANOS, this::tellNext);
    }
  }

  boolean isDone() {
    return stopped == elder.partitions();
  }

  void close() {
    isClosed = true;
    source.close();
  }
}
