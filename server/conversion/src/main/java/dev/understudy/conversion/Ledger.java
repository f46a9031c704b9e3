package dev.understudy.conversion;

import dev.understudy.protocol.wire.Codec;
import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Records;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Compares what a replay gets with the digests that the log states for the same entries. */
final class Ledger {
  /** Only a log that holds no checks, as the first release wrote them, gets this far ahead. */
  private static final int MOST_LINES = 1 << 16;

  /** The digest of a state that cannot be saved. */
  private static final int UNSAVED = 1;

  /** The same from release 0.3, which could save less. */
  private static final int EARLIER_UNSAVED = 0;

  private static final Codec<Saved> CODEC = Records.codec(Saved.class);
  private static final Codec<Note.Orders> ORDERS = Records.codec(Note.Orders.class);

  private final ArrayDeque<Line> lines = new ArrayDeque<>();
  private final List<Note.Orders> orders = new ArrayList<>();
  private Span sinceSample = Span.EMPTY;

  /** A read that differed and came after a write. A later sample that agrees clears it. */
  private @Nullable Line doubt;

  /** The lists whose order differed at the last sample. */
  private BitSet reorderedPlaces = new BitSet();

  /** Names a write. */
  record Call(String method, long client, long sequence, long issuedMillis) {
    @Override
    public String toString() {
      return "%s (request %x-%d-%d)".formatted(method, client, sequence, issuedMillis);
    }
  }

  /** Some writes in a row, by their number and the first of them. */
  record Span(long writes, long firstIndex, Call first) {
    static final Span EMPTY = new Span(0, 0, new Call("", 0, 0, 0));
  }

  /** Checkpoints number them. */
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

    /** A read of a sampled state can only have seen something else, such as the system clock. */
    boolean speaksOfTheState() {
      return kind != Kind.READ || span.writes > 0;
    }

    String difference() {
      String subject =
          switch (kind) {
            case WRITE -> "the result of " + span.first;
            case READ -> "the result of the read " + method;
            case SAMPLE -> "the state";
            case ORDER -> "the order of a saved list";
          };
      return "%s at entry %d is not what it was before the upgrade".formatted(subject, index);
    }
  }

  /** What a checkpoint holds. The {@link #orders} follow it, if there are any. */
  record Saved(List<Line> lines, Span sinceSample, List<Line> doubts, List<String> erraticReads) {}

  void load(byte[] saved) {
    if (saved.length > 0) {
      Decoder in = new Decoder(saved);
      Saved found = CODEC.decode(in);
      while (in.remaining() > 0) {
        orders.add(ORDERS.decode(in));
      }
      lines.addAll(found.lines);
      sinceSample = found.sinceSample;
      doubt = found.doubts.stream().filter(Line::speaksOfTheState).findFirst().orElse(null);
    }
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

  /** The sample is null if the state could not be saved. */
  void onSample(long index, @Nullable Fingerprint sample) {
    if (sample != null) {
      orders.add(new Note.Orders(index, sample.orders()));
    }
    add(new Line(index, sample == null ? UNSAVED : sample.content(), Kind.SAMPLE, sinceSample, ""));
    sinceSample = Span.EMPTY;
  }

  private void add(Line line) {
    if (lines.size() == MOST_LINES) {
      lines.remove();
    }
    lines.add(line);
  }

  /** Strikes off all up to the check's end, and returns the first difference, if there is one. */
  @Nullable String settle(Note.Check check) {
    String difference = null;
    while (!lines.isEmpty() && lines.element().index < check.endIndex()) {
      Line line = lines.remove();
      if (difference != null || line.index < check.firstIndex() || !line.speaksOfTheState()) {
        continue;
      }
      boolean agrees = line.agreesWith(check.digestAt(line.index));
      if (agrees && line.kind == Kind.SAMPLE) {
        doubt = null;
        reorderedPlaces =
            Fingerprint.differing(
                ordersAt(line.index, orders), ordersAt(line.index, check.orders()));
      } else if (!agrees && line.kind == Kind.READ) {
        doubt = doubt == null ? line : doubt;
      } else if (!agrees) {
        difference = line.difference();
      }
    }
    orders.removeIf(each -> each.index() < check.endIndex());
    return difference;
  }

  private static List<Integer> ordersAt(long index, List<Note.Orders> all) {
    return all.stream()
        .filter(each -> each.index() == index)
        .flatMap(each -> each.digests().stream())
        .toList();
  }

  /** A difference that no later sample has shown to be harmless, or null. */
  @Nullable String doubt() {
    return doubt == null ? null : doubt.difference();
  }

  BitSet reorderedPlaces() {
    return reorderedPlaces;
  }

  void forgetDoubts() {
    doubt = null;
    reorderedPlaces = new BitSet();
  }
}
