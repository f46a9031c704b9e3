package dev.understudy.state.runs.file;

import static dev.understudy.state.runs.file.Parity.SECTOR_BYTES;
import static dev.understudy.state.runs.file.Parity.STRIPE_BYTES;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.protocol.wire.Encoder;
import dev.understudy.state.runs.StoreFiles;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Parity restores any one sector of a stripe exactly, and makes nothing up for more. */
class ParityTest {
  private final Random random = new Random(1);
  private byte[] right = {};
  private byte[] stored = {};
  private byte[] parity = {};
  private long unreadableAt = -1;

  private RunFile write(int length) {
    right = new byte[length];
    random.nextBytes(right);
    stored = right.clone();
    Parity sums = new Parity();
    Encoder out = new Encoder(0);
    for (int at = 0, count; at < length; at += count) {
      count = 1 + random.nextInt(length - at);
      byte[] made = sums.add(Arrays.copyOfRange(right, at, at + count), count);
      out.putRaw(made, 0, made.length);
    }
    byte[] rest = sums.end();
    parity = out.putRaw(rest, 0, rest.length).toBytes();
    RunFile file = new RunFile(1);
    file.length = length;
    return file;
  }

  private int read(String name, long position, byte[] into, int at, int length) throws IOException {
    boolean isOfRuns = StoreFiles.isOfRuns(name);
    if (isOfRuns && position <= unreadableAt && unreadableAt < position + length) {
      throw new IOException("a bad sector");
    }
    System.arraycopy(isOfRuns ? stored : parity, (int) position, into, at, length);
    return length;
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 100, SECTOR_BYTES, SECTOR_BYTES + 1, STRIPE_BYTES, 2 * STRIPE_BYTES + 9})
  void oneSectorIsRestoredWhateverBecameOfIt(int length) throws IOException {
    for (int round = 0; round < 60; round++) {
      RunFile file = write(length);
      int hit = round < 3 ? length - 1 : random.nextInt(length);
      int start = hit - hit % SECTOR_BYTES;
      unreadableAt = round % 3 == 0 ? hit : -1;
      if (round % 3 == 1) {
        stored[hit] ^= 4;
      } else if (round % 3 == 2) {
        Arrays.fill(stored, start, Math.min(length, start + SECTOR_BYTES), (byte) ~right[hit]);
      }
      Parity.restore(file, hit, 1, this::read).forEach(file::restore);
      int from = Math.max(0, hit - random.nextInt(2 * SECTOR_BYTES));
      int to = Math.min(length, hit + 1 + random.nextInt(2 * SECTOR_BYTES));
      byte[] found = new byte[3 + to - from];
      assertTrue(file.read(this::read, from, found, 3, to - from));
      assertArrayEquals(
          Arrays.copyOfRange(right, from, to), Arrays.copyOfRange(found, 3, found.length));
    }
  }

  @Test
  void eachStripeMayLoseOne() throws IOException {
    RunFile file = write(2 * STRIPE_BYTES);
    stored[STRIPE_BYTES - 1]++;
    stored[STRIPE_BYTES]++;
    Parity.restore(file, STRIPE_BYTES - 1, 2, this::read).forEach(file::restore);
    byte[] found = new byte[right.length];
    assertTrue(file.read(this::read, 0, found, 0, found.length));
    assertArrayEquals(right, found);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSecondFaultRestoresNothing(boolean inParity) {
    for (int round = 0; round < 100; round++) {
      RunFile file = write(STRIPE_BYTES);
      stored[random.nextInt(SECTOR_BYTES)]++;
      if (inParity) {
        parity[random.nextInt(parity.length)]++;
      } else {
        stored[random.nextInt(SECTOR_BYTES, STRIPE_BYTES)]++;
      }
      assertEquals(List.of(), Parity.restore(file, 0, 1, this::read));
    }
  }
}
