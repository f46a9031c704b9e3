package dev.understudy.protocol;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import dev.understudy.protocol.report.ConfigList;
import dev.understudy.protocol.wire.MalformedException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What a stream adds to entries and configurations. */
class StreamFormatsTest {
  private static final Member LIFE = new Member(1, 2, 3);
  private static final PartitionRanges SCATTERED = PartitionRanges.of(9, 3, 4, 5, 12, 11, 4);

  private static Config lone(int number) {
    return Config.settled(number, 7, LIFE, List.of(LIFE), Config.Solo.PLANNED);
  }

  private static Section section(int partition, long term, long index) {
    return new Section(partition, 2, Entries.of(Entry.opening(term, index, 1000, 50)));
  }

  private static byte[] bytesOf(Section... sections) {
    return Entries.of(Entry.ofSections(7, 40, 1000, List.of(sections))).bytes();
  }

  @Test
  void aSetNumbersItsPartitionsDensely() {
    assertEquals("3-5, 9, 11-12", SCATTERED.toString());
    assertArrayEquals(new int[] {3, 4, 5, 9, 11, 12}, SCATTERED.stream().toArray());
    assertArrayEquals(
        new int[] {-1, 0, 1, 2, -1, -1, -1, 3, -1, 4, 5, -1},
        IntStream.range(2, 14).map(SCATTERED::indexOf).toArray());
    assertEquals(PartitionRanges.range(3, 3), PartitionRanges.of(3, 4, 5));
  }

  @Test
  void aSetThatIsEmptyOrOverflowsIsRefused() {
    assertThrows(IllegalArgumentException.class, PartitionRanges::of);
    assertThrows(IllegalArgumentException.class, () -> PartitionRanges.range(5, 0));
    assertThrows(IllegalArgumentException.class, () -> PartitionRanges.range(-1, 2));
    assertThrows(IllegalArgumentException.class, () -> PartitionRanges.range(Integer.MAX_VALUE, 1));
  }

  @Test
  void streamsWithTheSameMembersKeepTheirOwnPartitions() {
    Config stream = lone(100).withStream(new Config.OfStream(SCATTERED, 5));
    Config other = lone(101).withStream(new Config.OfStream(PartitionRanges.range(20, 60), 6));
    List<Config> configs = List.of(lone(0), stream, other, lone(1), lone(2));

    assertEquals(configs, ConfigList.CODEC.fromBytes(ConfigList.CODEC.toBytes(configs)));
    configs.forEach(each -> assertEquals(each, StoredConfig.in(new StoredConfig(each).toBytes())));
  }

  @Test
  void aLonePartitionIsStoredAsEarlierReleasesReadIt() {
    assertEquals(2, new StoredConfig(lone(0)).toBytes()[0]);
  }

  @Test
  void sectionsKeepTheirPartitionsIndexes() {
    byte[] bytes = bytesOf(section(3, 7, 500), section(12, 7, 1));

    Entry entry = Entries.parse(bytes).decode()[0];

    assertEquals(40, entry.index());
    assertEquals(List.of(3, 12), entry.sections().stream().map(Section::partition).toList());
    assertEquals(500, entry.sections().get(0).run().firstIndex());
    assertEquals(2, entry.sections().get(0).termBefore());
    assertArrayEquals(bytes, Entries.of(entry).bytes());
  }

  @Test
  void aSectionOfAnotherTermOrWithSectionsOfItsOwnIsRefused() {
    Section nested = new Section(3, 2, Entries.parse(bytesOf(section(3, 7, 1))));
    for (Section bad : List.of(section(3, 6, 1), nested)) {
      assertThrows(MalformedException.class, () -> Entries.parse(bytesOf(bad)));
    }
  }
}
