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
import org.jspecify.annotations.Nullable;

/**
 * Is shown a file's lines in order, and then says which parts it has. A file is known by its lines
 * and not by its name, so it may be moved, compressed or saved by another editor between two runs.
 */
public final class Survey {
  /** They are all listed in one row. */
  public static final int MOST_BAD_LINES = 10_000;

  private final Ledger ledger;
  private final Occasion occasion;
  private final Tally tally;
  private final Set<Long> badLines = new HashSet<>();

  /**
   * What a command brings to its files.
   *
   * @param wallMillis the cluster's time
   * @param code the version of the service
   * @param isDeclaredNew whether lines are new though other files had the same
   * @param retries whether calls that have failed run again though that version is the same
   */
  public record Occasion(long wallMillis, long code, boolean isDeclaredNew, boolean retries) {}

  /**
   * What to do with a file.
   *
   * @param newPart the last of the parts, unless the ledger had them all
   * @param lines how many are valid
   * @param failedEarlier the lines whose calls have failed, and that do not run again
   */
  public record Plan(
      List<Job> jobs, @Nullable Part newPart, long lines, NavigableSet<Long> failedEarlier) {}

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
      while (soFar.get(first).lastLine() < line) {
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
   * Adds the new part to the ledger, where the command's further files meet it. Throws {@link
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
    Part added = null;
    if (!reading.rest.isEmpty()) {
      if (!occasion.isDeclaredNew) {
        requireNoOverlap(reading);
      }
      added = partOf(reading);
      ledger.plan(added);
      parts.add(added);
    }
    List<Job> jobs = new ArrayList<>();
    for (int count = 1; count <= parts.size(); count++) {
      jobs.add(new Job(parts.subList(0, count), ledger));
    }
    return new Plan(jobs, added, tally.total().lines(), reading.failedEarlier);
  }

  /** A file that lacks the later parts is an earlier state of that one, if it has nothing else. */
  private Optional<Reading> readAs(List<Part> parts) {
    List<Part> known = parts.stream().takeWhile(this::matches).toList();
    if (known.isEmpty()
        || (known.get(0).digest() != tally.total().digest()
            && known.stream().allMatch(part -> digestOfApplied(part) == 0))) {
      // A part whose lines have all failed matches any file.
      return Optional.empty();
    }
    boolean isLatest = known.size() == parts.size();
    return Optional.of(read(known, isLatest)).filter(each -> isLatest || each.rest.isEmpty());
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
    Map<Long, List<Familiar>> suspects =
        tally
            .familiarIn(reading.rest)
            .filter(line -> !reading.retried.contains(line.number()))
            .collect(groupingBy(Familiar::content));
    if (suspects.isEmpty()) {
      return;
    }
    NavigableSet<Long> repeated = new TreeSet<>();
    for (Part part : ledger.files().stream().flatMap(List::stream).toList()) {
      // Where the file has all of a part in place, the same call on another line is another write.
      boolean isInPlace = matches(part);
      Job ran = new Job(List.of(part), ledger);
      part.fingerprints().stream()
          .flatMap(content -> suspects.getOrDefault(content, List.of()).stream())
          .map(Familiar::number)
          .filter(line -> !isInPlace || ran.runs(line))
          .forEach(repeated::add);
    }
    if (!repeated.isEmpty()) {
      throw new IllegalArgumentException(
          ("an earlier file had its line %d, and at least %,d of its lines in all, but it is not"
                  + " that file. There, only lines that were named as bad may change, and new ones"
                  + " go at the end. To drop a line, leave it blank. If these are new writes,"
                  + " though they look the same, use --as-new")
              .formatted(repeated.first(), repeated.size()));
    }
  }

  private Part partOf(Reading reading) {
    long sum = tally.totalOf(reading.rest).digest();
    List<Part> known = reading.known;
    int generation = known.isEmpty() ? ledger.generation() : known.get(0).generation();
    return new Part(
        known.isEmpty() ? Line.mix(sum, generation) : known.get(0).file(),
        generation,
        known.size(),
        reading.rest,
        sum,
        tally.fingerprintsOf(reading.rest),
        occasion.wallMillis,
        occasion.code);
  }
}
