package dev.understudy.protocol.report;

import dev.understudy.protocol.TimeCounts;
import java.util.List;

/**
 * What a report says only for operators to see. No decision rests on it.
 *
 * @param methods of the calls that have run since the last report
 * @param largest of its replicas
 */
public record NodeFigures(List<MethodTimes> methods, List<DiskUse.Size> largest) {
  /** How long a method's calls took in their nodes. */
  public record MethodTimes(String method, TimeCounts times) {}
}
