package dev.understudy.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.ByteArrayOutputStream;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LogTest {
  @Test
  void outsideTextStaysOnItsLineAndIsShortened() {
    assertEquals("é\\nALARM\\u000d\\u001b[2J", LogLine.of("é\nALARM\r\033[2J"));
    assertTrue(LogLine.of("x".repeat(1 << 20)).length() < 10_000);
  }

  @Test
  void aReaderThatHasStoppedHoldsNoWriterAndIsToldWhatItMissed() {
    CompletableFuture<Boolean> reading = new CompletableFuture<>();
    ByteArrayOutputStream read =
        new ByteArrayOutputStream() {
          @Override
          public synchronized void write(byte[] bytes, int offset, int length) {
            reading.join();
            super.write(bytes, offset, length);
          }
        };
    LogPipe pipe = new LogPipe(read);
    byte[] megabyte = new byte[1 << 20];
    for (int i = 0; i < 6; i++) {
      pipe.write(megabyte, 0, megabyte.length);
    }
    reading.complete(true);
    pipe.written().join();
    pipe.write('!');
    pipe.written().join();
    assertEquals(
        "\n2097152 bytes of this log were dropped, since nobody read it\n!",
        read.toString(UTF_8).substring(4 << 20));
  }
}
