package dev.understudy.node.replica.membership;

import dev.understudy.log.NodeLog;
import dev.understudy.log.PartitionLog;
import dev.understudy.node.replica.protocol.ReplicaHost;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.PartitionRanges;
import dev.understudy.protocol.StoredConfig;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/**
 * The logs of streams and lone partitions that have ended. Each stays as it is while a state needs
 * it. It is then trimmed as any log is, so that readers can finish it, and goes when it is empty.
 */
public final class EndedLogs {
  private static final long PERIOD_NANOS = 1_000_000_000L;

  /** A gathering ends tens of thousands, and each is looked at until it has been trimmed. */
  private static final int MOST_IN_A_TICK = 256;

  private final ReplicaHost node;
  private final NodeLog logs;
  private final Map<Integer, PartitionRanges> ended = new TreeMap<>();
  private final ArrayDeque<Integer> due = new ArrayDeque<>(0);
  private long roundNanos;

  public EndedLogs(ReplicaHost node) {
    this.node = node;
    logs = node.parts.log();
    logs.partitions().stream()
        .filter(number -> StoredConfig.hasEnded(logs.partition(number).note()))
        .forEach(this::add);
  }

  /** By number, the partitions whose entries each holds. */
  public Map<Integer, PartitionRanges> partitions() {
    return Collections.unmodifiableMap(ended);
  }

  /** The numbers of those that hold entries of a partition, oldest first. */
  public List<Integer> holding(int partition) {
    return ended.entrySet().stream()
        .filter(each -> each.getValue().contains(partition))
        .map(Map.Entry::getKey)
        .toList();
  }

  /** The numbers that its partitions go by now. */
  public int[] ownersOf(int number) {
    return Stream.ofNullable(ended.get(number))
        .flatMapToInt(PartitionRanges::stream)
        .map(node::numberOf)
        .distinct()
        .toArray();
  }

  void add(int number) {
    PartitionLog log = logs.partition(number);
    Config last = StoredConfig.in(log.note());
    if (last != null) {
      log.setNote(StoredConfig.ended(log.note()));
    }
    log.retainAfter(Long.MAX_VALUE);
    log.keepAll(false);
    ended.put(number, last == null ? PartitionRanges.range(number, 1) : last.partitions());
  }

  /** Rebuilt managers may go on with a number that has ended here. */
  void remove(int number) {
    if (ended.remove(number) != null) {
      logs.partition(number).checkpointed(0);
    }
  }

  public void onTick(long nowNanos) {
    if (due.isEmpty() && !ended.isEmpty() && nowNanos - roundNanos >= PERIOD_NANOS) {
      roundNanos = nowNanos;
      due.addAll(ended.keySet());
    }
    if (!due.isEmpty()) {
      IntPredicate isNeeded = node.parts.state().regrouper().neededLogs();
      for (int left = Math.min(due.size(), MOST_IN_A_TICK); left > 0; left--) {
        int number = due.remove();
        if (ended.containsKey(number) && !isNeeded.test(number)) {
          release(number);
        }
      }
    }
  }

  private void release(int number) {
    PartitionLog log = logs.partition(number);
    Config owner = node.configOf(node.numberOf(Objects.requireNonNull(ended.get(number)).first()));
    if (log.baseIndex() == log.lastIndex()) {
      node.parts.env().reached("a log that has ended is removed");
      ended.remove(number);
      node.divergences.onDiverged(number, false);
      node.parts.state().regrouper().forget(number);
      logs.removeForGood(number);
    } else if (owner == null || node.givenUp.mayDestroyEnded(number, owner)) {
      log.uncacheThrough(log.lastIndex());
      log.checkpointed(log.lastIndex());
    }
  }
}
