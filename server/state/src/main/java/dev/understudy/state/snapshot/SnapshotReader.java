package dev.understudy.state.snapshot;

import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.protocol.wire.MalformedException;
import dev.understudy.protocol.wire.Records;
import dev.understudy.service.rows.RowLimits;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Takes the blocks of a snapshot in order. Bad input throws {@link MalformedException}, and never
 * costs more than a small multiple of its own size in memory.
 */
public final class SnapshotReader {
  private static final BlockKind[] KINDS = BlockKind.values();

  private final SnapshotId expected;
  private final Encoder ids = new Encoder(0);
  private final Encoder heap = new Encoder(0);
  private boolean takesHeap;
  private boolean isOfHeap;
  private BlockKind lastKind = BlockKind.HEAD;
  private long blocks;

  /** Takes the rows of a snapshot. */
  @FunctionalInterface
  public interface RowSink {
    /** Where to put so many rows of a group, whose keys and values take so many bytes. */
    BiConsumer<byte[], byte[]> run(byte[] name, int count, int bytes);
  }

  /** The snapshot is whole, but this build cannot read it. That is no reason to drop it. */
  public static final class Unsupported extends RuntimeException {
    private static final long serialVersionUID = 1;

    Unsupported(String message) {
      super(message);
    }
  }

  public SnapshotReader(SnapshotId expected) {
    this.expected = expected;
  }

  public void add(byte[] bytes, int offset, int length, RowSink sink) {
    Decoder in = new Decoder(bytes, offset, length);
    BlockKind kind = Records.choose(KINDS, in.getByte());
    if (isComplete() || kind.compareTo(lastKind) < 0 || (kind == BlockKind.HEAD) != (blocks == 0)) {
      throw new MalformedException("block " + blocks + " is out of order");
    }
    switch (kind) {
      case HEAD -> readHead(in);
      case IDS -> ids.putRaw(bytes, in.position(), in.remaining());
      case HEAP -> heap.putRaw(bytes, in.position(), in.remaining());
      case ROWS -> readRows(in, sink);
      case END -> {
        if (in.getVar() != blocks) {
          throw new MalformedException("blocks are missing");
        }
      }
    }
    lastKind = kind;
    blocks++;
  }

  public boolean isComplete() {
    return lastKind == BlockKind.END;
  }

  /** The encoded request ids of a complete snapshot. */
  public byte[] ids() {
    if (!isComplete()) {
      throw new MalformedException("the snapshot ends early");
    }
    return ids.toBytes();
  }

  /** They are whole once the first rows have come. */
  public byte[] idsSoFar() {
    return ids.toBytes();
  }

  /** Lets it read a {@link HeapImage} too. */
  public void takeReleasedHeap() {
    takesHeap = true;
  }

  /** Null for a snapshot of rows. */
  public @Nullable HeapImage releasedHeap() {
    return isOfHeap ? new HeapImage(expected.position(), ids(), heap.toBytes()) : null;
  }

  private void readHead(Decoder in) {
    long version = in.getVar();
    if (version < 1 || version > BlockKind.VERSION) {
      throw new Unsupported(
          "it has format " + version + ", and this build reads formats up to " + BlockKind.VERSION);
    }
    SnapshotId found = SnapshotId.decode(in);
    isOfHeap = !found.usesStore();
    if (isOfHeap && !takesHeap) {
      throw new Unsupported("it was saved by a service that keeps its state on the heap");
    }
    if (found.partition() != expected.partition()
        || !found.position().equals(expected.position())) {
      throw new MalformedException("it holds " + found + ", not " + expected);
    }
  }

  private static void readRows(Decoder in, RowSink sink) {
    while (in.remaining() > 0) {
      byte[] name = bytesUpTo(in, RowLimits.MAX_KEY_BYTES);
      int count = in.getInt();
      int bytes = in.getInt();
      if (count < 1 || bytes < 0 || 2L * count + bytes > in.remaining()) {
        throw new MalformedException("a run of rows does not fit in its block");
      }
      BiConsumer<byte[], byte[]> rows = sink.run(name, count, bytes);
      for (int row = 0; row < count; row++) {
        byte[] key = bytesUpTo(in, RowLimits.MAX_KEY_BYTES);
        byte[] value = bytesUpTo(in, RowLimits.MAX_VALUE_BYTES);
        bytes -= key.length + value.length;
        rows.accept(key, value);
      }
      if (bytes != 0) {
        throw new MalformedException("a run of rows has another size than it claims");
      }
    }
  }

  private static byte[] bytesUpTo(Decoder in, int limit) {
    byte[] bytes = in.getBytes();
    if (bytes.length > limit) {
      throw new MalformedException(bytes.length + " bytes are over the limit of " + limit);
    }
    return bytes;
  }
}
