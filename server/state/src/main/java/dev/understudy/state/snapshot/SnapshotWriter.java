package dev.understudy.state.snapshot;

import dev.understudy.protocol.wire.Encoder;
import dev.understudy.state.machine.Position;
import dev.understudy.state.rows.RowSource;
import org.jspecify.annotations.Nullable;

/** Turns a frozen state into blocks, one at a time. Equal state gives equal bytes. */
public final class SnapshotWriter {
  /** Small enough that G1 does not treat a block as a huge object. */
  private static final int BLOCK_BYTES = 224 << 10;

  private final SnapshotId identity;
  private final byte[] ids;
  private @Nullable RowSource rows;
  private int idsWritten;
  private long blocks;
  private boolean ended;

  public SnapshotWriter(SnapshotId identity, byte[] ids, @Nullable RowSource rows) {
    this.identity = identity;
    this.ids = ids;
    this.rows = rows;
  }

  public Position position() {
    return identity.position();
  }

  public boolean hasNext() {
    return !ended;
  }

  /** The next block, or null after the last. */
  public byte @Nullable [] next() {
    if (ended) {
      return null;
    }
    Encoder out = new Encoder(256);
    appendNext(out);
    return out.toBytes();
  }

  /** Appends the next block. */
  public void appendNext(Encoder out) {
    int full = out.length() + BLOCK_BYTES;
    if (blocks == 0) {
      identity.encode(out.putByte(BlockKind.HEAD.tag()).putVar(BlockKind.VERSION));
    } else if (idsWritten < ids.length) {
      int length = Math.min(BLOCK_BYTES, ids.length - idsWritten);
      out.putByte(BlockKind.IDS.tag()).putRaw(ids, idsWritten, length);
      idsWritten += length;
    } else if (rows != null) {
      if (!rows.giveTo(new Runs(out.putByte(BlockKind.ROWS.tag()), full))) {
        rows = null;
      }
    } else {
      out.putByte(BlockKind.END.tag()).putVar(blocks);
      ended = true;
    }
    blocks++;
  }

  private static final class Runs implements RowSource.Taker {
    private final Encoder out;
    private final int full;
    private int totalsAt;
    private int count;
    private int bytes;

    Runs(Encoder out, int full) {
      this.out = out;
      this.full = full;
    }

    @Override
    public void group(byte[] name) {
      totalsAt = out.putBytes(name).length();
      out.putLong(0);
      count = 0;
      bytes = 0;
    }

    @Override
    public void row(
        byte[] key, int keyStart, int keyLength, byte[] value, int valueStart, int valueLength) {
      out.putVar(keyLength).putRaw(key, keyStart, keyLength);
      out.putVar(valueLength).putRaw(value, valueStart, valueLength);
      bytes += keyLength + valueLength;
      out.setInt(totalsAt, ++count);
      out.setInt(totalsAt + Integer.BYTES, bytes);
    }

    @Override
    public boolean isFull() {
      return out.length() >= full;
    }
  }
}
