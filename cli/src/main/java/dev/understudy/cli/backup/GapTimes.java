package dev.understudy.cli.backup;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/** The times at which an archive cannot be restored, since some partition is between two legs. */
final class GapTimes {
  private final List<Archive.Arrival> gaps;

  GapTimes(@Nullable Archive archive) {
    gaps = new CopyOnWriteArrayList<>(archive == null ? List.of() : archive.gaps());
  }

  void add(Archive.Arrival gap) {
    gaps.add(gap);
  }

  Archive.@Nullable Arrival around(long millis) {
    return gaps.stream()
        .filter(gap -> gap.afterMillis() < millis && millis < gap.byMillis())
        .findFirst()
        .orElse(null);
  }

  /** The latest time up to that one which can be restored. */
  long lastWholeMoment(long millis) {
    for (Archive.Arrival gap = around(millis); gap != null; gap = around(millis)) {
      millis = gap.afterMillis();
    }
    return millis;
  }
}
