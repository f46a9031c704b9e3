package dev.understudy.protocol.wire;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class FamilyTest {
  enum Mood {
    CALM,
    BUSY
  }

  record OldDisk(int id) {}

  record OldNews(List<OldDisk> disks, String name) {}

  record Disk(int id, long freeBytes) {}

  record News(
      List<Disk> disks,
      String name,
      boolean full,
      Mood mood,
      List<String> notes,
      Disk spare,
      @Nullable Disk failed) {}

  private static final Family<Record> OLD = new Family<Record>().with(7, OldNews.class);
  private static final Family<Record> NEW =
      new Family<Record>().with(9, Disk.class).with(7, News.class);

  @Test
  void anOlderBuildPassesOverNewFieldsAtEveryDepth() {
    Disk disk = new Disk(3, 1L << 40);
    News news = new News(List.of(disk, disk), "a", true, Mood.BUSY, List.of("b"), disk, disk);
    Encoder frame = new Encoder(1);
    NEW.encode(news, frame);
    NEW.encode(news, frame);

    Decoder in = new Decoder(frame.toBytes());
    OldNews seen = new OldNews(List.of(new OldDisk(3), new OldDisk(3)), "a");
    assertEquals(List.of(seen, seen), List.of(OLD.decode(in), OLD.decode(in)));
    assertEquals(0, in.remaining());
    assertEquals(news, NEW.fromBytes(frame.toBytes()));
  }

  @Test
  void aNewerBuildReadsMissingFieldsAsZero() {
    assertEquals(
        new News(List.of(new Disk(3, 0)), "a", false, Mood.CALM, List.of(), new Disk(0, 0), null),
        NEW.fromBytes(OLD.toBytes(new OldNews(List.of(new OldDisk(3)), "a"))));
  }

  @Test
  void anUnknownTagAndACutMessageAreMalformed() {
    byte[] disk = NEW.toBytes(new Disk(1, 2));
    assertThrows(MalformedException.class, () -> OLD.fromBytes(disk));
    assertThrows(MalformedException.class, () -> NEW.fromBytes(new byte[] {-1}));
    assertThrows(MalformedException.class, () -> NEW.decode(new Decoder(disk, 0, disk.length - 1)));
  }

  @Test
  void aTagIsGivenOnce() {
    Family<Record> family = new Family<Record>().with(1, Disk.class);
    assertThrows(IllegalArgumentException.class, () -> family.with(1, News.class));
  }

  @Test
  void aLengthThatIsFilledInLaterIsLikeOneWrittenFirst() {
    for (int count : new int[] {0, 1, 127, 128, 16_383, 16_384, 2_097_151, 2_097_152}) {
      byte[] body = new byte[count];
      for (int i = 0; i < count; i++) {
        body[i] = (byte) i;
      }
      Encoder out = new Encoder(1).putByte(5);
      int start = out.beginSized();
      out.putRaw(body, 0, count).endSized(start);
      assertArrayEquals(new Encoder(1).putByte(5).putBytes(body).toBytes(), out.toBytes());
    }
  }
}
