package dev.understudy.node.link;

import dev.understudy.node.link.PeerMessage.Fetched;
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

  /** On the wire each entry has a head of its own: the tag, the partition and the commit point. */
  static void encodePrepare(Prepare prepare, Encoder out) {
    int headAt = out.length() - 1;
    int headBytes = out.putVar(prepare.partition()).putVar(prepare.commitIndex()).length() - headAt;
    byte[] bytes = prepare.entries().bytes();
    Decoder in = new Decoder(bytes);
    for (int left = prepare.entries().count(); left > 1; left--) {
      int start = in.position();
      Entry.skip(in);
      out.putRaw(bytes, start, in.position() - start);
      out.putRaw(out.array(), headAt, headBytes);
    }
    out.putRaw(bytes, in.position(), in.remaining());
  }

  /** Joins the consecutive entries that follow under equal heads. */
  static Prepare decodePrepare(Decoder in) {
    int headAt = in.position() - 1;
    int partition = in.getVarInt();
    long commitIndex = in.getVar();
    int headBytes = in.position() - headAt;
    Decoder again = in.fork();
    Decoder first = in.fork();
    long term = first.getLong();
    long firstIndex = first.getVar();
    int count = 1;
    int length = Entry.skip(in);
    while (length < Entries.FULL_BYTES
        && in.repeats(headAt, headBytes + Long.BYTES)
        && indexAfter(in, headBytes + Long.BYTES) == firstIndex + count) {
      in.skip(headBytes);
      length += Entry.skip(in);
      count++;
    }
    byte[] bytes = new byte[length];
    int filled = 0;
    for (int left = count; left > 1; left--) {
      int start = again.position();
      int size = Entry.skip(again);
      System.arraycopy(in.array(), start, bytes, filled, size);
      filled += size;
      again.skip(headBytes);
    }
    System.arraycopy(in.array(), again.position(), bytes, filled, length - filled);
    return new Prepare(partition, commitIndex, new Entries(term, firstIndex, count, bytes));
  }

  private static long indexAfter(Decoder in, int bytes) {
    Decoder ahead = in.fork();
    ahead.skip(bytes);
    return ahead.getVar();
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
      // The frame's array is only lent.
      byte[] own = Arrays.copyOfRange(in.array(), in.position(), in.position() + Entry.skip(in));
      entries.add(Entry.view(new Decoder(own)));
    }
    return new Fetched(partition, ticket, entries);
  }
}
