package dev.understudy.state.streams;

import dev.understudy.env.Disk;
import dev.understudy.env.Environment;
import dev.understudy.log.PartitionLog;
import dev.understudy.protocol.Entries;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.Section;
import dev.understudy.state.Stop;
import dev.understudy.state.copy.Snapshots;
import dev.understudy.state.runs.file.Ancestor;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads the logs of a stream's ancestors, oldest first, for the sections of its partitions. */
final class AncestorReplay {
  private static final long BUSY_NANOS = 2_000_000;

  private final StreamState stream;
  private final Environment env;
  private final ArrayDeque<Ancestor> left;
  private final Consumer<Section> taker;
  private final Runnable done;

  /** Null unless it waits for entries that cannot be read. */
  @Nullable Stop stop;

  AncestorReplay(
      StreamState stream, List<Ancestor> ancestors, Consumer<Section> taker, Runnable done) {
    this.stream = stream;
    this.taker = taker;
    this.done = done;
    env = stream.engine.host.env();
    left = new ArrayDeque<>(ancestors);
  }

  /** It ends within the call if all that is left is in memory. */
  void step() {
    while (!stream.isClosed()) {
      Ancestor next = left.peek();
      if (next == null) {
        done.run();
        return;
      } else if (next.isEmpty()
          || (next.isLone() && !stream.partitions.numbers.contains(next.number()))) {
        left.remove();
        continue;
      }
      PartitionLog log = stream.logOf(next.number());
      Entries cached = log.cached(next.fromIndex());
      if (!next.isIn(log)) {
        onRead(List.of());
      } else if (stream.engine.isBusy(() -> {})) {
        env.schedule(BUSY_NANOS, this::step);
      } else if (cached == null) {
        log.readRuns(next.fromIndex(), Snapshots.BLOCK_BYTES, null, this::onRead);
      } else {
        give(cached);
        continue;
      }
      return;
    }
  }

  private void onRead(List<Entries> runs) {
    Ancestor next = left.element();
    if (stream.isClosed()) {
      return;
    } else if (runs.isEmpty() || !next.isIn(stream.logOf(next.number()))) {
      stop =
          Stop.unreadable(
              "entry %d of the log of its parent %d cannot be read"
                  .formatted(next.fromIndex(), next.number()));
      env.schedule(Disk.RETRY_NANOS, this::step);
    } else {
      env.reached("a parent's log is read back");
      stop = null;
      runs.forEach(this::give);
      env.schedule(0, this::step);
    }
    stream.reviewHealth();
  }

  private void give(Entries whole) {
    Ancestor of = left.element();
    if (of.isEmpty() || whole.lastIndex() < of.fromIndex()) {
      return;
    }
    Entries run =
        whole.from(of.fromIndex()).through(Math.min(whole.lastIndex(), of.through().index()));
    left.remove();
    left.addFirst(of.after(run.lastIndex()));
    if (of.isLone()) {
      taker.accept(
          new Section(of.number(), stream.logOf(of.number()).termAt(run.firstIndex() - 1), run));
      return;
    }
    for (Entry entry : run.decode()) {
      entry.sections().stream()
          .filter(section -> stream.partitions.numbers.contains(section.partition()))
          .forEach(taker);
    }
  }
}
