package dev.understudy.state.imports;

import java.util.List;

/**
 * Lines of a file that are run as one job. The first part has all that were valid when the file was
 * first seen. Each later one has those that were mended or appended since.
 *
 * @param file the same for all its parts
 * @param generation rises with each command that starts over
 * @param number counts the file's parts from 0
 * @param spans ascending
 * @param digest the sum of its lines' digests
 * @param samples a few of its lines' contents, by which a changed copy is noticed
 */
public record Part(
    long file, int generation, int number, List<Span> spans, long digest, List<Long> samples) {
  /** The lines from one number up to, and without, another. */
  public record Span(long from, long to) {}

  /** The name under which partitions note its progress. */
  long job() {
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
