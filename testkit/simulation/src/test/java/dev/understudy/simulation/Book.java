package dev.understudy.simulation;

import dev.understudy.api.HeapState;
import dev.understudy.api.Key;
import dev.understudy.api.Read;
import dev.understudy.api.Write;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * The service of the released image with decimals. Its interface and state must stay as they are.
 */
public interface Book {
  @Write
  Map<BigDecimal, Long> offer(@Key String key, BigDecimal price);

  @Write
  void offerAll(@Key String key, Set<BigDecimal> prices);

  @Read
  Map<BigDecimal, Long> offers(@Key String key);

  final class OnHeap implements Book, HeapState<Map<BigDecimal, Long>> {
    private final Map<BigDecimal, Long> counts = new HashMap<>();

    @Override
    public Map<BigDecimal, Long> offer(String key, BigDecimal price) {
      counts.merge(price, 1L, Long::sum);
      return counts;
    }

    @Override
    public void offerAll(String key, Set<BigDecimal> prices) {
      prices.forEach(price -> offer(key, price));
    }

    @Override
    public Map<BigDecimal, Long> offers(String key) {
      return counts;
    }

    @Override
    public Map<BigDecimal, Long> save() {
      return counts;
    }

    @Override
    public void load(Map<BigDecimal, Long> state) {
      counts.putAll(state);
    }
  }
}
