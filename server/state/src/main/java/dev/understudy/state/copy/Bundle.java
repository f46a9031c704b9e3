package dev.understudy.state.copy;

import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.state.machine.Position;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The states of many small partitions as one copy, for a reader outside the cluster. Each is frozen
 * at its own moment, and one that cannot be is left out.
 */
public final class Bundle implements Snapshots.Export {
  /** So many are read side by side, since each read waits for a turn of the loop. */
  private static final int READ_AHEAD = 32;

  private final ArrayDeque<Item> unread = new ArrayDeque<>();
  private final ArrayDeque<Item> begun = new ArrayDeque<>();
  private final Encoder block = new Encoder(256);
  private long estimatedBytes;
  private @Nullable Consumer<byte @Nullable []> taker;
  private Runnable onFailed = () -> {};
  private boolean hasFailed;
  private boolean isFilling;

  /** A partition's state at or after an index. */
  public record Wanted(int partition, long minIndex) {}

  /** Takes the next block of a partition's snapshot. All of one come together. */
  @FunctionalInterface
  public interface Taker {
    void accept(int partition, Position position, byte[] ofSnapshot);
  }

  private final class Item {
    final int partition;
    final Snapshots.Export export;
    boolean isReading;

    /** Null at its end, unless it is reading. */
    byte @Nullable [] next;

    Item(int partition, Snapshots.Export export) {
      this.partition = partition;
      this.export = export;
    }

    void read() {
      isReading = true;
      export.next(
          bytes -> {
            isReading = false;
            next = bytes;
            fill();
          },
          () -> {
            hasFailed = true;
            fill();
          });
    }
  }

  private Bundle() {}

  static void open(Snapshots snapshots, List<Wanted> wanted, Consumer<Snapshots.Export> then) {
    Bundle bundle = new Bundle();
    int[] unanswered = {wanted.size() + 1};
    Runnable answered =
        () -> {
          if (--unanswered[0] == 0) {
            then.accept(bundle);
          }
        };
    for (Wanted each : wanted) {
      snapshots.export(
          each.partition,
          each.minIndex,
          export -> {
            if (export != null) {
              bundle.unread.add(bundle.new Item(each.partition, export));
              bundle.estimatedBytes += export.estimatedBytes();
            }
            answered.run();
          });
    }
    answered.run();
  }

  public static void read(byte[] block, Taker taker) {
    for (Decoder in = new Decoder(block); in.remaining() > 0; ) {
      taker.accept(in.getVarInt(), new Position(in.getVar(), in.getVar()), in.getBytes());
    }
  }

  @Override
  public long index() {
    return 0;
  }

  @Override
  public long term() {
    return 0;
  }

  @Override
  public long estimatedBytes() {
    return estimatedBytes;
  }

  @Override
  public void next(Consumer<byte @Nullable []> then, Runnable failed) {
    taker = then;
    onFailed = failed;
    fill();
  }

  /** An export may answer at once, so this loops where it would recur. */
  private void fill() {
    Consumer<byte @Nullable []> then = taker;
    if (then == null || isFilling) {
      return;
    }
    isFilling = true;
    boolean isFull = false;
    while (!hasFailed && !isFull && advance()) {
      isFull = block.length() >= Snapshots.BLOCK_BYTES / 4;
    }
    isFilling = false;
    if (hasFailed) {
      taker = null;
      onFailed.run();
    } else if (isFull || (begun.isEmpty() && unread.isEmpty())) {
      taker = null;
      byte[] bytes = block.length() == 0 ? null : Arrays.copyOf(block.array(), block.length());
      block.clear();
      then.accept(bytes);
    }
  }

  /** Returns false if it must wait, or has ended. */
  private boolean advance() {
    while (begun.size() < READ_AHEAD && !unread.isEmpty()) {
      begun.add(unread.remove());
      begun.getLast().read();
    }
    Item first = begun.peek();
    if (first == null || first.isReading) {
      return false;
    } else if (first.next == null) {
      begun.remove().export.close();
    } else {
      block.putVar(first.partition).putVar(first.export.index()).putVar(first.export.term());
      block.putBytes(first.next);
      first.read();
    }
    return true;
  }

  @Override
  public void close() {
    taker = null;
    begun.forEach(each -> each.export.close());
    unread.forEach(each -> each.export.close());
    begun.clear();
    unread.clear();
  }
}
