package dev.understudy.simulation.check;

import dev.understudy.protocol.Entry;
import dev.understudy.service.encoding.Names;
import dev.understudy.service.rows.KeptMessage;
import dev.understudy.service.rows.SystemGroups;
import dev.understudy.service.rows.TimerRow;
import dev.understudy.state.machine.Fire;
import dev.understudy.state.machine.SystemCommand;
import dev.understudy.state.rows.Changes;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A timer fires once, while it is set, and not before its time. This follows the timers' own rows
 * in the log, and so does not rely on the due index.
 */
public final class TimersOnce {
  public static final String RULE = "timers";

  private final List<Followed> partitions;
  private final Function<Entry, String> describe;
  private final TrueTime time;
  private final Verdicts verdicts;

  private record Slot(String key, String name) {}

  /** The call holds the key. */
  private record Setting(String name, long atMillis, ByteBuffer call) {
    static Setting of(byte[] name, TimerRow timer) {
      return new Setting(Names.decode(name), timer.atMillis(), ByteBuffer.wrap(timer.call()));
    }
  }

  private static final class Followed {
    final Map<Slot, Setting> set = new HashMap<>(0);
    long wallMillis;
  }

  TimersOnce(int partitions, Function<Entry, String> describe, TrueTime time, Verdicts verdicts) {
    this.time = time;
    this.partitions = Stream.generate(Followed::new).limit(partitions).toList();
    this.describe = describe;
    this.verdicts = verdicts;
  }

  /** Just the timers of those entries are set, which a recovery has left. */
  void onForked(int partition, List<Entry> left) {
    Map<Slot, Setting> set = partitions.get(partition).set;
    set.clear();
    left.stream().filter(entry -> entry.effect() != null).forEach(entry -> follow(entry, set));
  }

  void onFirstApplied(int partition, Entry entry, long nanos) {
    Followed followed = partitions.get(partition);
    if (entry.effect() == null) {
      return;
    }
    followed.wallMillis = entry.wallMillis();
    if (time.isBackdated(entry.wallMillis(), nanos)) {
      verdicts.broken(RULE, partition, "entry " + entry.index() + " ran by one slow clock");
    }
    List<Setting> removed = follow(entry, followed.set);
    for (Entry each : entry.writes()) {
      if (SystemCommand.in(Objects.requireNonNull(each.write())) instanceof Fire fire
          && KeptMessage.of(fire.name()) == null
          && SystemCommand.callOf(each) != null) {
        long earlyMillis =
            Math.max(
                fire.atMillis() - each.wallMillis(), time.earlyByMillis(fire.atMillis(), nanos));
        if (earlyMillis > 0) {
          object(partition, each, "came " + earlyMillis + " ms early");
        } else if (!removed.remove(
            Setting.of(fire.name(), new TimerRow(fire.atMillis(), fire.call())))) {
          object(partition, each, "did not use up a timer that was set");
        }
      }
    }
  }

  /** Returns the timers that the entry has removed. */
  private static List<Setting> follow(Entry entry, Map<Slot, Setting> set) {
    List<Setting> removed = new ArrayList<>();
    Changes.forEachRow(
        entry,
        (group, name, value) -> {
          SystemGroups.OfKey owner = SystemGroups.parse(group);
          if (owner != null
              && owner.space() == SystemGroups.Space.TIMERS
              && KeptMessage.of(name) == null) {
            Slot slot = new Slot(owner.key(), Names.decode(name));
            TimerRow timer = value == null ? null : TimerRow.decode(value.toBytes());
            if (timer != null && !timer.hasFailed()) {
              set.put(slot, Setting.of(name, timer));
            } else if (set.containsKey(slot)) {
              removed.add(set.remove(slot));
            }
          }
        });
    return removed;
  }

  private void object(int partition, Entry entry, String how) {
    verdicts.broken(
        RULE, partition, "entry " + entry.index() + ", " + describe.apply(entry) + ", " + how);
  }

  /** The latest time at which any partition has logged its last write. */
  public long wallMillis() {
    return partitions.stream().mapToLong(each -> each.wallMillis).max().orElse(0);
  }

  /** Those that have a timer set for no later than that. */
  public IntStream partitionsDueBy(long millis) {
    return IntStream.range(0, partitions.size())
        .filter(
            at ->
                partitions.get(at).set.values().stream()
                    .anyMatch(timer -> timer.atMillis <= millis));
  }
}
