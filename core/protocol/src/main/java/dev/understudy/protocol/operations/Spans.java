package dev.understudy.protocol.operations;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** The latest spans of each step. Those that nearly touch become one, so they stay few. */
public final class Spans {
  private static final int GAP_MILLIS = 150;
  private static final int KEPT_OF_A_STEP = 128;

  private final Map<Span.Step, List<Span>> byStep = new EnumMap<>(Span.Step.class);

  public void note(Span.Step step, long wallMillis) {
    add(new Span(step, wallMillis, wallMillis, 1));
  }

  public void add(Span span) {
    List<Span> kept = byStep.computeIfAbsent(span.step(), unused -> new ArrayList<>());
    // Nodes tell of the same moment at different times, so the match may not be the latest.
    for (int at = kept.size() - 1; at >= 0; at--) {
      Span other = kept.get(at);
      if (span.firstMillis() <= other.lastMillis() + GAP_MILLIS
          && other.firstMillis() <= span.lastMillis() + GAP_MILLIS) {
        kept.set(at, other.with(span));
        return;
      }
    }
    if (kept.size() == KEPT_OF_A_STEP) {
      kept.remove(0);
    }
    kept.add(span);
  }

  public List<Span> all() {
    return byStep.values().stream().flatMap(List::stream).toList();
  }

  /** Returns them all, and forgets them. */
  public List<Span> take() {
    List<Span> all = all();
    byStep.clear();
    return all;
  }
}
