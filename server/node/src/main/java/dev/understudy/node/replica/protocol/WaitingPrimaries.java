package dev.understudy.node.replica.protocol;

import dev.understudy.protocol.report.ReportMessage.Fetching;
import java.util.ArrayDeque;
import java.util.List;
import java.util.stream.Stream;

/**
 * The primaries that wait for something, and so need ticks. Events drive them, and a tick only
 * retries or gives up. So when thousands wait they take turns, and leave the loop its time.
 */
public final class WaitingPrimaries {
  private static final int VISITS_PER_TICK = 256;

  /** They have turns of their own, so that no crowd of catch-ups delays a takeover. */
  private final ArrayDeque<Primary> takingOver = new ArrayDeque<>();

  private final ArrayDeque<Primary> serving = new ArrayDeque<>();

  void add(Primary primary) {
    primary.needsTick = true;
    if (!primary.watched) {
      primary.watched = true;
      (primary.isServing() ? serving : takingOver).add(primary);
    }
  }

  void onTick(long nowNanos) {
    visit(serving, nowNanos);
    visit(takingOver, nowNanos);
  }

  private void visit(ArrayDeque<Primary> line, long nowNanos) {
    int visits = 0;
    for (int left = line.size(); left > 0 && visits < VISITS_PER_TICK; left--) {
      Primary primary = line.remove();
      primary.watched = false;
      if (primary.needsTick) {
        visits++;
        // What it waits for has come, and awaits its turn.
        Replica replica = primary.replica;
        if (replica.node.pushedConfigs.has(replica.partition) || primary.onTick(nowNanos)) {
          add(primary);
        }
      }
    }
  }

  /** The partitions that are led here, and not served, in order. */
  public List<Integer> notServing() {
    return Stream.concat(takingOver.stream(), serving.stream())
        .filter(
            primary ->
                (!primary.isServing() || primary.stoppedPrimaryHandover.blocksAll())
                    && primary.replica.primary() == primary)
        .map(primary -> primary.replica.partition)
        .sorted()
        .toList();
  }

  /** The takeovers that are filling their logs. */
  public List<Fetching> fetching() {
    return takingOver.stream().flatMap(primary -> Stream.ofNullable(primary.fetching())).toList();
  }
}
