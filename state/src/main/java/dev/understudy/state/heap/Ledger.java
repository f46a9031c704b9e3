package dev.understudy.state.heap;

import dev.understudy.protocol.Write;
import dev.understudy.protocol.wire.Codec;
import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Records;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A replica's digests that still wait for the primary's. It is saved with the state, so neither a
 * restart nor a copy hides a difference.
 */
final class Ledger {
  /** Only a log that holds no checks, as the first release wrote them, gets this far ahead. */
  static final int MOST_LINES = 1 << 16;

  private static final Codec<Saved> CODEC = Records.codec(Saved.class);

  private final ArrayDeque<Line> lines = new ArrayDeque<>(0);
  private Span sinceSample = Span.EMPTY;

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
  }

  /** The digest of a write's result or, for a sample, of the state after those writes. */
  record Line(long index, int digest, boolean isSample, Span span) {
    String difference() {
      String first = span.first + " at entry " + span.firstIndex;
      if (!isSample) {
        return first + " gave another result than on the primary";
      } else if (span.writes == 0) {
        return "the state at entry " + index + " is not the primary's, with no write to explain it";
      }
      String others =
          span.writes == 1 ? "" : ", or one of the next " + (span.writes - 1) + " writes,";
      return first + others + " left another state than on the primary";
    }
  }

  record Saved(List<Line> lines, Span sinceSample) {}

  Ledger(byte[] saved) {
    if (saved.length > 0) {
      Saved found = CODEC.decode(new Decoder(saved));
      lines.addAll(found.lines);
      sinceSample = found.sinceSample;
    }
  }

  byte[] encode() {
    return CODEC.toBytes(new Saved(List.copyOf(lines), sinceSample));
  }

  void onWrite(long index, Call call, int digest) {
    Span alone = new Span(1, index, call);
    add(new Line(index, digest, false, alone));
    sinceSample =
        sinceSample.writes == 0
            ? alone
            : new Span(sinceSample.writes + 1, sinceSample.firstIndex, sinceSample.first);
  }

  void onSample(long index, int digest) {
    add(new Line(index, digest, true, sinceSample));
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
      if (difference == null
          && line.index >= check.firstIndex()
          && line.digest != check.digestAt(line.index)) {
        difference = line.difference();
      }
    }
    return difference;
  }
}
