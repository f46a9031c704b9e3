package dev.understudy.state.runs.file;

import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.protocol.wire.MalformedException;
import dev.understudy.state.machine.Position;
import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.stream.LongStream;

/** Some partitions in ascending order, and how far each is stored. It never changes. */
public final class Positions {
  public static final Positions NONE = new Positions(new long[0]);

  private static final int WIDTH = 3;

  /** For each its number, index and term. */
  private final long[] table;

  private Positions(long[] table) {
    this.table = table;
  }

  public static Positions of(int partition, Position position) {
    return new Positions(new long[] {partition, position.index(), position.term()});
  }

  /** Takes partitions in ascending order. */
  public static final class Builder {
    private final LongStream.Builder table = LongStream.builder();

    public void add(int partition, Position position) {
      table.add(partition).add(position.index()).add(position.term());
    }

    public Positions build() {
      return new Positions(table.build().toArray());
    }
  }

  public int size() {
    return table.length / WIDTH;
  }

  public int partitionAt(int place) {
    return (int) table[WIDTH * place];
  }

  public Position at(int place) {
    return new Position(table[WIDTH * place + 1], table[WIDTH * place + 2]);
  }

  /** How many have lower numbers. */
  public int countBelow(int partition) {
    int low = 0;
    for (int high = size(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (partitionAt(middle) < partition) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** It is empty for one that is not among them. */
  public Position positionOf(int partition) {
    int place = countBelow(partition);
    return place < size() && partitionAt(place) == partition ? at(place) : Position.EMPTY;
  }

  /** Where both have a partition, the other's position counts. */
  public Positions with(Positions later) {
    long[] merged = new long[table.length + later.table.length];
    int from = 0;
    int to = 0;
    for (int at = 0; at < later.table.length; at += WIDTH, to += WIDTH) {
      for (; from < table.length && table[from] <= later.table[at]; from += WIDTH) {
        System.arraycopy(table, from, merged, to, WIDTH);
        to += table[from] < later.table[at] ? WIDTH : 0;
      }
      System.arraycopy(later.table, at, merged, to, WIDTH);
    }
    System.arraycopy(table, from, merged, to, table.length - from);
    return new Positions(Arrays.copyOf(merged, to + table.length - from));
  }

  Positions without(IntPredicate gone) {
    long[] left = new long[table.length];
    int to = 0;
    for (int place = 0; place < size(); place++) {
      if (!gone.test(partitionAt(place))) {
        System.arraycopy(table, WIDTH * place, left, to, WIDTH);
        to += WIDTH;
      }
    }
    return new Positions(Arrays.copyOf(left, to));
  }

  public void encode(Encoder out) {
    out.putVar(size());
    for (int at = 0; at < table.length; at += WIDTH) {
      out.putVar(table[at] - (at == 0 ? -1 : table[at - WIDTH]) - 1).putVar(table[at + 1]);
      out.putSigned(table[at + 2] - (at == 0 ? 0 : table[at + 2 - WIDTH]));
    }
  }

  public static Positions decode(Decoder in) {
    long[] table = new long[WIDTH * in.getCount()];
    for (int at = 0; at < table.length; at += WIDTH) {
      table[at] = (at == 0 ? -1 : table[at - WIDTH]) + 1 + in.getVarInt();
      table[at + 1] = in.getVar();
      table[at + 2] = (at == 0 ? 0 : table[at + 2 - WIDTH]) + in.getSigned();
      if (table[at] > Integer.MAX_VALUE) {
        throw new MalformedException("there is no partition " + table[at]);
      }
    }
    return new Positions(table);
  }
}
