package dev.understudy.state.heap;

import dev.understudy.protocol.Write;
import dev.understudy.protocol.wire.Codec;
import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.protocol.wire.Records;
import dev.understudy.service.Likeness;
import dev.understudy.service.VersionedMachine;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A replica's digests that still wait for the primary's. It is saved with the state, so neither a
 * restart nor a copy hides a difference.
 */
final class Ledger {
  /** Only a log that holds no checks, as the first release wrote them, gets this far ahead. */
  static final int MOST_LINES = 1 << 16;

  /** An earlier release's digest of a state that it could not save, and that this one may. */
  private static final int EARLIER_UNSAVED = 0;

  private static final Codec<Saved> CODEC = Records.codec(Saved.class);
  private static final Codec<Note.Orders> ORDERS = Records.codec(Note.Orders.class);

  private final ArrayDeque<Line> lines = new ArrayDeque<>(0);
  private final List<Note.Orders> orders = new ArrayList<>(0);
  private Span sinceSample = Span.EMPTY;

  /** For each method, the first read that has differed since the last sample that agreed. */
  private final List<Line> doubts = new ArrayList<>(0);

  /** The methods that differed before that sample, as one that reads the system clock does. */
  private final List<String> erraticReads = new ArrayList<>(0);

  private boolean hasFoundReordering;
  private @Nullable String untoldReordering;

  /** Names a write without holding on to its command. */
  record Call(String method, long client, long sequence, long issuedMillis) {
    static Call of(String method, Write write) {
      return new Call(method, write.client(), write.sequence(), write.issuedMillis());
    }

    @Override
    public String toString() {
      return "%s (request %x-%d-%d)".formatted(method, client, sequence, issuedMillis);
    }
  }

  /** Some writes in a row, by their number and the first of them. */
  record Span(long writes, long firstIndex, Call first) {
    static final Span EMPTY = new Span(0, 0, new Call("", 0, 0, 0));

    String firstWrite() {
      return first + " at entry " + firstIndex;
    }

    String anyWrite() {
      return firstWrite() + (writes == 1 ? "" : ", or one of the next " + (writes - 1) + " writes");
    }
  }

  enum Kind {
    WRITE,
    READ,
    SAMPLE,
    /** A sample that agreed but for the order within a list. */
    ORDER
  }

  /**
   * The digest of a result, or of the state.
   *
   * @param span the write itself, or else the writes since the last sample
   * @param method of a read
   */
  record Line(long index, int digest, Kind kind, Span span, String method) {
    boolean agreesWith(int stated) {
      return digest == stated
          || (kind == Kind.SAMPLE && (digest == EARLIER_UNSAVED || stated == EARLIER_UNSAVED));
    }

    String difference() {
      String writes = span.anyWrite() + (span.writes == 1 ? "" : ",");
      return switch (kind) {
        case WRITE -> span.firstWrite() + " gave another result than on the primary";
        case READ ->
            "the read %s at entry %d gave another result than on the primary%s"
                .formatted(
                    method,
                    index,
                    span.writes == 0 ? "" : ", so " + writes + " may have left another state");
        case SAMPLE ->
            span.writes == 0
                ? "the state at entry "
                    + index
                    + " is not the primary's, with no write to explain it"
                : writes + " left another state than on the primary";
        case ORDER ->
            "a saved list at entry %d has another order than on the primary%s"
                .formatted(index, span.writes == 0 ? "" : ", after " + span.anyWrite());
      };
    }
  }

  /** The {@link #orders} follow it, if there are any. */
  record Saved(List<Line> lines, Span sinceSample, List<Line> doubts, List<String> erraticReads) {}

  Ledger(byte[] saved) {
    if (saved.length > 0) {
      Decoder in = new Decoder(saved);
      Saved found = CODEC.decode(in);
      while (in.remaining() > 0) {
        orders.add(ORDERS.decode(in));
      }
      lines.addAll(found.lines);
      sinceSample = found.sinceSample;
      doubts.addAll(found.doubts);
      erraticReads.addAll(found.erraticReads);
    }
  }

