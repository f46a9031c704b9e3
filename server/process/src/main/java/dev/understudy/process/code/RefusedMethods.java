package dev.understudy.process.code;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.understudy.runtime.disk.DurableFiles;
import dev.understudy.service.ClassReloads.Work;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import org.slf4j.LoggerFactory;

/**
 * Refuses, for a time that doubles, the calls that keep costing a node new classes or a restart.
 * Otherwise one bad method would keep every other one cold.
 */
final class RefusedMethods {
  private static final String FORMAT = "1";
  private static final int MOST_DOUBLINGS = 6;

  private enum Rule {
    /** It is the strictest, so that one bad key does not get its method refused to all others. */
    KEY(1, Duration.ofMinutes(1), Duration.ofMinutes(10)),
    METHOD(3, Duration.ofSeconds(10), Duration.ofMinutes(1)),
    RESTART(1, Duration.ofMinutes(5), Duration.ofDays(1));

    final int freeStops;
    final long firstMillis;

    /** Stops are forgotten once their calls have been allowed for so long without another. */
    final long memoryMillis;

    Rule(int freeStops, Duration first, Duration memory) {
      this.freeStops = freeStops;
      firstMillis = first.toMillis();
      memoryMillis = memory.toMillis();
    }

    Subject of(Work work) {
      return new Subject(this, this == KEY ? work : new Work(work.method(), null));
    }
  }

  private record Subject(Rule rule, Work work) {}

  private record Stops(int count, long refusedUntilMillis) {}

  private final Path restartsFile;
  private final LongSupplier millis;
  private final Map<Subject, Stops> stops = new ConcurrentHashMap<>();
  private volatile long anyUntilMillis;

  RefusedMethods(Path restartsFile, LongSupplier millis) {
    this.restartsFile = restartsFile;
    this.millis = millis;
    try {
      if (Files.exists(restartsFile)) {
        readRestarts(Files.readAllLines(restartsFile));
      }
    } catch (IOException | RuntimeException unreadable) {
      warn("read", unreadable);
    }
  }

  /** The wall time, which a step of the clock does not change while the process runs. */
  static LongSupplier steadyMillis() {
    long offsetMillis = System.currentTimeMillis() - System.nanoTime() / 1_000_000;
    return () -> offsetMillis + System.nanoTime() / 1_000_000;
  }

  boolean hasAny() {
    return anyUntilMillis != 0 && millis.getAsLong() < anyUntilMillis;
  }

  boolean has(Work work) {
    for (Rule rule : Rule.values()) {
      Stops known = stops.get(rule.of(work));
      if (known != null && millis.getAsLong() < known.refusedUntilMillis) {
        return true;
      }
    }
    return false;
  }

  /** Returns for how long that work is now refused. */
  long onReload(Work culprit) {
    return Math.max(
        culprit.key() == null ? 0 : count(Rule.KEY.of(culprit)), count(Rule.METHOD.of(culprit)));
  }

  void onRestart(Work culprit) {
    var unused = count(Rule.RESTART.of(culprit));
    StringBuilder text = new StringBuilder(FORMAT + "\n");
    stops.forEach(
        (subject, each) -> {
          if (subject.rule == Rule.RESTART) {
            text.append(each.count + " " + each.refusedUntilMillis + " " + subject.work.method());
            text.append('\n');
          }
        });
    try {
      DurableFiles.createDirectories(restartsFile.resolve("..").normalize());
      DurableFiles.replace(restartsFile, text.toString().getBytes(UTF_8));
    } catch (IOException failure) {
      warn("write", failure);
    }
  }

  private synchronized long count(Subject subject) {
    long now = millis.getAsLong();
    stops
        .entrySet()
        .removeIf(
            each -> now - each.getValue().refusedUntilMillis > each.getKey().rule.memoryMillis);
    int count = stops.getOrDefault(subject, new Stops(0, 0)).count + 1;
    int doublings = Math.min(count - subject.rule.freeStops - 1, MOST_DOUBLINGS);
    long refusedMillis = doublings < 0 ? 0 : subject.rule.firstMillis << doublings;
    put(subject, new Stops(count, now + refusedMillis));
    return refusedMillis;
  }

  private void put(Subject subject, Stops next) {
    stops.put(subject, next);
    anyUntilMillis = Math.max(anyUntilMillis, next.refusedUntilMillis);
  }

  private void readRestarts(List<String> lines) throws IOException {
    if (!lines.get(0).equals(FORMAT)) {
      throw new IOException("its format is not known");
    }
    for (String line : lines.subList(1, lines.size())) {
      String[] words = line.split(" ", 3);
      put(
          Rule.RESTART.of(new Work(words[2], null)),
          new Stops(Integer.parseInt(words[0]), Long.parseLong(words[1])));
    }
  }

  /** The node must start and stop all the same, and the next restart counts anew. */
  private void warn(String verb, Exception failure) {
    LoggerFactory.getLogger("service").warn("cannot {} {}: {}", verb, restartsFile, failure + "");
  }
}
