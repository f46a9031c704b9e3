package dev.understudy.protocol;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * The timers and messages that have yet to take effect though they could have, in some partitions.
 *
 * @param waitingMessages those that have been sent, and are not known to have arrived
 * @param putOff timers and messages that wait for a version of the service which can run them
 * @param failed those whose call has failed, and which wait for an operator
 * @param pausedPartitions those whose timers a restore or a forced switch has paused
 * @param groups the events that consumer groups have yet to handle
 */
public record LaterCalls(
    long waitingMessages, long putOff, long failed, int pausedPartitions, List<GroupLag> groups) {
  public static final LaterCalls NONE = new LaterCalls(0, 0, 0, 0);

  public LaterCalls(long waitingMessages, long putOff, long failed, int pausedPartitions) {
    this(waitingMessages, putOff, failed, pausedPartitions, List.of());
  }

  public LaterCalls with(List<GroupLag> lags) {
    return new LaterCalls(waitingMessages, putOff, failed, pausedPartitions, lags);
  }

  /** What an operator should act on. */
  public List<String> warnings() {
    List<String> warnings = new ArrayList<>();
    if (failed > 0) {
      warnings.add(
          failed + " timers or messages have failed. `failed` lists them, and retries them");
    }
    if (putOff > 0) {
      warnings.add(
          putOff
              + " timers or messages wait for a version of the service that can run them, for space, or for a partition that is down. `failed --put-off` lists them");
    }
    if (pausedPartitions > 0) {
      warnings.add(
          "a restore or a forced switch has paused the timers of %d partitions. `resume-timers` lets them fire"
              .formatted(pausedPartitions));
    }
    groups.forEach(group -> warnings.addAll(group.warnings()));
    return warnings;
  }

  public LaterCalls plus(LaterCalls other) {
    return new LaterCalls(
        waitingMessages + other.waitingMessages,
        putOff + other.putOff,
        failed + other.failed,
        pausedPartitions + other.pausedPartitions,
        GroupLag.merge(Stream.concat(groups.stream(), other.groups.stream())));
  }
}
