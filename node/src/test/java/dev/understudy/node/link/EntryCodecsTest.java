package dev.understudy.node.link;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.understudy.node.link.PeerMessage.Fetched;
import dev.understudy.node.link.PeerMessage.Prepare;
import dev.understudy.protocol.Entries;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.Write;
import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.protocol.wire.Records;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class EntryCodecsTest {
  @SuppressWarnings("ArrayRecordComponent")
  private record WireWrite(long client, long sequence, long issued, long floor, byte[] command) {}

  private record WireEntry(
      long term, long index, long wall, long elapsed, @Nullable WireWrite write) {}

  private record WireFetched(int partition, long ticket, List<WireEntry> entries) {}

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
  void fetchedEntriesKeepTheirWireForm() {
    WireWrite write = new WireWrite(-7, 2, 11, 1, new byte[] {2, 2});
    List<WireEntry> wire =
        List.of(new WireEntry(3, 1, 9, -5000, null), new WireEntry(3, 2, 12, 1, write));
    Encoder expected = new Encoder(16).putByte(9);
    Records.codec(WireFetched.class).encode(new WireFetched(4, 8, wire), expected);
    Fetched fetched = new Fetched(4, 8, List.of(Entry.opening(3, 1, 9, 5000), entry(3, 2)));

    assertArrayEquals(expected.toBytes(), PeerMessage.CODEC.toBytes(fetched));
    PeerMessage decoded = PeerMessage.CODEC.decode(new Decoder(expected.toBytes()));
    assertArrayEquals(expected.toBytes(), PeerMessage.CODEC.toBytes(decoded));
  }

  private static void put(Encoder out, int partition, long commitIndex, Entry entry) {
    entry.encode(out.putByte(0).putVar(partition).putVar(commitIndex));
  }

  private static Entry entry(long term, long index) {
    return new Entry(term, index, 12, 1, new Write(-7, index, 11, 1, new byte[] {2, (byte) index}));
  }
}
