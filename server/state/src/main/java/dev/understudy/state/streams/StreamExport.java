package dev.understudy.state.streams;

import dev.understudy.protocol.wire.Encoder;
import dev.understudy.state.copy.Snapshots;
import dev.understudy.state.machine.Position;
import dev.understudy.state.runs.RunState;
import dev.understudy.state.runs.file.StoredStream;
import dev.understudy.state.runs.shipping.FileExport;
import dev.understudy.state.runs.shipping.FrozenPartition;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The frozen states of a stream's partitions, one after another, as {@link StreamBlocks}. */
final class StreamExport implements Snapshots.Export, FrozenPartition.Holder {
  private final StoredStream stream;

  /** By partition, those that have blocks left. */
  private final TreeMap<Integer, Snapshots.Export> left = new TreeMap<>();

  private final Encoder block = new Encoder(256);
  private long estimatedBytes;
  private int unanswered;
  private boolean hasGivenHead;
  private boolean closed;

  private StreamExport(StoredStream stream) {
    this.stream = stream;
  }

  /** All are asked in this turn, so each is frozen after the same entry of the stream. */
  static void open(
      StoredStream stream, List<RunState> states, Consumer<Snapshots.@Nullable Export> then) {
    StreamExport whole = new StreamExport(stream);
    whole.unanswered = states.size();
    if (states.isEmpty()) {
      then.accept(whole);
    }
    for (RunState state : states) {
      state.export(
          part -> {
            if (part != null) {
              whole.left.put(state.partition, part);
              whole.estimatedBytes += part.estimatedBytes();
            }
            if (--whole.unanswered > 0) {
              return;
            }
            if (whole.left.size() < states.size()) {
              whole.close();
            }
            then.accept(whole.closed ? null : whole);
          });
    }
  }

  @Override
  public long index() {
    return stream.low().index();
  }

  @Override
  public long term() {
    return stream.low().term();
  }

  @Override
  public long estimatedBytes() {
    return estimatedBytes;
  }

  @Override
  public List<FrozenPartition> frozen() {
    return left.values().stream()
        .flatMap(part -> ((FrozenPartition.Holder) part).frozen().stream())
        .toList();
  }

  @Override
  public Snapshots.@Nullable Export asFiles(byte[] atHand) {
    return FileExport.of(this, frozen(), StreamBlocks.head(stream), true, atHand);
  }

  @Override
  public void next(Consumer<byte @Nullable []> then, Runnable failed) {
    if (!hasGivenHead) {
      hasGivenHead = true;
      then.accept(StreamBlocks.head(stream));
    } else if (left.isEmpty() || block.length() >= Snapshots.BLOCK_BYTES / 4) {
      byte[] bytes = block.length() == 0 ? null : block.toBytes();
      block.clear();
      then.accept(bytes);
    } else {
      int partition = left.firstKey();
      Snapshots.Export part = left.firstEntry().getValue();
      part.next(
          bytes -> {
            if (bytes == null) {
              left.remove(partition);
              part.close();
            } else {
              StreamBlocks.append(block, partition, new Position(part.index(), part.term()), bytes);
            }
            next(then, failed);
          },
          failed);
    }
  }

  @Override
  public void close() {
    closed = true;
    left.values().forEach(Snapshots.Export::close);
    left.clear();
  }
}
