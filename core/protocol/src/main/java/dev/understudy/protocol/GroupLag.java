package dev.understudy.protocol;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * How a consumer group stands in some partitions.
 *
 * @param lagMillis the age of the oldest event that it has neither acknowledged nor set aside
 * @param failed the events that are set aside
 * @param dropped those that have expired before it read them
 * @param untold those of the dropped ones of which no consumer has heard
 */
public record GroupLag(String group, long lagMillis, long failed, long dropped, long untold) {
  /** One for each group, by name. */
  public static List<GroupLag> merge(Stream<GroupLag> parts) {
    TreeMap<String, GroupLag> byName = new TreeMap<>();
    parts.forEach(part -> byName.merge(part.group, part, GroupLag::plus));
    return List.copyOf(byName.values());
  }

  private GroupLag plus(GroupLag other) {
    return new GroupLag(
        group,
        Math.max(lagMillis, other.lagMillis),
        failed + other.failed,
        dropped + other.dropped,
        untold + other.untold);
  }

  /** What an operator should act on. */
  public List<String> warnings() {
    List<String> warnings = new ArrayList<>();
    if (failed > 0) {
      warnings.add(
          "the consumer group %s has set aside %d events. `consumers failed %1$s` lists them, and retries them"
              .formatted(group, failed));
    }
    if (untold > 0) {
      warnings.add(
          "%d events have expired before the consumer group %s read them. Start its consumers, or end it with `consumers destroy %2$s`"
              .formatted(untold, group));
    }
    return warnings;
  }
}
