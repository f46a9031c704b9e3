package dev.understudy.state.imports;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Is shown a file's lines in order, and then says which parts it has. A file is known by its lines
 * and not by its name, so it may be moved, compressed or saved by another editor between two runs.
 */
public final class Survey {
  /** They are all listed in one row. */
  public static final int MOST_BAD_LINES = 10_000;

  private static final int SAMPLES = 16;

  private final Ledger ledger;

  /** The totals before each line at which a part may begin or end. */
  private final NavigableMap<Long, Total> before = new TreeMap<>();

  private final NavigableSet<Long> edgesAhead = new TreeSet<>();
  private final NavigableSet<Long> badLines = new TreeSet<>();
  private final NavigableSet<Long> samples = new TreeSet<>();

  /** The last line with each of the earlier files' samples, or 0. */
  private final Map<Long, Long> sampledAt = new HashMap<>();

  private long lines;
  private long digest;
  private long end = 1;

  private record Total(long lines, long digest) {}

  /**
   * What to do with a file.
   *
   * @param newPart the last of the parts, unless the ledger has them all
   * @param lines how many are valid
   * @param failedEarlier the lines whose calls have failed, and that have not been mended
   */
  public record Plan(
      List<Job> jobs, @Nullable Part newPart, long lines, NavigableSet<Long> failedEarlier) {}

  /** A part, without the lines whose calls are known to have failed in it. */
  public static final class Job {
    final Part part;
    private final Map<Long, Long> failed;

    private Job(Part part, Map<Long, Long> failed) {
      this.part = part;
      this.failed = failed;
    }

    public boolean runs(long line) {
      return part.covers(line) && !failed.containsKey(line);
    }

    /** No later line is run. */
    public long lastLine() {
      return part.spans().get(part.spans().size() - 1).to() - 1;
    }
  }

  public Survey(Ledger ledger) {
    this.ledger = ledger;
    edgesAhead.add(1L);
    for (List<Part> parts : ledger.files()) {
      parts.get(0).samples().forEach(sample -> sampledAt.put(sample, 0L));
      for (Part part : parts) {
        part.spans().forEach(span -> edgesAhead.addAll(List.of(span.from(), span.to())));
        ledger.failuresOf(part).keySet().forEach(this::isolate);
      }
    }
  }

  private void isolate(long line) {
    edgesAhead.addAll(List.of(line, line + 1));
  }

  public void add(Line line) {
    passEdges(line.number());
    lines++;
    digest += line.digest();
    end = line.number() + 1;
    sampledAt.replace(line.content(), line.number());
    if (samples.size() < SAMPLES || line.content() < samples.last()) {
      samples.add(line.content());
      if (samples.size() > SAMPLES) {
        samples.pollLast();
      }
    }
  }

  public void addBad(long line) {
    badLines.add(line);
    isolate(line);
    if (badLines.size() > MOST_BAD_LINES) {
      throw new IllegalArgumentException("over %,d lines are bad".formatted(MOST_BAD_LINES));
    }
  }

  private void passEdges(long through) {
    while (!edgesAhead.isEmpty() && edgesAhead.first() <= through) {
      before.put(edgesAhead.pollFirst(), new Total(lines, digest));
    }
  }

  /** Throws {@link IllegalArgumentException} if the file might repeat what was imported. */
  public Plan finish(boolean startsOver) {
    edgesAhead.add(end);
    passEdges(Long.MAX_VALUE);
    List<Part> known = startsOver ? List.of() : recognize();
    List<Job> jobs = new ArrayList<>();
    NavigableSet<Long> failedEarlier = new TreeSet<>();
    for (Part part : known) {
      if (!matches(part)) {
        throw changed();
      }
      jobs.add(new Job(part, ledger.failuresOf(part)));
      ledger.failuresOf(part).entrySet().stream()
          .filter(failed -> digestAt(failed.getKey()) == failed.getValue())
          .forEach(failed -> failedEarlier.add(failed.getKey()));
    }
    Part rest = restOf(known, jobs, failedEarlier, startsOver);
    if (rest != null) {
      if (!startsOver && ledger.files().stream().anyMatch(other -> repeats(rest, other.get(0)))) {
        throw changed();
      }
      jobs.add(new Job(rest, Map.of()));
    }
    return new Plan(jobs, rest, lines, failedEarlier);
  }

  private List<Part> recognize() {
    return ledger.files().stream()
        .filter(parts -> matches(parts.get(0)))
        .filter(
            parts -> parts.get(0).digest() == digest || parts.stream().anyMatch(this::identifies))
        .max(
            Comparator.<List<Part>>comparingInt(parts -> parts.get(0).generation())
                .thenComparingLong(parts -> totalOf(parts.get(0).spans()).lines))
        .orElse(List.of());
  }

  /** Its failed lines may have been changed. */
  private boolean matches(Part part) {
    long others = totalOf(part.spans()).digest;
    for (long failed : ledger.failuresOf(part).keySet()) {
      others -= digestAt(failed);
    }
    return others == digestOfApplied(part);
  }

  /** A part whose lines have all failed matches any file. */
  private boolean identifies(Part part) {
    return digestOfApplied(part) != 0 && matches(part);
  }

  private long digestOfApplied(Part part) {
    return part.digest() - ledger.failuresOf(part).values().stream().mapToLong(each -> each).sum();
  }

  /** The valid lines that no known part has, or null. */
  private @Nullable Part restOf(
      List<Part> known, List<Job> jobs, NavigableSet<Long> failedEarlier, boolean startsOver) {
    List<Part.Span> spans = new ArrayList<>();
    long from = 1;
    for (long to : before.subMap(1L, false, end, true).keySet()) {
      long first = from;
      boolean isTaken =
          badLines.contains(first)
              || failedEarlier.contains(first)
              || jobs.stream().anyMatch(job -> job.runs(first));
      if (!isTaken) {
        boolean joins = !spans.isEmpty() && spans.get(spans.size() - 1).to() == from;
        spans.add(new Part.Span(joins ? spans.remove(spans.size() - 1).from() : from, to));
      }
      from = to;
    }
    spans.removeIf(span -> totalOf(List.of(span)).lines == 0);
    long sum = totalOf(spans).digest;
    if (spans.isEmpty()) {
      return null;
    } else if (known.isEmpty()) {
      int generation = startsOver ? ledger.nextGeneration() : 0;
      return new Part(Line.mix(sum, generation), generation, 0, spans, sum, List.copyOf(samples));
    }
    Part first = known.get(0);
    return new Part(first.file(), first.generation(), known.size(), spans, sum, List.of());
  }

  /** Whether new lines hold most of another file. */
  private boolean repeats(Part rest, Part other) {
    long found =
        other.samples().stream()
            .filter(sample -> rest.covers(sampledAt.getOrDefault(sample, 0L)))
            .count();
    return 2 * found > other.samples().size() && !matches(other);
  }

  private static IllegalArgumentException changed() {
    return new IllegalArgumentException(
        "it has lines that were imported before, but they have moved or others have changed."
            + " Only lines that were named as bad may change, and new ones go at the end."
            + " To drop a line, leave it blank. --start-over would run every line once more");
  }

  private long digestAt(long line) {
    return totalOf(List.of(new Part.Span(line, line + 1))).digest;
  }

  private Total totalOf(List<Part.Span> spans) {
    long count = 0;
    long sum = 0;
    for (Part.Span span : spans) {
      Total from = Objects.requireNonNull(before.get(span.from()));
      Total to = Objects.requireNonNull(before.get(span.to()));
      count += to.lines - from.lines;
      sum += to.digest - from.digest;
    }
    return new Total(count, sum);
  }
}
