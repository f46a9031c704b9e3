package dev.understudy.cli.backup;

import dev.understudy.protocol.Partitioning;
import dev.understudy.service.DueIndex;
import dev.understudy.state.machine.ListFailed;
import dev.understudy.state.machine.ListPutOff;
import dev.understudy.state.machine.ResolveFailed;
import dev.understudy.state.machine.ResumeTimers;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntFunction;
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
    return treatAll(this::failedIn, key, remedy, viewer);
  }

  /** The same for those that are tried again and again. */
  public long treatPutOff(@Nullable String key, Remedy remedy, Consumer<CallLine> viewer) {
    return treatAll(this::putOffIn, key, remedy, viewer);
  }

  private long treatAll(
      IntFunction<Collection<ListFailed.Failed>> calls,
      @Nullable String spelling,
      Remedy remedy,
      Consumer<CallLine> viewer) {
    if (spelling != null) {
      String key = partitions.schema.keySpelled(spelling);
      int home = Partitioning.partitionOf(key, partitions.count);
      return treat(home, calls.apply(home), key, remedy, viewer);
    }
    return sumOverPartitions(
        "asking the primaries", at -> treat(at, calls.apply(at), null, remedy, viewer));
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
      int partition,
      Collection<ListFailed.Failed> calls,
      @Nullable String key,
      Remedy remedy,
      Consumer<CallLine> viewer) {
    List<ListFailed.Failed> chosen = new ArrayList<>();
    for (ListFailed.Failed each : calls) {
      DueIndex.Item item = each.item();
      CallLine line =
          CallLine.of(partitions.schema, partition, item.group(), item.row(), each.timer());
      if (key == null || key.equals(line.key())) {
        viewer.accept(line);
        chosen.add(each);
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

  private Collection<ListFailed.Failed> failedIn(int partition) {
    List<ListFailed.Failed> all = new ArrayList<>();
    byte[] passed = {};
    while (all.addAll(pageAfter(partition, passed))) {
      passed = all.get(all.size() - 1).item().key();
    }
    return ListFailed.inFirstOrder(all);
  }

  /** Each try moves a call on in the index, so it may be met twice. */
  private Collection<ListFailed.Failed> putOffIn(int partition) {
    Map<List<ByteBuffer>, ListFailed.Failed> byRow = new LinkedHashMap<>();
    byte[] passed = {};
    do {
      ListPutOff.Page page =
          ListPutOff.Page.CODEC.fromBytes(partitions.read(partition, new ListPutOff(passed)));
      for (ListFailed.Failed each : page.calls()) {
        byRow.put(
            List.of(ByteBuffer.wrap(each.item().group()), ByteBuffer.wrap(each.item().row())),
            each);
      }
      passed = page.passed();
    } while (passed.length > 0);
    return byRow.values();
  }

  private List<ListFailed.Failed> pageAfter(int partition, byte[] passed) {
    return ListFailed.RESULT.fromBytes(partitions.read(partition, new ListFailed(passed)));
  }
}
