package dev.understudy.workload.check;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Looks for an order of one key's requests that explains every answer.
 *
 * <p>It extends all prefixes by one write at a time, and keeps the few that follow the order of the
 * answers best. At a dead end it goes back, ever further and keeping ever more. An order that it
 * finds is proof of linearizability; a dead end is proof of the opposite only if nothing was
 * discarded on the way.
 */
final class OrderSearch<P extends Prefix<P>> {
  private static final int NARROWEST = 2;
  private static final int WIDEST = 1 << 15;
  private static final int LEVELS_PER_SAVE = 16;

  /** How a search ended. */
  enum Verdict {
    ORDERED,
    IMPOSSIBLE,
    UNDECIDED
  }

  /** The prefixes of one length, and whether they are all that there are. */
  private record Level<P>(int length, List<P> prefixes, boolean complete) {}

  private final Comparator<P> likeliestFirst =
      Comparator.<P>comparingLong(Prefix::deadline)
          .reversed()
          .thenComparingDouble(prefix -> prefix.haste);
  private final List<Level<P>> saved = new ArrayList<>();
  private P furthest;
  private long spareWork;

  /** The work, in requests looked at, bounds what is spent on going back. */
  OrderSearch(P empty, long spareWork) {
    this.spareWork = spareWork;
    furthest = empty;
    saved.add(new Level<>(0, List.of(empty), true));
  }

  /** The prefix that got furthest in time. */
  P furthest() {
    return furthest;
  }

  Verdict run() {
    Level<P> level = saved.get(0);
    int width = NARROWEST;
    long stuckAt = Long.MIN_VALUE;
    while (furthest.deadline() != Timeline.OPEN) {
      level = next(level, width);
      if (spareWork < 0) {
        return Verdict.UNDECIDED;
      } else if (!level.prefixes.isEmpty()) {
        P best = level.prefixes.get(0);
        furthest = best.deadline() > furthest.deadline() ? best : furthest;
        if (level.length % LEVELS_PER_SAVE == 0) {
          saved.add(level);
          width = best.deadline() > stuckAt ? NARROWEST : width;
        }
      } else if (level.complete) {
        return Verdict.IMPOSSIBLE;
      } else if (width > WIDEST && saved.get(saved.size() - 1).length == 0) {
        return Verdict.UNDECIDED;
      } else {
        stuckAt = furthest.deadline();
        width = Math.min(width * 4, WIDEST * 2);
        level = rewind(width);
      }
    }
    return Verdict.ORDERED;
  }

  /** Goes back to before the dead end, the further the wider, but never past a complete level. */
  private Level<P> rewind(int width) {
    int spare = width;
    while (true) {
      Level<P> last = saved.get(saved.size() - 1);
      if (last.prefixes.get(0).deadline() < furthest.deadline()) {
        spare -= 8;
      }
      if (last.complete || spare < 0) {
        return last;
      }
      saved.remove(saved.size() - 1);
    }
  }

  private Level<P> next(Level<P> level, int width) {
    List<P> longer = new ArrayList<>();
    boolean complete = level.complete;
    for (P prefix : level.prefixes) {
      List<Prefix.Option<P>> options = prefix.options();
      // The answers after a stall come all at once, and then the order of sending is the guide.
      options.sort(
          Comparator.<Prefix.Option<P>>comparingLong(Prefix.Option::end)
              .thenComparingLong(Prefix.Option::start));
      int enough = longer.size() + 1 + width;
      int tried = 0;
      for (; tried < options.size() && longer.size() < enough && spareWork >= 0; tried++) {
        P child = options.get(tried).longer().get();
        spareWork -= width > NARROWEST ? prefix.work() : 0;
        if (child != null) {
          longer.add(child);
        }
      }
      complete &= tried == options.size();
    }
    List<P> kept = longer.size() > 1 ? withoutRedundant(longer) : longer;
    complete &= kept.size() <= width;
    if (!complete && !kept.isEmpty() && kept.get(0).isInevitable()) {
      return new Level<>(level.length + 1, List.of(kept.get(0)), true);
    }
    return new Level<>(
        level.length + 1,
        kept.size() <= width ? kept : List.copyOf(kept.subList(0, width)),
        complete);
  }

  /** Sorts, and drops each prefix that has the state of another and only some of its reads. */
  private List<P> withoutRedundant(List<P> prefixes) {
    prefixes.sort(likeliestFirst);
    Map<Long, List<P>> byState = new HashMap<>();
    List<P> kept = new ArrayList<>();
    for (P prefix : prefixes) {
      List<P> alike = byState.computeIfAbsent(prefix.fingerprint, key -> new ArrayList<>(2));
      if (alike.stream().noneMatch(other -> other.placed.hasAll(prefix.placed))) {
        int weaker = 0;
        while (weaker < alike.size() && !prefix.placed.hasAll(alike.get(weaker).placed)) {
          weaker++;
        }
        if (weaker < alike.size()) {
          kept.set(kept.indexOf(alike.set(weaker, prefix)), prefix);
        } else {
          alike.add(prefix);
          kept.add(prefix);
        }
      }
      spareWork -= prefixes.size() > 64 ? alike.size() : 0;
    }
    return kept;
  }
}
