package dev.understudy.state.ids;

import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.protocol.wire.MalformedException;
import java.util.ArrayList;
import java.util.List;

/**
 * A few spans of time that cover the time of issue of every id that a partition has applied. An id
 * from a gap between them is new, however late the horizon is. So clocks that ran ahead for a while
 * leave the present usable when they are put right.
 */
final class IssueTimes {
  private static final int MOST_SPANS = 8;
  private static final long SMALLEST_GAP_MILLIS = 1000;

  /** In order, and apart. */
  private final List<Span> spans = new ArrayList<>(2);

  private static final class Span {
    final long first;
    long last;

    /** No id of this span that was issued later has been forgotten. */
    long forgottenThrough;

    Span(long first, long last, long forgottenThrough) {
      this.first = first;
      this.last = last;
      this.forgottenThrough = forgottenThrough;
    }
  }

  /** For a partition that may have applied any id up to that time, which may be the least long. */
  static IssueTimes upTo(long latestMillis, long horizonMillis) {
    IssueTimes times = new IssueTimes();
    if (latestMillis != Long.MIN_VALUE) {
      times.spans.add(new Span(Long.MIN_VALUE, latestMillis, horizonMillis));
    }
    return times;
  }

  void onApplied(long issuedMillis, long wallMillis) {
    int at = spanAtOrBefore(issuedMillis);
    Span span = at < 0 ? null : spans.get(at);
    if (span != null && (double) issuedMillis - span.last <= SMALLEST_GAP_MILLIS) {
      span.last = Math.max(span.last, issuedMillis);
      return;
    }
    spans.add(at + 1, new Span(issuedMillis, issuedMillis, Long.MIN_VALUE));
    if (spans.size() > MOST_SPANS) {
      closeOneGap(wallMillis);
    }
  }

  /** Closes the gap that is smallest for its distance from the present. */
  private void closeOneGap(long wallMillis) {
    int chosen = 1;
    double least = Double.MAX_VALUE;
    for (int at = 1; at < spans.size(); at++) {
      double end = (double) spans.get(at).first;
      double start = (double) spans.get(at - 1).last;
      double distance = Math.max(Math.abs(wallMillis - start), Math.abs(wallMillis - end));
      double worth = (end - start) / (distance + 1);
      if (worth < least) {
        least = worth;
        chosen = at;
      }
    }
    Span later = spans.remove(chosen);
    Span earlier = spans.get(chosen - 1);
    earlier.last = later.last;
    earlier.forgottenThrough = Math.max(earlier.forgottenThrough, later.forgottenThrough);
  }

  /** Any id that has been applied so far, and was issued up to that time, may be gone. */
  void onForgotten(long latestMillis) {
    for (Span span : spans) {
      if (span.first <= latestMillis) {
        span.forgottenThrough = Math.max(span.forgottenThrough, Math.min(span.last, latestMillis));
      }
    }
  }

  /** An id of that time may have been forgotten only if this is no earlier. */
  long horizonAt(long issuedMillis) {
    int at = spanAtOrBefore(issuedMillis);
    return at < 0 ? Long.MIN_VALUE : spans.get(at).forgottenThrough;
  }

  private int spanAtOrBefore(long millis) {
    int at = spans.size() - 1;
    while (at >= 0 && spans.get(at).first > millis) {
      at--;
    }
    return at;
  }

  void encode(Encoder out) {
    out.putVar(spans.size());
    spans.forEach(
        span -> out.putLong(span.first).putLong(span.last).putLong(span.forgottenThrough));
  }

  static IssueTimes decode(Decoder in) {
    IssueTimes times = new IssueTimes();
    int count = in.getCount();
    if (count > MOST_SPANS) {
      throw new MalformedException("request ids have too many spans of time");
    }
    while (times.spans.size() < count) {
      times.spans.add(new Span(in.getLong(), in.getLong(), in.getLong()));
    }
    return times;
  }
}
