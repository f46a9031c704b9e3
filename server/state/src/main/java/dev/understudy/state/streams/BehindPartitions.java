package dev.understudy.state.streams;

import dev.understudy.env.Disk;
import dev.understudy.env.Environment;
import dev.understudy.log.PartitionLog;
import dev.understudy.protocol.Entries;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.Regrouping;
import dev.understudy.protocol.Section;
import dev.understudy.state.Stop;
import dev.understudy.state.copy.Snapshots;
import dev.understudy.state.runs.RunState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The partitions whose sections a stream passes over, so that they hold up no other. Those that can
 * go on get them back from the log, in one pass for all.
 */
final class BehindPartitions {
  private static final long BUSY_NANOS = 10_000_000;

  private final StreamState stream;
  private final Environment env;
  private final Map<Integer, Lag> lags = new TreeMap<>();
  private @Nullable Pass pass;

  private static final class Lag {
    /** It has its sections of all earlier entries. */
    long nextEntry;

    /** Null unless only a copy, or a mended log, can help it. */
    @Nullable Stop stop;

    Lag(long nextEntry) {
      this.nextEntry = nextEntry;
    }
  }

  BehindPartitions(StreamState stream) {
    this.stream = stream;
    env = stream.engine.host.env();
  }

  boolean isEmpty() {
    return lags.isEmpty();
  }

  boolean contains(int partition) {
    return !lags.isEmpty() && lags.containsKey(partition);
  }

  Set<Integer> partitions() {
    return Collections.unmodifiableSet(lags.keySet());
  }

  /** Null unless it is behind. */
  @Nullable Stop stopOf(int partition) {
    Lag lag = lags.get(partition);
    return lag == null
        ? null
        : Objects.requireNonNullElse(
            lag.stop, new Stop("entries wait to be applied", Stop.Extent.PART_FOR_NOW, false));
  }

  /** It lacks the sections that are yet to be applied, if not earlier ones. */
  void add(int partition) {
    env.reached("a partition falls behind its stream");
    lags.putIfAbsent(partition, new Lag(stream.nextEntry()));
    if (pass != null) {
      pass.takers.remove(partition);
    }
  }

  void addDamaged(int partition, String reason) {
    add(partition);
    Objects.requireNonNull(lags.get(partition)).stop = new Stop(reason, Stop.Extent.PART, false);
  }

  /** It has a new state, with its sections through that entry. */
  void addCopied(int partition, long entry) {
    add(partition);
    lags.put(partition, new Lag(entry + 1));
  }

  /** Says whether the section is of a partition that is behind. */
  boolean passesOver(Section section) {
    if (pass != null && pass.takers.contains(section.partition())) {
      pass.late.add(section);
    }
    return contains(section.partition());
  }

  /** Begins a pass, if any partition can go on. */
  void catchUp() {
    if (pass == null && !lags.isEmpty()) {
      Pass next = new Pass();
      lags.keySet().stream().filter(this::canGoOn).forEach(next.takers::add);
      if (!next.takers.isEmpty()) {
        pass = next;
        env.schedule(0, next::step);
      }
    }
  }

  private boolean canGoOn(int partition) {
    RunState state = stream.partitions.get(partition);
    return !state.isClosed() && !state.isPaused();
  }

  private final class Pass {
    final Set<Integer> takers = new TreeSet<>();

    /**
     * What the stream has passed over during this step. Without it, the reads might never reach the
     * end of a busy log.
     */
    final List<Section> late = new ArrayList<>();

    void step() {
      late.clear();
      if (takers.isEmpty() || stream.isClosed()) {
        end();
        return;
      }
      long from = takers.stream().mapToLong(each -> lagOf(each).nextEntry).min().orElseThrow();
      long through = stream.appliedIndex();
      PartitionLog log = stream.log();
      if (from > through) {
        rejoin();
      } else if (stream.isBusy()) {
        env.schedule(BUSY_NANOS, this::step);
      } else if (from == Regrouping.BASE_INDEX && !stream.ancestors().isEmpty()) {
        new AncestorReplay(stream, stream.ancestors(), this::give, this::onInherited).step();
      } else if (from <= log.baseIndex() || from > log.lastIndex()) {
        onRead(List.of(), from, through);
      } else if (log.cached(from) != null) {
        onRead(List.of(Objects.requireNonNull(log.cached(from))), from, through);
      } else {
        log.readRuns(from, Snapshots.BLOCK_BYTES, null, runs -> onRead(runs, from, through));
      }
    }

    private void onInherited() {
      for (int partition : takers) {
        lagOf(partition).nextEntry =
            Math.max(lagOf(partition).nextEntry, Regrouping.BASE_INDEX + 1);
      }
      env.schedule(0, this::step);
    }

    private Lag lagOf(int partition) {
      return Objects.requireNonNull(lags.get(partition));
    }

    private void onRead(List<Entries> runs, long from, long through) {
      if (stream.isClosed()) {
        return;
      } else if (runs.isEmpty()) {
        String reason = "entry " + from + " of the stream's log cannot be read";
        takers.forEach(each -> lagOf(each).stop = new Stop(reason, Stop.Extent.PART_UNREAD, true));
        env.schedule(Disk.RETRY_NANOS, this::step);
        return;
      }
      for (Entries run : runs) {
        for (Entry entry : run.decode()) {
          if (entry.index() >= from && entry.index() <= through) {
            entry.sections().forEach(this::give);
          }
        }
      }
      long last = Math.min(through, runs.get(runs.size() - 1).lastIndex());
      for (int partition : takers) {
        Lag lag = lagOf(partition);
        lag.nextEntry = Math.max(lag.nextEntry, last + 1);
        lag.stop = null;
      }
      if (last < through) {
        env.schedule(0, this::step);
      } else {
        late.forEach(this::give);
        rejoin();
      }
    }

    private void give(Section section) {
      if (takers.contains(section.partition())) {
        stream.give(section);
      }
    }

    private void rejoin() {
      env.reached("a partition catches up with its stream");
      lags.keySet().removeAll(takers);
      end();
      stream.onCaughtUp();
    }

    private void end() {
      pass = null;
      catchUp();
    }
  }
}
