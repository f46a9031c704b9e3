package dev.understudy.state;

import dev.understudy.env.Environment;
import dev.understudy.env.Timer;
import dev.understudy.protocol.Holdback;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The partitions that the enabled version has failed to load in this boot. It is for the loop. */
public final class HeldBackPartitions {
  private static final long FIRST_REST_NANOS = 30_000_000_000L;
  private static final long LONGEST_REST_NANOS = 16 * FIRST_REST_NANOS;

  private final Map<Integer, Holdback> byPartition = new TreeMap<>();
  private final Set<Integer> overLimits = new HashSet<>(0);
  private final Set<Integer> postponed = new HashSet<>(0);
  private boolean hasPassedTrial;
  private boolean isInTrial;
  private Runnable onNews = () -> {};
  private @Nullable Timer rest;
  private long restNanos = FIRST_REST_NANOS;

  public void listen(Runnable listener) {
    onNews = listener;
  }

  public void add(Holdback holdback, boolean brokeALimit) {
    if (brokeALimit) {
      overLimits.add(holdback.partition());
    }
    if (!holdback.equals(byPartition.put(holdback.partition(), holdback))) {
      onNews.run();
    }
  }

  /** If so, each further try would take the heap or the time again. */
  public boolean hasBrokenALimit(int partition) {
    return overLimits.contains(partition);
  }

  /**
   * A try has filled the heap, which pauses the node. One try after another would leave the old
   * version no time to serve, so the next one waits.
   */
  public void rest(Environment env) {
    if (rest == null) {
      rest = env.schedule(restNanos, () -> rest = null);
      restNanos = Math.min(2 * restNanos, LONGEST_REST_NANOS);
    }
  }

  public boolean isResting() {
    return rest != null || isInTrial;
  }

  /** A slow try is repeated while its partition serves. Other tries wait so long. */
  public void beginTrial() {
    isInTrial = true;
  }

  public void endTrial(int partition, boolean hasFailed) {
    isInTrial = false;
    hasPassedTrial = !hasFailed;
    if (hasFailed) {
      overLimits.add(partition);
    }
  }

  /** If so, the version is only slow, and calls wait for its tries. */
  public boolean hasPassedTrial() {
    return hasPassedTrial;
  }

  public void postpone(int partition) {
    postponed.add(partition);
  }

  /** True once for a partition whose try was postponed, when the rest is over. */
  public boolean takeIfDue(int partition) {
    return !isResting() && !postponed.isEmpty() && postponed.remove(partition);
  }

  public void remove(int partition) {
    postponed.remove(partition);
    byPartition.remove(partition);
    overLimits.remove(partition);
  }

  void onNewVersion() {
    byPartition.clear();
    overLimits.clear();
    postponed.clear();
    hasPassedTrial = false;
    isInTrial = false;
    restNanos = FIRST_REST_NANOS;
    if (rest != null) {
      rest.cancel();
      rest = null;
    }
  }

  public List<Holdback> all() {
    return List.copyOf(byPartition.values());
  }
}
