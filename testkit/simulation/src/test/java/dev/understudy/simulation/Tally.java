package dev.understudy.simulation;

import dev.understudy.api.HeapState;
import dev.understudy.api.Key;
import dev.understudy.api.Read;
import dev.understudy.api.Write;
import java.util.Map;
import java.util.TreeMap;

/** The heap service of the released data. Its interface and state must stay as they are. */
public interface Tally {
  @Write
  long add(@Key String name, int amount);

  @Read
  long total(@Key String name);

  final class OnHeap implements Tally, HeapState<Map<String, Long>> {
    private Map<String, Long> totals = new TreeMap<>();

    @Override
    public long add(String name, int amount) {
      return totals.merge(name, (long) amount, Long::sum);
    }

    @Override
    public long total(String name) {
      return totals.getOrDefault(name, 0L);
    }

    @Override
    public Map<String, Long> save() {
      return totals;
    }

    @Override
    public void load(Map<String, Long> state) {
      totals = state;
    }
  }
}
