package dev.understudy.state.imports;

import static java.util.stream.Collectors.groupingBy;

import dev.understudy.service.Versions;
import dev.understudy.state.imports.Part.Span;
import dev.understudy.state.imports.Tally.Familiar;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongPredicate;

/**
 * Is shown a file's lines in order, and then says which parts it has. A file is known by its lines
 * and not by its name, so it may be moved, compressed or saved by another editor between two runs.
 */
public final class Survey {
  public static final int MOST_BAD_LINES = 10_000;

  /** A part's all stand in one row. */
  static final int MOST_SPANS = 20_000;

  private static final String CHANGED =
      "That is most of that file, but lines have moved or changed, or the service no longer takes"
          + " one. Only lines that were named as bad may change, and new ones go at the end. To drop"
          + " a line, leave it blank. --start-over would run every line once more";
  private static final String ALIKE =
      "If these are new writes, though they look the same, use --as-new";

  private final Ledger ledger;
  private final Occasion occasion;
  private final Tally tally;
  private final Set<Long> badLines = new HashSet<>();

  /**
   * What a command brings to its files.
   *
   * @param wallMillis the cluster's time, and later for each of its files
   * @param code the version of the service
   * @param isDeclaredNew whether lines are new though other files had the same
   * @param retries whether calls that have failed run again though that version is the same
   */
  public record Occasion(long wallMillis, long code, boolean isDeclaredNew, boolean retries) {}

  /**
   * What to do with a file.
   *
   * @param newParts the last parts, which the ledger did not have
   * @param lines how many are valid
   * @param failedEarlier the lines whose calls have failed, and that do not run again
   */
  public record Plan(
      List<Job> jobs, List<Part> newParts, long lines, NavigableSet<Long> failedEarlier) {}

  /** A part, without the lines whose calls are known to have failed in it. */
  public static final class Job {
    final Part part;
    private final List<Part> soFar;
    private final Map<Long, Long> failed;

    private Job(List<Part> soFar, Ledger ledger) {
      this.soFar = soFar;
      part = soFar.get(soFar.size() - 1);
      failed = ledger.failuresOf(part);
    }

    public boolean runs(long line) {
      return part.covers(line) && !failed.containsKey(line);
    }

    /** No later line is run. */
    public long lastLine() {
      return part.lastLine();
    }

    /** A line that is mended or tried again is as old as the part in which it first stood. */
    long madeMillis(long line) {
      int first = 0;
      while (!soFar.get(first).reaches(line)) {
        first++;
      }
      // A part of release 0.7 has no date, and is older than any erasure that may have come since.
      return Math.max(1, soFar.get(first).notedMillis());
    }
  }

  /**
   * The file, taken for one that the ledger knows or for a new one.
   *
   * @param known the parts that it has
   * @param rest the valid lines that those leave to run
   * @param retried the lines in the rest that are as they were when their calls failed
   */
  private record Reading(
      List<Part> known, List<Span> rest, Set<Long> retried, NavigableSet<Long> failedEarlier) {}

  public Survey(Ledger ledger, Occasion occasion) {
    this.ledger = ledger;
    this.occasion = occasion;
    tally = new Tally(ledger);
    for (List<Part> parts : ledger.files()) {
      for (Part part : parts) {
        part.spans().forEach(tally::setApart);
        ledger.failuresOf(part).keySet().forEach(line -> tally.setApart(Span.of(line)));
      }
    }
  }

  public void add(Line line) {
    tally.add(line);
  }

  public void addBad(long line) {
    badLines.add(line);
    tally.setApart(Span.of(line));
    if (badLines.size() > MOST_BAD_LINES) {
      throw new IllegalArgumentException("over %,d lines are bad".formatted(MOST_BAD_LINES));
    }
  }

  /**
   * Adds the new parts to the ledger, where the command's further files meet it. Throws {@link
   * IllegalArgumentException} if the file might repeat what was imported.
   */
  public Plan finish() {
    tally.finish();
    Reading reading =
        ledger.files().stream()
            .flatMap(parts -> readAs(parts).stream())
            .max(
                Comparator.<Reading>comparingInt(each -> each.known.get(0).generation())
                    .thenComparingLong(each -> -tally.totalOf(each.rest).lines()))
            .orElseGet(() -> read(List.of(), false));
    List<Part> parts = new ArrayList<>(reading.known);
    if (!reading.rest.isEmpty()) {
      requireNoOverlap(reading);
      if (reading.known.isEmpty() && !occasion.isDeclaredNew) {
        requireLongEnough();
      }
    }
    for (int from = 0; from < reading.rest.size(); from += MOST_SPANS) {
      Part added =
          partOf(
              parts, reading.rest.subList(from, Math.min(from + MOST_SPANS, reading.rest.size())));
      ledger.plan(added);
      parts.add(added);
    }
    List<Job> jobs = new ArrayList<>();
    for (int count = 1; count <= parts.size(); count++) {
      jobs.add(new Job(parts.subList(0, count), ledger));
    }
    return new Plan(
        jobs,
        parts.subList(reading.known.size(), parts.size()),
        tally.total().lines(),
        reading.failedEarlier);
  }

  /** A file that lacks the later parts is an earlier state of that one, if it has nothing else. */
  private Optional<Reading> readAs(List<Part> parts) {
    List<Part> known = parts.stream().takeWhile(this::matches).toList();
    if (known.stream().noneMatch(this::identifies)) {
      return Optional.empty();
    }
    boolean isLatest = known.size() == parts.size();
    return Optional.of(read(known, isLatest)).filter(each -> isLatest || each.rest.isEmpty());
  }

