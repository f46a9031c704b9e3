package dev.understudy.node.link;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import dev.understudy.node.link.PeerMessage.Fetched;
import dev.understudy.node.link.PeerMessage.Prepare;
import dev.understudy.protocol.Effect;
import dev.understudy.protocol.Entries;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.Write;
import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.protocol.wire.MalformedException;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class EntryCodecsTest {
  @Test
  void aRunTravelsWhole() {
    List<Entry> entries = List.of(Entry.opening(3, 127, 9, 5000), entry(3, 128), entry(3, 129));
    Prepare prepare = new Prepare(300, 126, Entries.of(entries).get(0));

    Prepare decoded =
        (Prepare) PeerMessage.CODEC.decode(new Decoder(PeerMessage.CODEC.toBytes(prepare)));
    assertArrayEquals(prepare.entries().bytes(), decoded.entries().bytes());
    assertEquals(
        List.of(300L, 126L, 3L, 127L, 129L),
        List.of(
            (long) decoded.partition(),
            decoded.commitIndex(),
            decoded.entries().term(),
            decoded.entries().firstIndex(),
            decoded.entries().lastIndex()));
  }

  @Test
  void aRunWithAGapOrASecondTermIsRefused() {
    for (Entry second : List.of(entry(3, 3), entry(4, 2))) {
      Encoder run = new Encoder(16);
      entry(3, 1).encode(run);
      second.encode(run);
      byte[] frame =
          PeerMessage.CODEC.toBytes(new Prepare(1, 0, new Entries(3, 1, 2, run.toBytes())));
      assertThrows(MalformedException.class, () -> PeerMessage.CODEC.decode(new Decoder(frame)));
    }
  }

  @Test
  void fetchedEntriesArriveWithAllTheirPartsAndOutliveTheirFrame() {
    Effect effect = new Effect(Effect.Kind.RAN, new byte[] {5}, new byte[] {0, 6, 7, 0}, 1, 2);
    List<Entry> sent =
        List.of(
            Entry.opening(3, 1, 9, 5000).withNote(new byte[] {4}),
            entry(3, 2),
            entry(3, 3).withEffect(effect));
    byte[] frame = PeerMessage.CODEC.toBytes(new Fetched(4, 8, sent));

    Fetched decoded = (Fetched) PeerMessage.CODEC.decode(new Decoder(frame));
    Arrays.fill(frame, (byte) 0);

    assertEquals(List.of(4L, 8L), List.of((long) decoded.partition(), decoded.ticket()));
    assertArrayEquals(
        Entries.of(sent).get(0).bytes(), Entries.of(decoded.entries()).get(0).bytes());
  }

  private static Entry entry(long term, long index) {
    return new Entry(term, index, 12, 1, new Write(-7, index, 11, 1, new byte[] {2, (byte) index}));
  }
}
