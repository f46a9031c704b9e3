package dev.understudy.state.imports;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Sums up a file's valid lines as they pass, in stretches between the lines at which a part may
 * begin or end. Afterwards it can answer for any spans that are made of such stretches.
 */
final class Tally {
  private final Ledger ledger;
  private final NavigableSet<Long> edgesAhead = new TreeSet<>(List.of(1L));

  /** By their first line. */
  private final NavigableMap<Long, Stretch> stretches = new TreeMap<>();

  private Stretch current = new Stretch(new Total(0, 0));
  private long lines;
  private long digest;
  private long end = 1;

  record Total(long lines, long digest) {}

  /** A line whose content is among the ledger's fingerprints. */
  record Familiar(long number, long content) {}

  private static final class Stretch {
    final Total before;
    final Fingerprints fingerprints = new Fingerprints();

    /** The first line with each such content. */
    final Map<Long, Familiar> familiar = new HashMap<>();

    Stretch(Total before) {
      this.before = before;
    }
  }

  Tally(Ledger ledger) {
    this.ledger = ledger;
  }

  /** Comes before any line of that span or behind it. */
  void setApart(Part.Span span) {
    edgesAhead.addAll(List.of(span.from(), span.to()));
  }

  void add(Line line) {
    passEdges(line.number());
    current.fingerprints.add(lines++, line.content());
    if (ledger.hasFingerprint(line.content())) {
      current.familiar.putIfAbsent(line.content(), new Familiar(line.number(), line.content()));
    }
    digest += line.digest();
    end = line.number() + 1;
  }

  void finish() {
    edgesAhead.add(end);
    passEdges(Long.MAX_VALUE);
  }

  private void passEdges(long through) {
    while (!edgesAhead.isEmpty() && edgesAhead.first() <= through) {
      current = new Stretch(total());
      stretches.put(edgesAhead.pollFirst(), current);
    }
  }

  /** Those up to the last valid line, in order. */
  Stream<Part.Span> stretches() {
    return stretches.headMap(end).keySet().stream()
        .map(from -> new Part.Span(from, Objects.requireNonNull(stretches.higherKey(from))));
  }

  Total total() {
    return new Total(lines, digest);
  }

  Total totalOf(List<Part.Span> spans) {
    long count = 0;
    long sum = 0;
    for (Part.Span span : spans) {
      Total from = Objects.requireNonNull(stretches.get(span.from())).before;
      Total to = Objects.requireNonNull(stretches.get(span.to())).before;
      count += to.lines - from.lines;
      sum += to.digest - from.digest;
    }
    return new Total(count, sum);
  }

  List<Long> fingerprintsOf(List<Part.Span> spans) {
    Fingerprints all = new Fingerprints();
    within(spans).forEach(stretch -> all.addAll(stretch.fingerprints));
    return all.contents();
  }

  Stream<Familiar> familiarIn(List<Part.Span> spans) {
    return within(spans).flatMap(stretch -> stretch.familiar.values().stream());
  }

  private Stream<Stretch> within(List<Part.Span> spans) {
    return spans.stream()
        .flatMap(span -> stretches.subMap(span.from(), span.to()).values().stream());
  }
}
