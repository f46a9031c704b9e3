package dev.understudy.node.replica;

import dev.understudy.env.Warmable;
import dev.understudy.env.Warmer;
import dev.understudy.node.replica.protocol.Primary;
import dev.understudy.node.replica.protocol.ReplicaHost;

/** Has a {@link Warmer} fetch the partitions that the next few dozen requests are for. */
public final class RequestHints {
  private final Warmer warmer = new Warmer();
  private final ReplicaHost host;

  public RequestHints(ReplicaHost host) {
    this.host = host;
  }

  /** Takes the first so many, and spoils the array. */
  public void expect(int[] partitions, int count) {
    Warmable[] inStreams = new Warmable[count];
    int found = 0;
    int lone = 0;
    for (int i = 0; i < count; i++) {
      int number = host.numberOf(partitions[i]);
      Primary primary = number == partitions[i] ? null : host.primaryOf(number);
      if (number == partitions[i]) {
        partitions[lone++] = number;
      } else if (primary != null && primary.partitions instanceof LedStream stream) {
        inStreams[found] = stream.ifInUse(partitions[i]);
        found += inStreams[found] == null ? 0 : 1;
      }
    }
    warmer.warm(inStreams, found);
    host.readAhead.expect(partitions, lone);
  }
}
