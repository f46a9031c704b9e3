package dev.understudy.state.cache;

/** Maps the hashes of groups' names to numbers other than 0. Several groups may share a hash. */
final class GroupIndex {
  private long[] cells = new long[4];
  private int count;

  /** The first cell with that hash, or -1. */
  int first(int hash) {
    return from(hash, hash);
  }

  /** The value in the cell where the search for a hash starts. It is mostly the right one. */
  int likelyValue(int hash) {
    return value(hash & (cells.length - 1));
  }

  int next(int hash, int cell) {
    return from(hash, cell + 1);
  }

  private int from(int hash, int start) {
    int mask = cells.length - 1;
    for (int cell = start & mask; cells[cell] != 0; cell = (cell + 1) & mask) {
      if (hashOf(cells[cell]) == hash) {
        return cell;
      }
    }
    return -1;
  }

  int value(int cell) {
    return (int) cells[cell];
  }

  /** The cell with that hash and value, or -1. */
  int find(int hash, int value) {
    int cell = first(hash);
    while (cell >= 0 && value(cell) != value) {
      cell = next(hash, cell);
    }
    return cell;
  }

  void replace(int hash, int old, int value) {
    cells[find(hash, old)] = pair(hash, value);
  }

  void add(int hash, int value) {
    if (++count > cells.length / 4 * 3) {
      resize(2 * cells.length);
    }
    place(pair(hash, value));
  }

  void remove(int hash, int value) {
    int mask = cells.length - 1;
    int hole = find(hash, value);
    for (int cell = (hole + 1) & mask; cells[cell] != 0; cell = (cell + 1) & mask) {
      if (((cell - hashOf(cells[cell])) & mask) >= ((cell - hole) & mask)) {
        cells[hole] = cells[cell];
        hole = cell;
      }
    }
    cells[hole] = 0;
    if (--count < cells.length / 8) {
      resize(cells.length / 2);
    }
  }

  private void resize(int length) {
    long[] old = cells;
    cells = new long[length];
    for (long pair : old) {
      if (pair != 0) {
        place(pair);
      }
    }
  }

  private void place(long pair) {
    int mask = cells.length - 1;
    int cell = hashOf(pair) & mask;
    while (cells[cell] != 0) {
      cell = (cell + 1) & mask;
    }
    cells[cell] = pair;
  }

  private static long pair(int hash, int value) {
    return (long) hash << Integer.SIZE | Integer.toUnsignedLong(value);
  }

  private static int hashOf(long pair) {
    return (int) (pair >>> Integer.SIZE);
  }
}
