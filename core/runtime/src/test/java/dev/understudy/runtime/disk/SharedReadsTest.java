package dev.understudy.runtime.disk;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.understudy.env.BlockingReads;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Objects;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SharedReadsTest {
  @TempDir Path directory;

  @Test
  void directReadsGiveTheFilesBytesAtAnyPlaceUntilItIsForgotten() throws IOException {
    assumeTrue(DirectFile.worksAt(directory.resolve("probe")));
    Random random = new Random(1);
    byte[] bytes = new byte[100_001];
    random.nextBytes(bytes);
    Files.write(directory.resolve("file"), bytes);
    SharedReads reads = new SharedReads(directory::resolve, false);
    reads.allowDirect();
    BlockingReads direct = Objects.requireNonNull(reads.direct());

    for (int read = 0; read < 300; read++) {
      int from = random.nextInt(bytes.length + 1);
      int length = random.nextInt(random.nextBoolean() ? 5000 : 70_000);
      byte[] into = new byte[7 + length];
      int count = direct.read("file", from, into, 7, length);
      assertArrayEquals(
          Arrays.copyOfRange(bytes, from, Math.min(bytes.length, from + length)),
          Arrays.copyOfRange(into, 7, 7 + count));
    }
    Files.delete(directory.resolve("file"));
    reads.forget("file");
    assertEquals(0, direct.read("file", 0, new byte[1], 0, 1));
    reads.close();
  }
}
