package dev.understudy.state.ids;

import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.protocol.wire.MalformedException;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;

/**
 * A few spans of time that cover the time of issue of every id that a partition has applied. An id
 * from a gap between them is new, however late the horizon is. So clocks that ran ahead for a while
 * leave the present usable when they are put right.
 */
final class IssueTimes {
  private static final int MOST_SPANS = 8;
  private static final long SMALLEST_GAP_MILLIS = 1000;

  private static final int FIRST = 0;
  private static final int LAST = 1;

  /** No id of the span that was issued later has been forgotten. */
  private static final int FORGOTTEN_THROUGH = 2;

  private static final int FIELDS = 3;

  /** The spans are in order, and apart. */
  private long[] fields = new long[FIELDS];

  private int spans;

  /** For a partition that may have applied any id up to that time, which may be the least long. */
  static IssueTimes upTo(long latestMillis, long horizonMillis) {
    IssueTimes times = new IssueTimes();
    if (latestMillis != Long.MIN_VALUE) {
      times.insert(0, Long.MIN_VALUE, latestMillis, horizonMillis);
    }
    return times;
  }

  void onApplied(long issuedMillis, long wallMillis) {
    int at = spanAtOrBefore(issuedMillis);
    if (at >= 0 && (double) issuedMillis - get(at, LAST) <= SMALLEST_GAP_MILLIS) {
      raise(at, LAST, issuedMillis);
      return;
    }
    insert(at + 1, issuedMillis, issuedMillis, Long.MIN_VALUE);
    if (spans > MOST_SPANS) {
      closeOneGap(wallMillis);
    }
  }

  /** Closes the gap that is smallest for its distance from the present. */
  private void closeOneGap(long wallMillis) {
    int chosen = 1;
    double least = Double.MAX_VALUE;
    for (int at = 1; at < spans; at++) {
      double end = (double) get(at, FIRST);
      double start = (double) get(at - 1, LAST);
      double distance = Math.max(Math.abs(wallMillis - start), Math.abs(wallMillis - end));
      double worth = (end - start) / (distance + 1);
      if (worth < least) {
        least = worth;
        chosen = at;
      }
    }
    fields[indexOf(chosen - 1, LAST)] = get(chosen, LAST);
    raise(chosen - 1, FORGOTTEN_THROUGH, get(chosen, FORGOTTEN_THROUGH));
    int later = (spans - 1 - chosen) * FIELDS;
    System.arraycopy(fields, later + FIELDS, fields, later, chosen * FIELDS);
    spans--;
  }

  /** Any id that has been applied so far, and was issued up to that time, may be gone. */
  void onForgotten(long latestMillis) {
    for (int at = 0; at < spans; at++) {
      if (get(at, FIRST) <= latestMillis) {
        raise(at, FORGOTTEN_THROUGH, Math.min(get(at, LAST), latestMillis));
      }
    }
  }

  /** An id of that time may have been forgotten only if this is no earlier. */
  long horizonAt(long issuedMillis) {
    int at = spanAtOrBefore(issuedMillis);
    return at < 0 ? Long.MIN_VALUE : get(at, FORGOTTEN_THROUGH);
  }

  void listParts(List<Object> found) {
    Collections.addAll(found, this, fields);
  }

  /** Reads the newest span into the processor's cache. The caller must keep the sum. */
  int warm() {
    return (int) fields[FIELDS - 1];
  }

  private int spanAtOrBefore(long millis) {
    int at = spans - 1;
    while (at >= 0 && get(at, FIRST) > millis) {
      at--;
    }
    return at;
  }

  private void insert(int at, long first, long last, long forgottenThrough) {
    if (fields.length == spans * FIELDS) {
      fields = Arrays.copyOf(fields, 3 * fields.length);
    }
    int later = (spans - at) * FIELDS;
    System.arraycopy(fields, later, fields, later + FIELDS, at * FIELDS);
    spans++;
    fields[later + FIRST] = first;
    fields[later + LAST] = last;
    fields[later + FORGOTTEN_THROUGH] = forgottenThrough;
  }

  private long get(int span, int field) {
    return fields[indexOf(span, field)];
  }

  private void raise(int span, int field, long least) {
    fields[indexOf(span, field)] = Math.max(get(span, field), least);
  }

  /** The latest span is all that most writes need, so it shares the array's first cache line. */
  private int indexOf(int span, int field) {
    return (spans - 1 - span) * FIELDS + field;
  }

  void encode(Encoder out) {
    out.putVar(spans);
    for (int at = 0; at < spans; at++) {
      out.putLong(get(at, FIRST)).putLong(get(at, LAST)).putLong(get(at, FORGOTTEN_THROUGH));
    }
  }

  static IssueTimes decode(Decoder in) {
    IssueTimes times = new IssueTimes();
    int count = in.getCount();
    if (count > MOST_SPANS) {
      throw new MalformedException("request ids have too many spans of time");
    }
    for (int at = 0; at < count; at++) {
      times.insert(at, in.getLong(), in.getLong(), in.getLong());
    }
    return times;
  }
}
