package dev.understudy.node.mail;

import dev.understudy.protocol.Entry;
import dev.understudy.protocol.wire.Levels;
import dev.understudy.state.mail.Backlog;
import dev.understudy.state.mail.BlockedKeys;
import dev.understudy.state.mail.OutboxTable;
import dev.understudy.state.mail.Parcel;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Finds the keys of a partition whose messages add to one of the {@link BlockedKeys}, here or
 * further on, and keeps telling their senders. Refusing those messages would hold up all that are
 * behind them.
 */
final class BlockedKeySenders implements OutboxTable.Watcher {
  private static final long PERIOD_NANOS = 500_000_000;

  /** Only the jam itself starts this anew, so holds that go round a cycle end with it. */
  private static final long HOLD_NANOS = 10 * PERIOD_NANOS;

  /** For each other partition. Further keys are not held, so only a full disk stops them. */
  private static final int MOST_KEYS = 4096;

  private final PostOffice office;
  private final int partition;
  private final List<Delivery> justRun = new ArrayList<>(0);
  private final Set<Integer> jammedTargets = new TreeSet<>();
  private final Map<Integer, Set<Integer>> fedKeysByTarget = new TreeMap<>();
  private final Map<Integer, Set<Integer>> keysBySource = new TreeMap<>();
  private final Map<Integer, MessageRouter.Way> waysBySource = new TreeMap<>();
  private long entryMillis;
  private boolean hasFed;
  private boolean isTelling;

  private record Delivery(int source, int keyHash, MessageRouter.Way back) {}

  BlockedKeySenders(PostOffice office, int partition) {
    this.office = office;
    this.partition = partition;
  }

  /** Comes before {@link #onRan} for the entry that has its changes. */
  void onDelivered(int source, byte[] key, MessageRouter.Way back) {
    if ((office.blockedKeys.mayFormHere() || office.blockedKeys.holdsAny())
        && office.switchboard.level() >= Levels.SECOND) {
      justRun.add(new Delivery(source, BlockedKeys.hashOf(key), back));
    }
  }

  void onRan(Entry entry) {
    hasFed = false;
    if (entry.effect() != null && (!justRun.isEmpty() || !jammedTargets.isEmpty())) {
      entryMillis = entry.wallMillis();
      OutboxTable.watch(entry, this);
    }
    if (hasFed) {
      justRun.forEach(this::onFed);
    }
    justRun.clear();
  }

  @Override
  public void onAdded(int target, Parcel parcel) {
    if (!justRun.isEmpty() && office.blockedKeys.holdsAny()) {
      for (Parcel.Message message : parcel.messages()) {
        int keyHash = BlockedKeys.hashOf(message.to());
        if (office.blockedKeys.heldUntilNanos(target, keyHash) != 0) {
          add(fedKeysByTarget, target, keyHash);
          hasFed = true;
        }
      }
    }
  }

  @Override
  public void onBacklog(int target, @Nullable Backlog backlog) {
    if (backlog == null || !office.blockedKeys.isJam(backlog, entryMillis)) {
      jammedTargets.remove(target);
    } else if (!justRun.isEmpty()) {
      jammedTargets.add(target);
      hasFed = true;
    }
  }

  private void onFed(Delivery by) {
    waysBySource.put(by.source, by.back);
    if (add(keysBySource, by.source, by.keyHash)) {
      by.back.send(new MailMessage.Hold(partition, List.of(by.keyHash), leftNanos()));
    }
    if (!isTelling) {
      isTelling = true;
      office.env.schedule(PERIOD_NANOS, this::tellAll);
    }
  }

  private static boolean add(Map<Integer, Set<Integer>> keys, int of, int keyHash) {
    Set<Integer> known = keys.computeIfAbsent(of, unused -> new TreeSet<>());
    return known.size() < MOST_KEYS && known.add(keyHash);
  }

  private void tellAll() {
    long nanos = leftNanos();
    isTelling = nanos > 0;
    if (isTelling) {
      waysBySource.forEach(
          (source, back) ->
              back.send(
                  new MailMessage.Hold(
                      partition, List.copyOf(keysBySource.getOrDefault(source, Set.of())), nanos)));
      office.env.schedule(PERIOD_NANOS, this::tellAll);
    } else {
      forget();
    }
  }

  private long leftNanos() {
    if (!jammedTargets.isEmpty() && office.blockedKeys.mayFormHere()) {
      return HOLD_NANOS;
    }
    long untilNanos = 0;
    for (Map.Entry<Integer, Set<Integer>> fed : fedKeysByTarget.entrySet()) {
      for (int keyHash : fed.getValue()) {
        untilNanos = Math.max(untilNanos, office.blockedKeys.heldUntilNanos(fed.getKey(), keyHash));
      }
    }
    return untilNanos - office.env.nanos();
  }

  boolean isIdle() {
    return !isTelling;
  }

  void forget() {
    jammedTargets.clear();
    fedKeysByTarget.clear();
    keysBySource.clear();
    waysBySource.clear();
  }
}
