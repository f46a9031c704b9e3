package dev.understudy.node.consumers;

import dev.understudy.service.consumers.ConsumerMessage;
import java.util.LinkedHashSet;
import java.util.Set;

/** One consumer of a group, as one loop knows it. */
final class Member {
  final ConsumerConnection connection;
  final GroupQueue queue;
  final int number;
  final ConsumerMessage.Kind kind;

  /** The keys that it holds, and in which it may read on. */
  final Set<KeyBacklog> ready = new LinkedHashSet<>(0);

  boolean hasLeft;
  private boolean tookOwn;

  Member(ConsumerConnection connection, GroupQueue queue, ConsumerMessage.Join join) {
    this.connection = connection;
    this.queue = queue;
    number = join.consumer();
    kind = join.kind();
  }

  boolean readsOn() {
    return kind == ConsumerMessage.Kind.POLLER && !hasLeft;
  }

  boolean takesOwnNext() {
    tookOwn = !tookOwn;
    return tookOwn;
  }

  /** From when its time for a key counts, whose first event it has had since then. */
  long renewedNanos(long sinceNanos) {
    return kind == ConsumerMessage.Kind.HANDLER
        ? Math.max(sinceNanos, connection.heardNanos)
        : sinceNanos;
  }

  void tellReady() {
    connection.send(new ConsumerMessage.Ready(number));
  }
}
