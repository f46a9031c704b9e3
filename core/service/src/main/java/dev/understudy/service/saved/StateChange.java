package dev.understudy.service.saved;

import dev.understudy.service.schema.Shape;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * How a state differs from what became of it in {@code load} and {@code save}. Its questions are
 * answered by the name of a field, or null if there is none.
 */
public final class StateChange {
  private final Shape shape;

  /** The fields that may differ, so that items are known by their other fields. */
  private final BitSet leftOut = new BitSet();

  private final BitSet unsteady = new BitSet();
  private final BitSet changedTimes = new BitSet();
  private final BitSet reordered = new BitSet();
  private List<FieldValues> before;
  private List<FieldValues> after;

  StateChange(Shape shape, byte[] given, byte[] result, byte[] oneSave, List<byte[]> otherSaves) {
    this.shape = shape;
    before = fieldsOf(given);
    after = fieldsOf(result);
    if (otherSaves.stream().noneMatch(other -> Arrays.equals(oneSave, other))) {
      List<FieldValues> one = fieldsOf(oneSave);
      List<List<FieldValues>> others = otherSaves.stream().map(this::fieldsOf).toList();
      steady(i -> others.stream().noneMatch(other -> one.get(i).isLike(other.get(i))))
          .forEach(unsteady::set);
    }
    leftOut.or(unsteady);
    steady(i -> !before.get(i).identifiesItemsIn(after.get(i))).forEach(leftOut::set);
    steady(i -> leftOut.get(i) && !before.get(i).hasItems())
        .filter(i -> before.get(i).differsOnlyInTimes(after.get(i)))
        .forEach(changedTimes::set);
    if (!leftOut.isEmpty()) {
      before = fieldsOf(given);
      after = fieldsOf(result);
    }
    steady(i -> !before.get(i).keepsOrderIn(after.get(i))).forEach(reordered::set);
  }

  private List<FieldValues> fieldsOf(byte[] state) {
    return FieldValues.of(shape, state, leftOut);
  }

  private IntStream steady(IntPredicate wanted) {
    return IntStream.range(0, before.size()).filter(i -> !unsteady.get(i)).filter(wanted);
  }

  private @Nullable String nameOfFirst(IntPredicate wanted) {
    return steady(wanted).mapToObj(i -> before.get(i).name()).findFirst().orElse(null);
  }

  /** One that lacks a value which it had, or has it in another item. Times are not judged here. */
  public @Nullable String lostValues() {
    return nameOfFirst(i -> !changedTimes.get(i) && !before.get(i).isWithin(after.get(i)));
  }

  public boolean changesTimes() {
    return !changedTimes.isEmpty();
  }

  /**
   * One whose times have changed and come from the instance's fields, so that they are no note of
   * when it was saved.
   *
   * @param backdated what it saves once the times in its fields are set back
   * @param later what it saves after that is undone, which shows whether the clock has moved
   */
  public @Nullable String heldTimes(byte @Nullable [] backdated, byte[] later) {
    List<FieldValues> probed = backdated == null ? null : fieldsOf(backdated);
    List<FieldValues> control = fieldsOf(later);
    return nameOfFirst(
        i ->
            changedTimes.get(i)
                && after.get(i).isLike(control.get(i))
                && (probed == null || !after.get(i).isLike(probed.get(i))));
  }

  public boolean changesOrder() {
    return !reordered.isEmpty();
  }

  /** How many items the collections have in the fields whose order has changed. */
  public BitSet reorderedSizes() {
    BitSet sizes = new BitSet();
    for (FieldValues field : reordered.stream().mapToObj(after::get).toList()) {
      for (int end = field.count(), start = end - 1; start >= 0; start--) {
        if (field.isFirst(start)) {
          sizes.set(end - start);
          end = start;
        }
      }
    }
    return sizes;
  }

  /**
   * One in which two items have changed places, and have their new order from a list of the
   * instance.
   *
   * @param mirrored what it saves once some of its lists are turned round
   */
  public @Nullable String heldOrder(byte[] mirrored) {
    List<FieldValues> probed = fieldsOf(mirrored);
    return nameOfFirst(
        i ->
            reordered.get(i)
                && before.get(i).isWithin(after.get(i))
                // Otherwise those lists make up the items, which may move for that reason.
                && after.get(i).isWithin(probed.get(i))
                && after.get(i).keepsInnerOrdersIn(probed.get(i))
                && turnsBackAPair(before.get(i), after.get(i), probed.get(i)));
  }

  private static boolean turnsBackAPair(FieldValues given, FieldValues result, FieldValues probed) {
    int[] inResult = given.positionsIn(result);
    int[] inProbe = given.positionsIn(probed);
    // Of a collection's items so far: up to a position in the probe, the last one in the result.
    TreeMap<Integer, Integer> lastUpTo = new TreeMap<>();
    for (int i = 0; i < given.count(); i++) {
      if (given.isFirst(i)) {
        lastUpTo.clear();
      }
      Map.Entry<Integer, Integer> earlier = lastUpTo.lowerEntry(inProbe[i]);
      if (earlier != null && earlier.getValue() > inResult[i]) {
        return true;
      }
      var later = lastUpTo.tailMap(inProbe[i]).values().iterator();
      while (later.hasNext() && later.next() < inResult[i]) {
        later.remove();
      }
      lastUpTo.put(inProbe[i], inResult[i]);
    }
    return false;
  }
}
