package dev.understudy.raft;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.emulator.SeededRandom;
import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import java.util.Arrays;
import java.util.Iterator;

/** A state that depends on every command and their order, with a snapshot of any size. */
final class Tally implements Replicated {
  private static final int CHUNK_BYTES = 300_000;

  private final int id;
  private final Agreement agreement;
  private final long paddingBytes;
  private long restoredBytes;
  private boolean leading;
  long count;
  long digest;
  int lastCommandBytes;
  int restores;
  long busyNanos;

  Tally(int id, Agreement agreement, long paddingBytes) {
    this.id = id;
    this.agreement = agreement;
    this.paddingBytes = paddingBytes;
  }

  @Override
  public void apply(long term, long index, byte[] command) {
    digest = SeededRandom.mix(SeededRandom.mix(digest, term), Arrays.hashCode(command));
    lastCommandBytes = command.length;
    agreement.onApplied(term, index, ++count, digest);
  }

  @Override
  public long busyNanos() {
    return busyNanos;
  }

  @Override
  public Iterator<byte[]> snapshot() {
    byte[] head = new Encoder(16).putLong(count).putLong(digest).toBytes();
    return new Iterator<>() {
      private long sent = -1;

      @Override
      public boolean hasNext() {
        return sent < paddingBytes;
      }

      @Override
      public byte[] next() {
        byte[] chunk = sent < 0 ? head : new byte[(int) Math.min(CHUNK_BYTES, paddingBytes - sent)];
        sent = sent < 0 ? 0 : sent + chunk.length;
        return chunk;
      }
    };
  }

  @Override
  public void reset() {
    count = 0;
    digest = 0;
    restoredBytes = -1;
  }

  @Override
  public void restore(byte[] chunk) {
    if (restoredBytes < 0) {
      Decoder in = new Decoder(chunk);
      count = in.getLong();
      digest = in.getLong();
      restoredBytes = 0;
    } else {
      assertEquals(Math.min(CHUNK_BYTES, paddingBytes - restoredBytes), chunk.length);
      restoredBytes += chunk.length;
    }
  }

  @Override
  public void onRestored() {
    restores++;
    assertTrue(count == 0 || restoredBytes == paddingBytes);
    agreement.onRestored(count, digest);
  }

  @Override
  public void onCluster(long cluster) {
    agreement.onCluster(cluster);
  }

  @Override
  public void onLeading(long term) {
    assertFalse(leading);
    leading = true;
    agreement.onLeading(id, term, count);
  }

  @Override
  public void onDeposed() {
    assertTrue(leading);
    leading = false;
  }
}
