package dev.understudy.state.imports;

import java.util.List;

/**
 * Lines of a file that are run as one job. The first part has all that were valid when the file was
 * first seen. Each later one has those that were mended, appended or tried again since.
 *
 * @param file the same for all its parts
 * @param generation rises with each command that starts over
 * @param number counts the file's parts from 0
 * @param spans ascending
 * @param digest the sum of its lines' digests
 * @param fingerprints see {@link Fingerprints}
 * @param notedMillis the cluster's time when it was planned. Release 0.7 left it 0.
 * @param code the version of the service then, likewise
 * @param lastBad the last line that was no valid write then, or 0
 */
public record Part(
    long file,
    int generation,
    int number,
    List<Span> spans,
    long digest,
    List<Long> fingerprints,
    long notedMillis,
    long code,
    long lastBad) {
  /** The lines from one number up to, and without, another. */
  public record Span(long from, long to) {
    static Span of(long line) {
      return new Span(line, line + 1);
    }
  }

  /** Whether the file was so long when this part was planned. */
  boolean reaches(long line) {
    return line <= Math.max(lastLine(), lastBad);
  }

  long lastLine() {
    return spans.get(spans.size() - 1).to - 1;
  }

  /** How many lines it has, with blank ones. */
  long length() {
    return spans.stream().mapToLong(span -> span.to - span.from).sum();
  }

  /** The name under which partitions note its progress. */
  public long job() {
    return Line.mix(Line.mix(file, number), digest);
  }

  boolean covers(long line) {
    int low = 0;
    int high = spans.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (spans.get(middle).to <= line) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low < spans.size() && spans.get(low).from <= line;
  }
}
