package dev.understudy.protocol;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.protocol.report.ConfigList;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.protocol.wire.MalformedException;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RegroupingFormatsTest {
  private static final Member LIFE = new Member(0, 1, 1);

  private static List<Config> children(PartitionRanges one, PartitionRanges other) {
    return new Regrouping(
            List.of(new Regrouping.Parent(7, new EntryId(4, 99))),
            List.of(new Regrouping.Child(9000, one), new Regrouping.Child(9001, other)),
            4,
            LIFE,
            List.of(LIFE),
            Config.Solo.PLANNED,
            2,
            Openings.NONE,
            List.of(new Config.Gap(1, 2, List.of(3))))
        .firstConfigs(5);
  }

  private static PartitionRanges drawn(Random random) {
    return PartitionRanges.of(random.ints(1 + random.nextInt(30), 0, 40).toArray());
  }

  @Test
  void childrenComeBackFromTheWireAndFromANote() {
    Random random = new Random(1);
    for (int round = 0; round < 500; round++) {
      List<Config> children = children(drawn(random), drawn(random));
      assertEquals(children, ConfigList.CODEC.fromBytes(ConfigList.CODEC.toBytes(children)));
      assertEquals(children.get(0), StoredConfig.in(new StoredConfig(children.get(0)).toBytes()));
    }
  }

  @Test
  void aNoteThatHasEndedStillSaysWhatTheLogWas() {
    Config child = children(PartitionRanges.of(1), PartitionRanges.of(2)).get(0);
    byte[] note = new StoredConfig(child).toBytes();
    byte[] ended = StoredConfig.ended(note);

    assertFalse(StoredConfig.hasEnded(note));
    assertTrue(StoredConfig.hasEnded(ended) && StoredConfig.isOfStream(ended));
    assertEquals(child, StoredConfig.in(ended));
    assertArrayEquals(ended, StoredConfig.ended(ended));
  }

  @Test
  void everyThirdPartitionTakesAFewBytes() {
    PartitionRanges thirds =
        PartitionRanges.of(IntStream.range(0, 2000).map(n -> 1 + 3 * n).toArray());

    assertTrue(Config.OfStream.CODEC.toBytes(new Config.OfStream(thirds, 5)).length < 20);
  }

  @Test
  void morePartitionsThanAClusterHasAreRefusedBeforeTheyTakeMemory() {
    byte[] bytes =
        new Encoder(16).putVar(Integer.MAX_VALUE).putVar(1).putVar(1).putVar(0).toBytes();

    assertThrows(MalformedException.class, () -> Config.OfStream.CODEC.fromBytes(bytes));
  }

  @Test
  void eachPartitionGoesByTheLastNumberThatItWasGiven() {
    Random random = new Random(2);
    PartitionOwners owners = new PartitionOwners();
    int[] expected = IntStream.range(0, 45).toArray();
    for (int number = 100; number < 600; number++) {
      PartitionRanges given =
          number % 3 == 0
              ? PartitionRanges.range(random.nextInt(20), 1 + random.nextInt(20))
              : drawn(random);
      owners.give(given, number);
      for (int partition : given.stream().toArray()) {
        expected[partition] = number;
      }
      assertArrayEquals(expected, IntStream.range(0, 45).map(owners::numberOf).toArray());
    }
  }
}
