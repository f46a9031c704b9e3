package dev.understudy.cli.backup;

import dev.understudy.protocol.Partitioning;
import dev.understudy.protocol.wire.Levels;
import dev.understudy.service.rows.DueIndex;
import dev.understudy.service.rows.KeptMessage;
import dev.understudy.state.machine.ListFailed;
import dev.understudy.state.machine.ListPutOff;
import dev.understudy.state.machine.ResolveFailed;
import dev.understudy.state.machine.ResumeTimers;
import java.io.IOException;
import java.nio.ByteBuffer;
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

  @FunctionalInterface
  private interface Lister {
    void list(int partition, SortedPile into);
  }

  public StuckCalls(Partitions partitions) {
    this.partitions = partitions;
  }

  /** Shows the failed calls of one key or of all, before it treats them. Returns their number. */
  public long treatFailed(@Nullable String key, Remedy remedy, Consumer<CallLine> viewer) {
    return treatAll((partition, into) -> failedIn(partition, false, into), key, remedy, viewer);
  }

  /** The same for only the first message from each sender to each key, at which a retry stops. */
  public long treatFirstFailed(@Nullable String key, Remedy remedy, Consumer<CallLine> viewer) {
    return treatAll((partition, into) -> failedIn(partition, true, into), key, remedy, viewer);
  }

  /** The same for those that are tried again and again. */
  public long treatPutOff(@Nullable String key, Remedy remedy, Consumer<CallLine> viewer) {
    partitions.requireLevel(Levels.SECOND);
    return treatAll(this::putOffIn, key, remedy, viewer);
  }

  private long treatAll(
      Lister calls, @Nullable String spelling, Remedy remedy, Consumer<CallLine> viewer) {
    if (spelling != null) {
      String key = partitions.schema.keySpelled(spelling);
      int home = Partitioning.partitionOf(key, partitions.count);
      return new PartitionSweep(1)
          .run("asking the primary", 1, only -> treat(home, calls, key, remedy, viewer))
          .get(0);
    }
    return sumOverPartitions("asking the primaries", at -> treat(at, calls, null, remedy, viewer));
  }

  /** Returns in how many partitions they were paused. */
  public long resumeTimers() {
    return sumOverPartitions(
        "resuming", at -> (long) partitions.writeCommand(at, new ResumeTimers()).length);
  }

  long sumOverPartitions(String activity, PartitionSweep.Job<Long> job) {
    return new PartitionSweep(partitions.count)
        .run(activity, PartitionSweep.QUESTIONS_AT_ONCE, job).stream()
            .mapToLong(Long::longValue)
            .sum();
  }

  /** It lists them all first, since the pages do not come in their first order. */
  private long treat(
      int partition, Lister calls, @Nullable String key, Remedy remedy, Consumer<CallLine> viewer)
      throws IOException {
    try (SortedPile listed = new SortedPile(SortedPile.Keep.LAST)) {
      calls.list(partition, listed);
      Treatment treatment = new Treatment(partition, remedy);
      listed.forEach(
          (rank, bytes) -> {
            ListFailed.Failed each = ListFailed.Failed.CODEC.fromBytes(bytes);
            DueIndex.Item item = each.item();
            CallLine line =
                CallLine.of(partitions.schema, partition, item.group(), item.row(), each.timer());
            if (key == null || key.equals(line.key())) {
              viewer.accept(line);
              treatment.add(each);
            }
          });
      treatment.send();
      return treatment.count;
    }
  }

  /** Applies a remedy to one partition's calls, a batch at a time. */
  private final class Treatment {
    private final int partition;
    private final Remedy remedy;
    private final List<ListFailed.Failed> batch = new ArrayList<>();
    private int batchBytes;
    private long count;

    Treatment(int partition, Remedy remedy) {
      this.partition = partition;
      this.remedy = remedy;
    }

    void add(ListFailed.Failed call) {
      count++;
      batch.add(call);
      batchBytes += call.weightBytes();
      if (batchBytes >= ENOUGH_BYTES) {
        send();
      }
    }

    void send() {
      if (remedy != Remedy.NONE && !batch.isEmpty()) {
        partitions.writeCommand(
            partition, new ResolveFailed(List.copyOf(batch), remedy == Remedy.RETRY));
      }
      batch.clear();
      batchBytes = 0;
    }
  }

  /**
   * Ranks them by when they were first due. One sender's messages to a key, which are listed
   * together, keep their order whatever their times say.
   */
  private void failedIn(int partition, boolean onlyFirstMessages, SortedPile into) {
    List<ByteBuffer> lastPair = List.of();
    long millis = 0;
    long count = 0;
    for (List<ListFailed.Failed> page = pageAfter(partition, new byte[0]);
        !page.isEmpty();
        page = pageAfter(partition, page.get(page.size() - 1).item().key())) {
      for (ListFailed.Failed each : page) {
        KeptMessage message = KeptMessage.of(each.item().row());
        List<ByteBuffer> pair =
            message == null
                ? List.of()
                : List.of(ByteBuffer.wrap(message.from()), ByteBuffer.wrap(each.item().group()));
        boolean follows = message != null && pair.equals(lastPair);
        millis = Math.max(follows ? millis : Long.MIN_VALUE, each.timer().atMillis());
        lastPair = pair;
        ByteBuffer rank = ByteBuffer.allocate(2 * Long.BYTES);
        rank.putLong(millis ^ Long.MIN_VALUE).putLong(count++);
        if (!onlyFirstMessages || (message != null && !follows)) {
          into.add(rank.array(), ListFailed.Failed.CODEC.toBytes(each));
        }
      }
    }
  }

  /** Each try moves a call on in the index, so it may be met twice. */
  private void putOffIn(int partition, SortedPile into) {
    byte[] passed = {};
    do {
      ListPutOff.Page page =
          ListPutOff.Page.CODEC.fromBytes(partitions.read(partition, new ListPutOff(passed)));
      for (ListFailed.Failed each : page.calls()) {
        byte[] name = new DueIndex.Item(0, each.item().group(), each.item().row()).key();
        into.add(name, ListFailed.Failed.CODEC.toBytes(each));
      }
      passed = page.passed();
    } while (passed.length > 0);
  }

  private List<ListFailed.Failed> pageAfter(int partition, byte[] passed) {
    return ListFailed.RESULT.fromBytes(partitions.read(partition, new ListFailed(passed)));
  }
}
