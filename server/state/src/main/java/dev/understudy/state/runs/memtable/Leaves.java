package dev.understudy.state.runs.memtable;

import java.util.Arrays;

/** The leaves of a large group in {@link ItemOrder}, with the prefix at which each begins. */
final class Leaves {
  int[] addresses = new int[4];
  long[] prefixes = new long[4];
  int count;

  void insert(int number, int address, long prefix) {
    if (count == addresses.length) {
      addresses = Arrays.copyOf(addresses, 2 * count);
      prefixes = Arrays.copyOf(prefixes, 2 * count);
    }
    shift(number, number + 1);
    addresses[number] = address;
    prefixes[number] = prefix;
  }

  void remove(int number) {
    shift(number + 1, number);
  }

  private void shift(int from, int to) {
    System.arraycopy(addresses, from, addresses, to, count - from);
    System.arraycopy(prefixes, from, prefixes, to, count - from);
    count += to - from;
  }
}
