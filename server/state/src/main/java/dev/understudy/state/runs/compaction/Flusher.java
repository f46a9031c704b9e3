package dev.understudy.state.runs.compaction;

import dev.understudy.env.Disk;
import dev.understudy.env.Disk.Lane;
import dev.understudy.env.Environment;
import dev.understudy.state.runs.RunEngine;
import dev.understudy.state.runs.Shard;
import dev.understudy.state.runs.file.RunBuilder;
import dev.understudy.state.runs.memtable.FrozenMemtable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Turns frozen memtables into runs, in the order in which they were frozen. It is for the loop. */
public final class Flusher {
  /** Checkpoints are asked for in bursts, and should share a file. */
  private static final long GATHERING_NANOS = 10_000_000;

  private static final long USUAL_BYTES = 20 << 20;

  private final RunEngine engine;
  private final Environment env;
  private final RewriteWriter rewriteWriter;

  /** Oldest first. All of a shard's become one run, so a slow disk does not multiply runs. */
  private final Map<Shard, List<FrozenMemtable>> waiting = new LinkedHashMap<>();

  private boolean due;

  /** Whether the flush under way is of the usual size, and nothing has been frozen since. */
  private boolean isAtEase;

  public Flusher(RunEngine engine) {
    this.engine = engine;
    env = engine.host.env();
    rewriteWriter = new RewriteWriter(env, engine.catalog, Lane.FLUSH, () -> isAtEase);
  }

  public void add(List<FrozenMemtable> frozen) {
    for (FrozenMemtable each : frozen) {
      waiting.computeIfAbsent(each.state().shard, none -> new ArrayList<>(1)).add(each);
      isAtEase = false;
    }
    startAfter(GATHERING_NANOS);
  }

  private void startAfter(long nanos) {
    if (!due && !waiting.isEmpty()) {
      due = true;
      env.schedule(nanos, this::start);
    }
  }

  private void start() {
    waiting.values().forEach(frozen -> frozen.removeIf(each -> each.state().isClosed()));
    waiting.values().removeIf(List::isEmpty);
    List<Flush> flushes = new ArrayList<>();
    long allBytes = 0;
    long fileBytes = engine.spaceReclaimer.sharedFileBytes();
    for (var each : waiting.entrySet()) {
      if (allBytes >= fileBytes) {
        break;
      }
      Shard shard = each.getKey();
      long bytes = each.getValue().stream().mapToLong(FrozenMemtable::bytes).sum();
      boolean isLowest = shard.runs().isEmpty();
      var style = new RunBuilder.Style(isLowest, false, isLowest ? null : shard.cacheFor(bytes));
      flushes.add(new Flush(shard, each.getValue(), style, engine.hour()));
      allBytes += bytes;
    }
    if (flushes.isEmpty()) {
      onEnded(flushes, null);
    } else {
      boolean takesAll = flushes.size() == waiting.size();
      if (!takesAll) {
        // The others come first next time.
        flushes.forEach(
            flush -> waiting.put(flush.shard, Objects.requireNonNull(waiting.remove(flush.shard))));
      }
      isAtEase = takesAll && allBytes <= USUAL_BYTES;
      rewriteWriter.write(flushes, failure -> onEnded(flushes, failure));
    }
  }

  private void onEnded(List<Flush> flushes, @Nullable IOException failure) {
    due = false;
    engine.writeFailures.onWritten(this, failure);
    if (failure != null) {
      startAfter(Disk.RETRY_NANOS);
      return;
    }
    for (Flush flush : flushes) {
      // Otherwise it has rows of a partition that may be erased, and is written again without.
      if (flush.frozen.stream().noneMatch(each -> each.state().isClosed())) {
        List<FrozenMemtable> left = Objects.requireNonNull(waiting.get(flush.shard));
        left.subList(0, flush.frozen.size()).clear();
        if (left.isEmpty()) {
          waiting.remove(flush.shard);
        }
        flush.shard.onFlushed(flush.frozen, Objects.requireNonNull(flush.made));
      }
    }
    startAfter(GATHERING_NANOS);
  }
}
