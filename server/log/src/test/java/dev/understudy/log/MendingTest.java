package dev.understudy.log;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import dev.understudy.protocol.Entry;
import dev.understudy.protocol.Write;
import dev.understudy.protocol.wire.Checksums;
import java.nio.charset.StandardCharsets;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One wrong bit in a batch is put right, and nothing else is taken for one. */
class MendingTest {
  private final Host host =
      new Host(1, new LogSettings(8 << 10, 1 << 24, 1 << 24, 1 << 24, 0)).open();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWrongBitInEachOfSomeEarlierBatchesCostsNothing(boolean restarts) {
    for (int batch = 0; batch < 20; batch++) {
      host.append(2, 1);
      host.sync();
    }
    host.partition(2).uncacheThrough(20);
    host.flipBits(2, 2, 1);
    host.flipBits(2, 3, 1);
    if (restarts) {
      host.machine.powerLoss();
      host.open();
    }

    assertEquals(20, host.verify(2));
    assertFalse(host.partition(2).isDamaged());
  }

  @Test
  void aTornBatchThatIsOneBitFromItsChecksumIsDropped() {
    byte[] command = "x".repeat(1 << 20).getBytes(StandardCharsets.ISO_8859_1);
    host.partition(1).append(new Entry(1, 1, 1, 1, new Write(1, 1, 5, 0, command)));
    host.sync();
    host.machine.powerLoss();
    String name = host.segments().get(host.segments().size() - 1);
    byte[] bytes = host.drive.read(name);
    int start = new String(bytes, StandardCharsets.ISO_8859_1).indexOf("x".repeat(100));
    int right = Checksums.of(bytes, start, command.length);
    // One sector keeps what an earlier use of the file left there. One such in 500 will do.
    byte[] old = new byte[512];
    Random random = new Random(1);
    do {
      random.nextBytes(old);
      System.arraycopy(old, 0, bytes, 8192, old.length);
    } while (FlippedBit.locate(right ^ Checksums.of(bytes, start, command.length), command.length)
        < 0);
    host.drive.write(name, bytes);

    assertEquals(0, host.open().partition(1).lastIndex());
  }
}
