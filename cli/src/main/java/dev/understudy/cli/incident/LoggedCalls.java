package dev.understudy.cli.incident;

import dev.understudy.process.support.Json;
import dev.understudy.protocol.Effect;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.Write;
import dev.understudy.service.schema.Schema;
import dev.understudy.service.schema.Signature;
import dev.understudy.state.machine.Deliver;
import dev.understudy.state.machine.EraseKey;
import dev.understudy.state.machine.Fire;
import dev.understudy.state.machine.SystemCommand;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the writes that go into an incident's file. Where not all fit, it keeps those of the keys
 * that were named, and then those nearest in time to a fault.
 */
public final class LoggedCalls {
  /** A scenario file may have 1 MiB. */
  private static final int MOST_BYTES = 900_000;

  private static final int LINE_BYTES = 24;

  /** Further than any time, so that the other keys' calls are left out first. */
  private static final long UNNAMED_MILLIS = 1L << 50;

  private final Schema schema;
  private final Set<String> keys;
  private final TreeSet<Long> moments;
  private final PriorityQueue<Logged> kept =
      new PriorityQueue<>(Comparator.comparingLong(Logged::distance).reversed());
  private final Map<Integer, String> keysByPartition = new HashMap<>();
  private final TreeMap<Long, List<Integer>> takeovers = new TreeMap<>();
  private long keptBytes;
  private long seen;
  private long erasures;

  record Logged(long wallMillis, long order, String op, String args, long distance) {
    /** The file escapes quotes and backslashes again, if there is an apostrophe. */
    long bytes() {
      return LINE_BYTES + op.length() + args.length() * (args.contains("'") ? 2L : 1L);
    }
  }

  /** The moments are when faults began or ended. With none, the latest writes are kept. */
  public LoggedCalls(Schema schema, Set<String> keys, Collection<Long> moments, long nowMillis) {
    this.schema = schema;
    this.keys = keys;
    this.moments = new TreeSet<>(moments.isEmpty() ? List.of(nowMillis) : moments);
  }

  public void add(int partition, Entry entry) {
    entry.carried().forEach(each -> add(partition, each));
    Write write = entry.write();
    Effect effect = entry.effect();
    if (entry.idRules() != null) {
      takeovers.computeIfAbsent(entry.wallMillis(), absent -> new ArrayList<>()).add(partition);
    }
    if (write == null || (effect != null && effect.kind() != Effect.Kind.RAN)) {
      return;
    }
    erasures += SystemCommand.isIn(write, EraseKey.class) ? 1 : 0;
    byte[] command = SystemCommand.callOf(entry);
    // The emulated service sets its own timers, and sends its own messages.
    if (command == null
        || SystemCommand.isIn(write, Fire.class)
        || SystemCommand.isIn(write, Deliver.class)) {
      return;
    }
    Signature method = schema.methodOf(command);
    String key = method.key(command);
    if (key.matches("\\w{1,60}")) {
      keysByPartition.putIfAbsent(partition, key);
    }
    long distance = distanceOf(entry.wallMillis()) + (keys.contains(key) ? 0 : UNNAMED_MILLIS);
    seen++;
    if (kept.isEmpty()
        || keptBytes + command.length < MOST_BYTES
        || distance < kept.element().distance) {
      Logged call =
          new Logged(
              entry.wallMillis(),
              seen,
              method.name(),
              Json.escaped(method.plainArguments(command)),
              distance);
      if (call.bytes() <= MOST_BYTES) {
        kept.add(call);
        keptBytes += call.bytes();
      }
      while (keptBytes > MOST_BYTES) {
        keptBytes -= kept.remove().bytes();
      }
    }
  }

  private long distanceOf(long millis) {
    return Stream.of(moments.floor(millis), moments.ceiling(millis))
        .filter(Objects::nonNull)
        .mapToLong(moment -> Math.abs(moment - millis))
        .min()
        .orElseThrow();
  }

  public long seen() {
    return seen;
  }

  /** How many steps of an operator's erasures it has met, which a scenario cannot hold. */
  public long erasures() {
    return erasures;
  }

  List<Logged> inOrder() {
    return kept.stream()
        .sorted(Comparator.comparingLong(Logged::wallMillis).thenComparingLong(Logged::order))
        .toList();
  }

  /** A key of a partition that got a new primary in that span, or null. */
  @Nullable String takenOver(long fromMillis, long toMillis) {
    return takeovers.subMap(fromMillis, toMillis).values().stream()
        .flatMap(List::stream)
        .map(keysByPartition::get)
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }
}
