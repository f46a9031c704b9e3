package dev.understudy.state.saved;

import dev.understudy.service.StateMachine;
import dev.understudy.service.saved.Times;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An instance that will serve no call, and so can be altered to see where its {@code save} takes
 * things from. Saved bytes alone do not tell a queue from a listed hash table, nor a stored time
 * from a note of the present.
 */
@SuppressWarnings("ReferenceEquality") // A service's equals may be slow, or go round in a circle.
final class Spare {
  /** Collections that lie within more others than this are turned together, as in a deep tree. */
  private static final int MOST_DEPTH = 8;

  private final StateMachine machine;

  /** Each comes after the first that was seen to hold it. */
  private final List<Held> objects = new ArrayList<>();

  private static final class Held {
    final Object value;
    final @Nullable Object[] parts;
    final boolean isSequence;

    /** How many collections lie around it. */
    final int depth;

    /** The position of the instance's field that leads to it. */
    final int field;

    Held(Object value, int depth, int field, BitSet savedSizes) {
      this.value = value;
      this.depth = depth;
      this.field = field;
      parts = Parts.of(value);
      isSequence = Parts.isSequence(value, savedSizes);
    }

    int depthOfParts() {
      boolean hasItems =
          value instanceof Iterable<?> || value instanceof Map<?, ?> || value instanceof Object[];
      return Math.min(MOST_DEPTH, depth + (hasItems ? 1 : 0));
    }
  }

  /**
   * Leaves alone whatever a twin with the same state leads to as well, such as a static field's
   * list, which other partitions may be using.
   *
   * @param savedSizes of the saved collections that are in question
   */
  Spare(StateMachine machine, StateMachine twin, BitSet savedSizes) {
    this.machine = machine;
    Set<Object> own = Collections.newSetFromMap(new IdentityHashMap<>());
    Set<Object> ofTwin = Collections.newSetFromMap(new IdentityHashMap<>());
    List<Object> twinLevel = List.of(twin.check().instance);
    ofTwin.addAll(twinLevel);
    objects.add(new Held(machine.check().instance, 0, 0, savedSizes));
    own.add(objects.get(0).value);
    // The two are walked in step, so that neither walk enters what they share.
    for (int next = 0; next < objects.size(); ) {
      twinLevel = newParts(twinLevel, ofTwin);
      for (int end = objects.size(); next < end; next++) {
        Held holder = objects.get(next);
        for (int i = 0; i < holder.parts.length; i++) {
          Object part = holder.parts[i];
          if (part != null && Parts.mayHaveAny(part) && own.add(part) && !ofTwin.contains(part)) {
            objects.add(
                new Held(part, holder.depthOfParts(), next == 0 ? i : holder.field, savedSizes));
          }
        }
      }
      twinLevel.removeIf(own::contains);
    }
    objects.removeIf(each -> ofTwin.contains(each.value));
  }

  private static List<Object> newParts(List<Object> holders, Set<Object> seen) {
    List<Object> found = new ArrayList<>();
    for (Object holder : holders) {
      for (Object part : Parts.of(holder)) {
        if (part != null && Parts.mayHaveAny(part) && seen.add(part)) {
          found.add(part);
        }
      }
    }
    return found;
  }

  /** What it saves with all times in its fields set back, or null if it then refuses to. */
  byte @Nullable [] savedBackdated() {
    return savedWith(each -> false, true);
  }

  /**
   * What it saves with lists turned round, for one depth after another: lists side by side may hold
   * the parts of the same items, and one within another may be an item.
   *
   * @param spares gives this one, or one like it, for each save
   */
  Stream<byte[]> savedMirrored(Supplier<Spare> spares) {
    return sequences()
        .map(each -> each.depth)
        .distinct()
        .flatMap(depth -> savedMirroredAt(depth, spares));
  }

  /** A {@code save} that insists on one list's order must not hide the others. */
  private Stream<byte[]> savedMirroredAt(int depth, Supplier<Spare> spares) {
    byte[] together = spares.get().savedWith(each -> each.depth == depth, false);
    return together != null
        ? Stream.<byte[]>of(together)
        : sequences()
            .map(each -> each.field)
            .distinct()
            .map(
                field ->
                    spares
                        .get()
                        .savedWith(each -> each.depth == depth && each.field == field, false))
            .filter(Objects::nonNull);
  }

  private Stream<Held> sequences() {
    return objects.stream().filter(each -> each.isSequence);
  }

  private byte @Nullable [] savedWith(Predicate<Held> isTurned, boolean isBackdated) {
    IdentityHashMap<Object, Object> standIns = new IdentityHashMap<>();
    List<Held> altered = new ArrayList<>();
    try {
      for (int position = objects.size() - 1; position >= 0; position--) {
        Held each = objects.get(position);
        @Nullable Object[] parts = each.parts.clone();
        boolean turns = each.isSequence && isTurned.test(each);
        boolean differs = turns;
        for (int i = 0; i < parts.length; i++) {
          Object standIn = standIns.get(parts[i]);
          parts[i] = standIn != null ? standIn : isBackdated ? Times.earlier(parts[i]) : parts[i];
          differs |= parts[i] != each.parts[i];
        }
        if (differs) {
          Object now =
              turns ? Parts.giveReversed(each.value, parts) : Parts.give(each.value, parts);
          if (now == each.value) {
            altered.add(each);
          } else {
            standIns.put(each.value, now);
          }
        }
      }
      return machine.saveState();
    } catch (Exception | AssertionError refused) {
      return null;
    } finally {
      altered.forEach(each -> Parts.give(each.value, each.parts));
    }
  }
}