  byte[] encode() {
    Encoder out = new Encoder(64);
    CODEC.encode(new Saved(List.copyOf(lines), sinceSample, doubts, erraticReads), out);
    orders.forEach(each -> ORDERS.encode(each, out));
    return out.toBytes();
  }

  void onWrite(long index, Call call, int digest) {
    Span alone = new Span(1, index, call);
    add(new Line(index, digest, Kind.WRITE, alone, ""));
    sinceSample =
        sinceSample.writes == 0
            ? alone
            : new Span(sinceSample.writes + 1, sinceSample.firstIndex, sinceSample.first);
  }

  void onRead(long index, String method, int digest) {
    add(new Line(index, digest, Kind.READ, sinceSample, method));
  }

  String writesSinceSample() {
    return sinceSample.writes == 0 ? "it was loaded" : sinceSample.anyWrite();
  }

  void onSample(long index, int digest, List<Integer> itsOrders) {
    if (!itsOrders.isEmpty()) {
      orders.add(new Note.Orders(index, itsOrders));
    }
    add(new Line(index, digest, Kind.SAMPLE, sinceSample, ""));
    sinceSample = Span.EMPTY;
  }

  private void add(Line line) {
    if (lines.size() == MOST_LINES) {
      lines.remove();
    }
    lines.add(line);
  }

  /** Strikes off all up to the check's end, and returns the first difference, if there is one. */
  @Nullable String settle(Note.Check check, VersionedMachine state) {
    String difference = null;
    while (!lines.isEmpty() && lines.element().index < check.endIndex()) {
      Line line = lines.remove();
      if (difference != null || line.index < check.firstIndex()) {
        continue;
      }
      boolean agrees = line.agreesWith(check.digestAt(line.index));
      if (agrees && line.kind == Kind.SAMPLE) {
        if (!isForRead(line)) {
          erraticReads.clear();
        }
        doubts.stream()
            .filter(each -> each.kind == Kind.READ && !erraticReads.contains(each.method))
            .forEach(read -> erraticReads.add(read.method));
        doubts.clear();
        settleOrders(line, check, state);
      } else if (!agrees && line.kind == Kind.READ) {
        doubt(line);
      } else if (!agrees) {
        difference = line.difference();
      }
    }
    orders.removeIf(each -> each.index() < check.endIndex());
    return difference;
  }

  /** Such samples come too often to show that a method has stopped being erratic. */
  private boolean isForRead(Line sample) {
    Line next = lines.peek();
    return next != null && next.kind == Kind.READ && next.index == sample.index + 1;
  }

  /**
   * Whether an order matters is a guess, so it makes a doubt and never a difference: a partition
   * gets past a doubt by itself.
   */
  private void settleOrders(Line sample, Note.Check check, VersionedMachine state) {
    Line reordered = new Line(sample.index, 0, Kind.ORDER, sample.span, "");
    Likeness likeness =
        state.compareOrders(ordersAt(sample.index, orders), ordersAt(sample.index, check.orders()));
    if (likeness != Likeness.SAME) {
      doubt(reordered);
    }
    if (likeness == Likeness.OTHER_ORDER && !hasFoundReordering) {
      hasFoundReordering = true;
      untoldReordering = reordered.difference();
    }
  }

  /** The alarm for the first sample whose order seems to differ, once. */
  @Nullable String takeOrderAlarm() {
    String found = untoldReordering;
    untoldReordering = null;
    return found == null ? null : "may differ here, unless the list is a hash table's: " + found;
  }

  private static List<Integer> ordersAt(long index, List<Note.Orders> all) {
    return all.stream()
        .filter(each -> each.index() == index)
        .flatMap(each -> each.digests().stream())
        .toList();
  }

  private void doubt(Line read) {
    if (doubts.stream().noneMatch(earlier -> earlier.method.equals(read.method))) {
      doubts.add(read);
    }
  }

  /** Returns the first doubt that no sample has cleared, if there is one, and forgets them all. */
  @Nullable String takeDoubt() {
    String first =
        doubts.stream()
            .filter(read -> !erraticReads.contains(read.method))
            .map(Line::difference)
            .findFirst()
            .orElse(null);
    doubts.clear();
    return first;
  }
}
