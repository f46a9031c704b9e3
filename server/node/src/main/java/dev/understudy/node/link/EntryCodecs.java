package dev.understudy.node.link;

import dev.understudy.node.link.PeerMessage.Fetched;
import dev.understudy.node.link.PeerMessage.Missed;
import dev.understudy.node.link.PeerMessage.Prepare;
import dev.understudy.protocol.Entries;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The wire forms of the messages that carry entries. */
final class EntryCodecs {
  private EntryCodecs() {}

  static void encodePrepare(Prepare prepare, Encoder out) {
    out.putVar(prepare.partition()).putVar(prepare.commitIndex());
    out.putTail(prepare.entries().bytes());
  }

  static Prepare decodePrepare(Decoder in) {
    return new Prepare(in.getVarInt(), in.getVar(), decodeRun(in));
  }

  private static Entries decodeRun(Decoder in) {
    byte[] bytes = in.getTail();
    return bytes == null ? Entries.DROPPED : Entries.parse(bytes);
  }

  static void encodeMissed(Missed missed, Encoder out) {
    out.putVar(missed.partition()).putVar(missed.runs().size());
    for (Entries run : missed.runs()) {
      out.putTail(run.bytes());
    }
  }

  static Missed decodeMissed(Decoder in) {
    int partition = in.getVarInt();
    List<Entries> runs = new ArrayList<>();
    for (int left = in.getCount(); left > 0; left--) {
      runs.add(decodeRun(in));
    }
    return new Missed(partition, runs);
  }

  static void encodeFetched(Fetched fetched, Encoder out) {
    out.putSigned(fetched.partition()).putSigned(fetched.ticket()).putVar(fetched.entries().size());
    fetched.entries().forEach(entry -> entry.encode(out));
  }

  static Fetched decodeFetched(Decoder in) {
    int partition = (int) in.getSigned();
    long ticket = in.getSigned();
    List<Entry> entries = new ArrayList<>();
    for (int left = in.getCount(); left > 0; left--) {
      if (!in.isLent()) {
        entries.add(Entry.view(in));
        continue;
      }
      byte[] own = Arrays.copyOfRange(in.array(), in.position(), in.position() + Entry.skip(in));
      entries.add(Entry.view(new Decoder(own)));
    }
    return new Fetched(partition, ticket, entries);
  }
}
