package dev.understudy.log;

import dev.understudy.protocol.LogSummary;
import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.protocol.wire.MalformedException;
import java.util.ArrayList;
import java.util.List;

/** Which positions a partition's log has, and their terms. */
final class Positions {
  private static final List<LogSummary.Run> UNTOUCHED = List.of(new LogSummary.Run(0, 0));

  /**
   * Replaced and never changed, because terms change rarely and summaries can then share it. The
   * first may start before the base, which rises often.
   */
  private List<LogSummary.Run> runs = UNTOUCHED;

  private long baseIndex;
  private long lastIndex;
  private long lastTerm;

  /** The last term is known to reach back this far, which spares most lookups the list. */
  private long lastTermIndex = Long.MAX_VALUE;

  long baseIndex() {
    return baseIndex;
  }

  long lastIndex() {
    return lastIndex;
  }

  /** Reads all its fields into the processor's cache. The caller must keep the sum. */
  long warmEnd() {
    return baseIndex + lastTermIndex;
  }

  boolean isUntouched() {
    return lastIndex == 0 && lastTerm == 0;
  }

  LogSummary summary() {
    if (runs.get(0).firstIndex() != baseIndex) {
      List<LogSummary.Run> exact = new ArrayList<>(runs);
      exact.set(0, new LogSummary.Run(baseIndex, runs.get(0).term()));
      runs = List.copyOf(exact);
    }
    return new LogSummary(runs, lastIndex);
  }

  private void requireWithin(long index) {
    if (index < baseIndex || index > lastIndex) {
      throw new IllegalArgumentException(index + " is outside " + summary());
    }
  }

  long termAt(long index) {
    requireWithin(index);
    return index >= lastTermIndex ? lastTerm : runs.get(runAt(index)).term();
  }

  /** Whether the log holds an entry of that term there. If so, it is that very entry. */
  boolean holds(long index, long term) {
    return index > baseIndex && index <= lastIndex && termAt(index) == term;
  }

  void extend(long term, int count) {
    if (term != lastTerm) {
      List<LogSummary.Run> longer = new ArrayList<>(runs);
      longer.add(new LogSummary.Run(lastIndex + 1, term));
      runs = List.copyOf(longer);
      lastTerm = term;
      lastTermIndex = Long.MAX_VALUE;
    }
    lastTermIndex = Math.min(lastTermIndex, lastIndex + 1);
    lastIndex += count;
  }

  void truncateAfter(long index) {
    lastTerm = termAt(index);
    lastTermIndex = index;
    runs = List.copyOf(runs.subList(0, runAt(index) + 1));
    lastIndex = index;
  }

  void raiseBase(long index) {
    requireWithin(index);
    if (runs.size() > 1) {
      runs = List.copyOf(runs.subList(runAt(index), runs.size()));
    }
    baseIndex = index;
  }

  void reset(long index, long term) {
    runs = List.of(new LogSummary.Run(index, term));
    baseIndex = index;
    lastIndex = index;
    lastTerm = term;
    lastTermIndex = index;
  }

  /** The other must end at this one's base. */
  void extendBackBy(Positions earlier) {
    runs = List.copyOf(summary().extendedBackBy(earlier.summary()).runs());
    baseIndex = earlier.baseIndex;
  }

  void become(Positions other) {
    runs = other.runs;
    baseIndex = other.baseIndex;
    lastIndex = other.lastIndex;
    lastTerm = other.lastTerm;
    lastTermIndex = other.lastTermIndex;
  }

  /** Reads what {@link #encodeThrough} needs into the cache. The caller must keep the sum. */
  long warm() {
    return runs.get(0).term();
  }

  /** Stores the part that ends with an index. */
  void encodeThrough(long index, Encoder out) {
    requireWithin(index);
    int count = runAt(index) + 1;
    out.putVar(count);
    for (int i = 0; i < count; i++) {
      out.putVar(Math.max(baseIndex, runs.get(i).firstIndex())).putVar(runs.get(i).term());
    }
    out.putVar(index);
  }

  static Positions decode(Decoder in) {
    List<LogSummary.Run> runs = new ArrayList<>();
    long previous = -1;
    for (int left = in.getCount(); left > 0; left--) {
      long firstIndex = in.getVar();
      if (firstIndex <= previous) {
        throw new MalformedException("a log's terms are out of order");
      }
      runs.add(new LogSummary.Run(firstIndex, in.getVar()));
      previous = firstIndex;
    }
    Positions shape = new Positions();
    shape.lastIndex = in.getVar();
    if (runs.isEmpty() || shape.lastIndex < previous || shape.lastIndex > Section.MAX_INDEX) {
      throw new MalformedException("a log has no base, or an impossible end");
    }
    shape.runs = List.copyOf(runs);
    shape.baseIndex = runs.get(0).firstIndex();
    shape.lastTerm = runs.get(runs.size() - 1).term();
    return shape;
  }

  private int runAt(long index) {
    int run = runs.size() - 1;
    while (runs.get(run).firstIndex() > index) {
      run--;
    }
    return run;
  }
}
