package dev.understudy.workload.load;

import java.util.BitSet;
import java.util.Iterator;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;

/** The users that any client wrote, at a bit each. The order of adding does not show in it. */
final class WrittenUsers {
  private final AtomicLongArray words;

  WrittenUsers(int users) {
    words = new AtomicLongArray(users / Long.SIZE + 1);
  }

  void add(int user) {
    long bit = 1L << user;
    if ((words.get(user / Long.SIZE) & bit) == 0) {
      words.getAndAccumulate(user / Long.SIZE, bit, (word, more) -> word | more);
    }
  }

  long count() {
    return IntStream.range(0, words.length())
        .mapToLong(word -> Long.bitCount(words.get(word)))
        .sum();
  }

  /** One of several disjoint shares that together hold every user. */
  Iterator<Integer> share(int index, int shares) {
    return IntStream.iterate(index, word -> word < words.length(), word -> word + shares)
        .filter(word -> words.get(word) != 0)
        .flatMap(
            word ->
                BitSet.valueOf(new long[] {words.get(word)}).stream()
                    .map(bit -> word * Long.SIZE + bit))
        .iterator();
  }
}
