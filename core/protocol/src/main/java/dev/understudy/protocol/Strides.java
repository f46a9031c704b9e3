package dev.understudy.protocol;

import dev.understudy.protocol.PartitionRanges.Run;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The runs of a set of partitions. Equal runs at equal distances take the room of one, as they do
 * in a message, so no few bytes can make a decoder take megabytes.
 */
final class Strides extends AbstractList<Run> {
  final List<Stride> strides;

  // The run, if there is only one. Each call to a stream asks for its place a dozen times.
  private final int onlyFirst;
  private final int onlyCount;

  /**
   * So many runs, each after a gap.
   *
   * @param start where the first gap begins
   */
  record Stride(int times, int gap, int count, int start, int runsBefore, int partitionsBefore) {
    private int period() {
      return gap + count;
    }
  }

  /** Takes runs in ascending order. */
  static final class Builder {
    private final List<Stride> strides = new ArrayList<>(1);
    private long end;
    private int runs;
    private int partitions;

    /** Returns false if the runs would be empty, touch, or reach beyond the limit. */
    boolean add(int times, long gap, int count, int limit) {
      if (count <= 0
          || gap < (runs == 0 && times == 1 ? 0 : 1)
          || gap + count > (limit - end) / times) {
        return false;
      }
      Stride last = strides.isEmpty() ? null : strides.get(strides.size() - 1);
      if (last != null && last.gap == gap && last.count == count) {
        strides.set(
            strides.size() - 1,
            new Stride(
                last.times + times,
                last.gap,
                count,
                last.start,
                last.runsBefore,
                last.partitionsBefore));
      } else {
        strides.add(new Stride(times, (int) gap, count, (int) end, runs, partitions));
      }
      end += times * (gap + count);
      runs += times;
      partitions += times * count;
      return true;
    }

    Strides build() {
      return new Strides(List.copyOf(strides));
    }
  }

  private Strides(List<Stride> strides) {
    this.strides = strides;
    boolean isOneRun = strides.size() == 1 && strides.get(0).times == 1;
    onlyFirst = isOneRun ? strides.get(0).gap : 0;
    onlyCount = isOneRun ? strides.get(0).count : 0;
  }

  static Strides of(List<Run> runs) {
    if (runs instanceof Strides same) {
      return same;
    }
    Builder builder = new Builder();
    for (Run run : runs) {
      if (run.before() != builder.partitions
          || !builder.add(1, run.first() - builder.end, run.count(), Integer.MAX_VALUE)) {
        throw new IllegalArgumentException("no set of partitions has the runs " + runs);
      }
    }
    return builder.build();
  }

  @Override
  public int size() {
    return strides.isEmpty() ? 0 : last().runsBefore + last().times;
  }

  int partitions() {
    return last().partitionsBefore + last().times * last().count;
  }

  private Stride last() {
    return strides.get(strides.size() - 1);
  }

  @Override
  public Run get(int index) {
    Stride in = lastWith(Stride::runsBefore, Objects.checkIndex(index, size()));
    int earlier = index - in.runsBefore;
    return new Run(
        in.start + earlier * in.period() + in.gap,
        in.count,
        in.partitionsBefore + earlier * in.count);
  }

  /** As {@link PartitionRanges#indexOf}. */
  int placeOf(int partition) {
    return partition >= onlyFirst && partition - onlyFirst < onlyCount
        ? partition - onlyFirst
        : searchPlaceOf(partition);
  }

  private int searchPlaceOf(int partition) {
    Stride in = lastWith(Stride::start, partition);
    int offset = partition - in.start;
    int earlier = in.times == 1 ? 0 : offset / in.period();
    int inRun = offset - earlier * in.period() - in.gap;
    return partition < 0 || earlier >= in.times || inRun < 0 || inRun >= in.count
        ? -1
        : in.partitionsBefore + earlier * in.count + inRun;
  }

  /** As {@link PartitionRanges#at}. */
  int partitionAt(int place) {
    Stride in = lastWith(Stride::partitionsBefore, place);
    int offset = place - in.partitionsBefore;
    return in.start + offset / in.count * in.period() + in.gap + offset % in.count;
  }

  /** The last whose measure is at most that, or else the first. */
  private Stride lastWith(ToIntFunction<Stride> measure, int most) {
    int low = 0;
    for (int high = strides.size() - 1; low < high; ) {
      int middle = (low + high + 1) >>> 1;
      if (measure.applyAsInt(strides.get(middle)) <= most) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return strides.get(low);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Strides same ? strides.equals(same.strides) : super.equals(other);
  }

  @Override
  public int hashCode() {
    return super.hashCode();
  }
}
