package dev.understudy.node.link;

import dev.understudy.env.Environment;
import dev.understudy.env.Throttle;
import dev.understudy.protocol.NodeIds;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Shows the {@link ClusterTime} the clocks that a node's links hear, and raises its alarms. */
public final class ClockWatch {
  public static final String JUMP_ALARM = "Most clocks have jumped";
  public static final String SPLIT_ALARM = "The clocks disagree";

  private static final long HARMFUL_SPLIT_MILLIS = 10_000;

  private final Links links;
  private final Throttle alarms = Throttle.ofAlarms();

  ClockWatch(Links links) {
    this.links = links;
  }

  /** A node that has just started may lead before its next tick. */
  void onFirstReading() {
    compare();
  }

  void onTick() {
    compare();
    ClusterTime time = links.clock.cluster;
    time.agreedOffsetMicros().ifPresent(links.log::keepTimeOffset);

    if (time.jumpedMillis() != 0) {
      raise(
          "%s %s by %d ms, and the cluster keeps to its old time. If the new one is right, run `accept-clocks`."
              .formatted(
                  JUMP_ALARM,
                  time.jumpedMillis() > 0 ? "ahead" : "back",
                  Math.abs(time.jumpedMillis())));
    } else if (time.lateMillis() > HARMFUL_SPLIT_MILLIS) {
      raise(
          "%s by %d ms with no majority, and timers are late by as much. Set the wrong one right."
              .formatted(SPLIT_ALARM, time.lateMillis()));
    }
  }

  private void raise(String alarm) {
    if (alarms.lets(links.clock.awakeNanos())) {
      links.env.log(Environment.Level.ALARM, alarm);
    }
  }

  /** A machine has one clock, however many loops it runs. */
  private void compare() {
    Map<Integer, ClockReading> byMachine = new TreeMap<>();
    boolean awaitsMore = false;
    for (Link link : links.all()) {
      if (link.watch.complaint(links.clock.awakeNanos()) == null) {
        ClockReading reading = link.isUp() ? link.news.clock() : null;
        if (reading != null) {
          byMachine.merge(
              NodeIds.machine(link.peer()), reading, (one, other) -> one.isAgreed() ? one : other);
        }
        awaitsMore |= reading == null && link.isNeeded();
      }
    }
    byMachine.remove(NodeIds.machine(links.log.self().node()));
    links.clock.cluster.onPeers(List.copyOf(byMachine.values()), awaitsMore);
  }
}
