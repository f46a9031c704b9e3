package dev.understudy.cli.backup;

import dev.understudy.protocol.Partitioning;
import dev.understudy.service.DueIndex;
import dev.understudy.state.machine.ListFailed;
import dev.understudy.state.machine.ResolveFailed;
import dev.understudy.state.machine.ResumeTimers;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What an operator does about timers and messages that do not run by themselves. */
public final class StuckCalls {
  private static final int ENOUGH_BYTES = 256 << 10;

  private final Partitions partitions;

  /** What to do with the failed calls that are found. */
  public enum Remedy {
    NONE,
    RETRY,
    DISCARD
  }

  public StuckCalls(Partitions partitions) {
    this.partitions = partitions;
  }

  /** Shows the failed calls of one key or of all, before it treats them. Returns their number. */
  public long treatFailed(@Nullable String key, Remedy remedy, Consumer<CallLine> viewer) {
    if (key != null) {
      return treat(Partitioning.partitionOf(key, partitions.count), key, remedy, viewer);
    }
    return sumOverPartitions("asking the primaries", at -> treat(at, null, remedy, viewer));
  }

  /** Returns in how many partitions they were paused. */
  public long resumeTimers() {
    return sumOverPartitions(
        "resuming", at -> (long) partitions.writeCommand(at, new ResumeTimers()).length);
  }

  private long sumOverPartitions(String activity, Sweep.Job<Long> job) {
    return new Sweep(partitions.count)
        .run(activity, Sweep.QUESTIONS_AT_ONCE, job).stream().mapToLong(Long::longValue).sum();
  }

  /** It lists them all first, since a call that fails again goes to the end of the list. */
  private long treat(
      int partition, @Nullable String key, Remedy remedy, Consumer<CallLine> viewer) {
    List<ListFailed.Failed> chosen = new ArrayList<>();
    List<ListFailed.Failed> page = pageAfter(partition, new byte[0]);
    for (; !page.isEmpty(); page = pageAfter(partition, page.get(page.size() - 1).item().key())) {
      for (ListFailed.Failed each : page) {
        DueIndex.Item item = each.item();
        CallLine line =
            CallLine.of(partitions.schema, partition, item.group(), item.row(), each.timer());
        if (key == null || key.equals(line.key())) {
          viewer.accept(line);
          chosen.add(each);
        }
      }
    }
    for (int start = 0, end = 0; remedy != Remedy.NONE && start < chosen.size(); start = end) {
      for (int bytes = 0; end < chosen.size() && bytes < ENOUGH_BYTES; end++) {
        bytes += chosen.get(end).weightBytes();
      }
      partitions.writeCommand(
          partition, new ResolveFailed(chosen.subList(start, end), remedy == Remedy.RETRY));
    }
    return chosen.size();
  }

  private List<ListFailed.Failed> pageAfter(int partition, byte[] passed) {
    return ListFailed.RESULT.fromBytes(partitions.read(partition, new ListFailed(passed)));
  }
}
