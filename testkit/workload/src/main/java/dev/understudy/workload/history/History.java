package dev.understudy.workload.history;

import dev.understudy.workload.history.RequestLog.Place;
import java.util.AbstractList;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Every request of a run, on one clock.
 *
 * @param settings the service's settings that differ from its defaults, which a check must know
 */
public record History(List<RequestLog> logs, Map<String, String> settings) {
  private static final int MOST_UNPACKED_AT_ONCE = 64;

  public long size() {
    return logs.stream().mapToLong(RequestLog::size).sum();
  }

  /** The shards, which have no key in common and can be visited in parallel. */
  public IntStream shards() {
    return IntStream.range(0, RequestLog.SHARDS);
  }

  /**
   * Visits each key of a shard with its requests, in no order of time. A hot key's list unpacks a
   * request each time that it is asked for it, and so takes little memory.
   */
  public void forEachKey(int shard, BiConsumer<String, List<Request>> visitor) {
    new Shard(logs, shard).forEachKey((key, places) -> visitor.accept(key, requests(key, places)));
  }

  private static List<Request> requests(String key, List<Place> places) {
    List<Request> lazy =
        new AbstractList<>() {
          @Override
          public Request get(int index) {
            return places.get(index).read(key);
          }

          @Override
          public int size() {
            return places.size();
          }
        };
    return places.size() <= MOST_UNPACKED_AT_ONCE ? List.copyOf(lazy) : lazy;
  }

  /** Visits every request, key by key. */
  public void forEach(Consumer<Request> visitor) {
    shards().forEach(shard -> forEachKey(shard, (key, requests) -> requests.forEach(visitor)));
  }
}
