package dev.understudy.state;

import dev.understudy.protocol.Holdback;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** The partitions that the enabled version has failed to load in this boot. It is for the loop. */
public final class Holdbacks {
  private final Map<Integer, Holdback> byPartition = new TreeMap<>();
  private final Set<Integer> overLimits = new HashSet<>(0);
  private Runnable onNews = () -> {};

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

  public void remove(int partition) {
    byPartition.remove(partition);
    overLimits.remove(partition);
  }

  void onNewVersion() {
    byPartition.clear();
    overLimits.clear();
  }

  public List<Holdback> all() {
    return List.copyOf(byPartition.values());
  }
}
