package dev.understudy.node.link;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.understudy.node.link.PeerMessage.Fetched;
import dev.understudy.node.link.PeerMessage.Prepare;
import dev.understudy.protocol.Effect;
import dev.understudy.protocol.Entries;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.Write;
import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class EntryCodecsTest {
  @Test
  void aRunTravelsAsOnePrepareForEachEntry() {
    List<Entry> entries = List.of(Entry.opening(3, 127, 9, 5000), entry(3, 128), entry(3, 129));
    Encoder expected = new Encoder(16);
    entries.forEach(entry -> put(expected, 300, 126, entry));
    Prepare prepare = new Prepare(300, 126, Entries.of(entries).get(0));

    assertArrayEquals(expected.toBytes(), PeerMessage.CODEC.toBytes(prepare));
    Prepare decoded = (Prepare) PeerMessage.CODEC.decode(new Decoder(expected.toBytes()));
    assertArrayEquals(prepare.entries().bytes(), decoded.entries().bytes());
    assertEquals(129, decoded.entries().lastIndex());
  }

  @Test
  void onlyConsecutiveEntriesUnderEqualHeadsAreJoined() {
    Encoder frame = new Encoder(16);
    put(frame, 1, 0, entry(3, 1));
    put(frame, 1, 0, entry(3, 2));
    put(frame, 2, 0, entry(3, 3));
    put(frame, 2, 1, entry(3, 4));
    put(frame, 2, 1, entry(4, 5));
    put(frame, 2, 1, entry(4, 7));
    put(frame, 2, 1, entry(4, 8));

    List<Integer> counts = new ArrayList<>();
    for (Decoder in = new Decoder(frame.toBytes()); in.remaining() > 0; ) {
      counts.add(((Prepare) PeerMessage.CODEC.decode(in)).entries().count());
    }
    assertEquals(List.of(2, 1, 1, 1, 2), counts);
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

  private static void put(Encoder out, int partition, long commitIndex, Entry entry) {
    entry.encode(out.putByte(0).putVar(partition).putVar(commitIndex));
  }

  private static Entry entry(long term, long index) {
    return new Entry(term, index, 12, 1, new Write(-7, index, 11, 1, new byte[] {2, (byte) index}));
  }
}
