package dev.understudy.state.archive;

import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Gives patches in ascending order. They do not overlap. */
@FunctionalInterface
public interface Patches {
  /** Null from the end on. */
  @Nullable Patch next();

  static Patches of(List<Patch> ascending) {
    Iterator<Patch> rest = ascending.iterator();
    return () -> rest.hasNext() ? rest.next() : null;
  }

  /** All of the newer ones, and what they leave of the older. */
  static Patches overlay(Patches newer, Patches older) {
    return new Patches() {
      private @Nullable Patch upper = newer.next();
      private @Nullable Patch lower = older.next();

      @Override
      public @Nullable Patch next() {
        while (lower != null && (upper == null || !upper.endsBefore(lower))) {
          Patch old = lower;
          if (upper == null || old.endsBefore(upper)) {
            lower = older.next();
            return old;
          }
          Patch before = old.part(old.from(), upper.from());
          Patch behind = old.part(upper.until(), old.until());
          lower = behind == null ? older.next() : behind;
          if (before != null) {
            return before;
          }
        }
        Patch first = upper;
        upper = newer.next();
        return first;
      }
    };
  }
}
