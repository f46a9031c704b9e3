package dev.understudy.simulation;

import dev.understudy.api.HeapState;
import dev.understudy.api.Key;
import dev.understudy.api.Read;
import dev.understudy.api.Write;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** The service of the images that 31de97cf left. What its calls do must stay as it is. */
public interface Till {
  int POISON = 666;

  @Write
  long add(@Key String name, int cents);

  /** The same, but its result shows nothing of the state. */
  @Write
  void give(@Key String name, int cents);

  /** Adds so many MiB to the state, or with 0 a null, which cannot be saved. */
  @Write
  void pad(@Key String name, int mebibytes);

  /** Leaves the hash table larger than a loaded one is, and so in another order. */
  @Write
  void stretch(@Key String name);

  @Read
  long total(@Key String name);

  @Read
  int padding(@Key String name);

  /** The names in the order in which they came. */
  @Read
  String arrivals(@Key String name);

  record Row(String name, long total) {}

  record Saved(List<Row> rows, Map<String, Boolean> arrivals, List<String> padding) {}

  class Plain implements Till, HeapState<Saved> {
    final Map<String, Long> totals = new HashMap<>();
    final List<String> padding = new ArrayList<>();
    Map<String, Boolean> arrivals = new LinkedHashMap<>();

    @Override
    public long add(String name, int cents) {
      arrivals.put(name, true);
      long total = totals.merge(name, (long) cents, Long::sum);
      if (cents == POISON) {
        throw new AssertionError("poisoned");
      }
      return total;
    }

    @Override
    public void give(String name, int cents) {
      add(name, cents);
    }

    @Override
    public void pad(String name, int mebibytes) {
      padding.addAll(
          mebibytes == 0
              ? Collections.singletonList(null)
              : Collections.nCopies(mebibytes, "x".repeat(1 << 20)));
    }

    @Override
    public void stretch(String name) {
      IntStream.range(0, 1000).forEach(each -> totals.put("#" + each, 0L));
      totals.keySet().removeIf(each -> each.startsWith("#"));
    }

    @Override
    public long total(String name) {
      return totals.getOrDefault(name, 0L);
    }

    @Override
    public int padding(String name) {
      return padding.size();
    }

    @Override
    public String arrivals(String name) {
      return String.join(" ", arrivals.keySet());
    }

    @Override
    public Saved save() {
      List<Row> rows = new ArrayList<>();
      totals.forEach((name, total) -> rows.add(new Row(name, total)));
      return new Saved(rows, arrivals, padding);
    }

    @Override
    public void load(Saved state) {
      state.rows().forEach(row -> totals.put(row.name(), row.total()));
      arrivals = state.arrivals();
      padding.addAll(state.padding());
    }
  }

  class WithFee extends Plain {
    @Override
    public long add(String name, int cents) {
      return super.add(name, cents - 1);
    }
  }
}
