package dev.understudy.cli.replay;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.understudy.protocol.Partitioning;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PartitionCountsTest {
  private static final List<String> KEYS = IntStream.range(0, 2000).mapToObj(n -> "u" + n).toList();

  @Test
  void thePartitionsOwnKeysShowWhichOthersItHolds() {
    PartitionCounts counts = PartitionCounts.any(5);
    for (String key : KEYS) {
      counts = Partitioning.partitionOf(key, 12) == 5 ? counts.with(key) : counts;
    }

    assertEquals(new PartitionCounts(5, 12, 12), counts);
    for (String key : KEYS) {
      assertEquals(Partitioning.partitionOf(key, 12) == 5, counts.surelyHolds(key));
      assertEquals(Partitioning.partitionOf(key, 12) != 5, counts.cannotHold(key));
    }
  }
}