  /** A part whose lines have all failed matches any file, so then they must be unchanged. */
  private boolean identifies(Part part) {
    return digestOfApplied(part) != 0 || tally.totalOf(part.spans()).digest() == part.digest();
  }

  /** Its failed lines may have been changed. */
  private boolean matches(Part part) {
    long others = tally.totalOf(part.spans()).digest();
    for (long failed : ledger.failuresOf(part).keySet()) {
      others -= digestAt(failed);
    }
    return others == digestOfApplied(part);
  }

  private long digestOfApplied(Part part) {
    return part.digest() - ledger.failuresOf(part).values().stream().mapToLong(each -> each).sum();
  }

  private long digestAt(long line) {
    return tally.totalOf(List.of(Span.of(line))).digest();
  }

  private Reading read(List<Part> known, boolean mayRetry) {
    Reading reading = new Reading(known, new ArrayList<>(), new HashSet<>(), new TreeSet<>());
    List<Span> rest = reading.rest;
    for (Span stretch : tally.stretches().toList()) {
      if (!badLines.contains(stretch.from()) && isLeft(stretch.from(), reading, mayRetry)) {
        boolean joins = !rest.isEmpty() && rest.get(rest.size() - 1).to() == stretch.from();
        rest.add(joins ? new Span(rest.remove(rest.size() - 1).from(), stretch.to()) : stretch);
      }
    }
    rest.removeIf(span -> tally.totalOf(List.of(span)).lines() == 0);
    return reading;
  }

  /** The last part that has the line decides. An unchanged failure is noted in the reading. */
  private boolean isLeft(long line, Reading reading, boolean mayRetry) {
    for (int at = reading.known.size() - 1; at >= 0; at--) {
      Part part = reading.known.get(at);
      if (part.covers(line)) {
        Long failedAs = ledger.failuresOf(part).get(line);
        if (failedAs == null || failedAs != digestAt(line)) {
          return failedAs != null;
        }
        boolean hasOtherCode = part.code() != Versions.UNNAMED && part.code() != occasion.code;
        boolean retries = mayRetry && (occasion.retries || hasOtherCode);
        (retries ? reading.retried : reading.failedEarlier).add(line);
        return retries;
      }
    }
    return true;
  }

  private void requireNoOverlap(Reading reading) {
    if (reading.known.isEmpty()
        && !occasion.isDeclaredNew
        && ledger.files().stream()
            .flatMap(List::stream)
            .anyMatch(part -> part.fingerprints().isEmpty())) {
      throw new IllegalArgumentException(
          "release 0.7 has imported appended or mended lines, with which it cannot be compared."
              + " If it has none of those, use --as-new");
    }
    Map<Long, List<Familiar>> suspects =
        tally.familiarIn(reading.rest).collect(groupingBy(Familiar::content));
    if (suspects.isEmpty()) {
      return;
    }
    NavigableSet<Long> repeated = new TreeSet<>();
    boolean hasMostOfOne = false;
    for (List<Part> file : ledger.files()) {
      long found = 0;
      for (Part part : file) {
        LongPredicate repeats = repeatsOf(part, reading);
        for (long content : part.fingerprints()) {
          List<Long> lines =
              suspects.getOrDefault(content, List.of()).stream()
                  .map(Familiar::number)
                  .filter(repeats::test)
                  .toList();
          found += lines.isEmpty() ? 0 : 1;
          repeated.addAll(lines);
        }
      }
      hasMostOfOne |= 2 * found > file.stream().mapToLong(part -> part.fingerprints().size()).sum();
    }
    // A command that has declared a few lines new may be repeated after its file has changed.
    if (hasMostOfOne || (!repeated.isEmpty() && !occasion.isDeclaredNew)) {
      throw new IllegalArgumentException(
          "an earlier file had its line %d, and at least %,d of its lines in all. %s"
              .formatted(repeated.first(), repeated.size(), hasMostOfOne ? CHANGED : ALIKE));
    }
  }

  /** A shorter file could be a piece that lies between two fingerprints. */
  private void requireLongEnough() {
    long longest =
        ledger.files().stream().flatMap(List::stream).mapToLong(Part::length).max().orElse(0);
    if (tally.total().lines() < Fingerprints.longestStep(longest)) {
      throw new IllegalArgumentException(
          ("it is too short to be compared with an earlier file of %,d lines."
                  + " If it is no piece of that, use --as-new")
              .formatted(longest));
    }
  }

  /** Whether a line of the rest, with the content of one of that part's, may be that very write. */
  private LongPredicate repeatsOf(Part part, Reading reading) {
    // Where the file has all of a part in place, the same call on another line is another write.
    boolean isInPlace = matches(part);
    Job ran = new Job(List.of(part), ledger);
    // A line that is tried again has been compared with the files before its own.
    boolean isEarlier =
        !reading.known.isEmpty() && part.notedMillis() < reading.known.get(0).notedMillis();
    return line -> !(isEarlier && reading.retried.contains(line)) && (!isInPlace || ran.runs(line));
  }

  private Part partOf(List<Part> known, List<Span> spans) {
    long sum = tally.totalOf(spans).digest();
    int generation = known.isEmpty() ? ledger.generation() : known.get(0).generation();
    return new Part(
        known.isEmpty() ? Line.mix(sum, generation) : known.get(0).file(),
        generation,
        known.size(),
        spans,
        sum,
        tally.fingerprintsOf(spans),
        occasion.wallMillis,
        occasion.code,
        badLines.stream().reduce(0L, Math::max));
  }
}
