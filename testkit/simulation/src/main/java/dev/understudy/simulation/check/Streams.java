package dev.understudy.simulation.check;

import dev.understudy.protocol.Config;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * Which stream each partition is in. The checkers of logs and configurations know a stream by its
 * first partition, its <em>head</em>. Any thread may ask, as a node hears of a stream only after a
 * manager has told of it here.
 */
final class Streams {
  private final Map<Integer, Config.OfStream> byNumber = new ConcurrentHashMap<>();
  private final AtomicReferenceArray<Config.@Nullable OfStream> byPartition;

  Streams(int partitions) {
    byPartition = new AtomicReferenceArray<>(partitions);
  }

  /** Returns false if the configuration gives a partition a second owner. */
  boolean learn(Config config) {
    Config.OfStream stream = config.stream();
    if (stream == null) {
      return !isInOne(config.partition());
    }
    Config.OfStream known = byNumber.putIfAbsent(config.partition(), stream);
    return known != null
        ? known.equals(stream)
        : stream.partitions().stream()
            .allMatch(each -> byPartition.getAndSet(each, stream) == null);
  }

  boolean isInOne(int partition) {
    return of(partition) != null;
  }

  /** Takes a partition, or a stream's number. A partition that is in no stream is its own head. */
  int headOf(int number) {
    Config.OfStream stream = of(number);
    return stream == null ? number : stream.partitions().first();
  }

  private Config.@Nullable OfStream of(int number) {
    return number < byPartition.length() ? byPartition.get(number) : byNumber.get(number);
  }

  /** The configuration under the number of its head. */
  static Config atHead(Config config) {
    return config.stream() == null
        ? config
        : config
            .alike(
                config.partitions().first(),
                config.version(),
                config.term(),
                config.primary(),
                config.evidence().floor())
            .withStream(config.stream());
  }
}
