package peers;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/** Draws the requests of one of the two scenarios. Any thread may draw. */
abstract class Traffic {
  enum Method {
    APPEND,
    MARK_READ,
    DELETE,
    LIST,
    UNREAD;

    boolean isRead() {
      return this == LIST || this == UNREAD;
    }
  }

  record Request(int user, Method method, byte[] command) {}

  final int users;
  private final byte[] noise = new byte[1 << 20];
  private final double[] cumulative;
  private final int[] userOfRank;

  private Traffic(int users, double zipf) {
    this.users = users;
    cumulative = new double[users];
    double sum = 0;
    for (int rank = 0; rank < users; rank++) cumulative[rank] = sum += Math.pow(rank + 1, -zipf);
    List<Integer> scrambled = new ArrayList<>(IntStream.range(0, users).boxed().toList());
    Collections.shuffle(scrambled, new Random(1));
    userOfRank = scrambled.stream().mapToInt(Integer::intValue).toArray();
    new Random(2).nextBytes(noise);
  }

  abstract Request next();

  void onAppended(int user, int id) {}

  final int drawUser() {
    int at =
        Arrays.binarySearch(
            cumulative, ThreadLocalRandom.current().nextDouble(cumulative[cumulative.length - 1]));
    return userOfRank[at < 0 ? -at - 1 : at];
  }

  /** Fills the rest of a command with a body. */
  final Request append(int user, ByteBuffer command) {
    int length = command.remaining();
    command.put(noise, ThreadLocalRandom.current().nextInt(noise.length - length), length);
    return new Request(user, Method.APPEND, command.array());
  }

  /** As cost-per-write.toml, for {@link Inboxes}. */
  static final class Appends extends Traffic {
    private static final int USERS_PER_GROUP = 200;

    Appends(int groups) {
      super(groups * USERS_PER_GROUP, 0.99);
    }

    @Override
    Request next() {
      int user = drawUser();
      return append(user, ByteBuffer.allocate(Inboxes.RECORD).putInt(user));
    }
  }

  /** As full-inboxes.toml, for {@link StoredInboxes}. Its first requests fill every inbox. */
  static final class Chat extends Traffic {
    private static final int USERS = 6_000;
    static final long FILLING_WRITES = (long) USERS * StoredInboxes.KEPT;

    private final AtomicLong drawn = new AtomicLong();
    private final AtomicIntegerArray newest = new AtomicIntegerArray(USERS);

    Chat() {
      super(USERS, 0.7);
    }

    @Override
    Request next() {
      Random random = ThreadLocalRandom.current();
      long number = drawn.getAndIncrement();
      int user = number < FILLING_WRITES ? (int) (number % USERS) : drawUser();
      int percent = number < FILLING_WRITES ? 0 : random.nextInt(100);
      if (percent < 48) return append(user, begin(Method.APPEND, user, random.nextInt(20, 401)));
      if (percent < 72) return call(Method.MARK_READ, user, newest.get(user) - random.nextInt(3));
      if (percent < 75) return call(Method.DELETE, user, newest.get(user) - random.nextInt(20));
      return percent < 90 ? call(Method.LIST, user, 20) : call(Method.UNREAD, user, 0);
    }

    @Override
    void onAppended(int user, int id) {
      newest.accumulateAndGet(user, id, Math::max);
    }

    private static Request call(Method method, int user, int argument) {
      return new Request(user, method, begin(method, user, Integer.BYTES).putInt(argument).array());
    }

    private static ByteBuffer begin(Method method, int user, int moreBytes) {
      return ByteBuffer.allocate(1 + Integer.BYTES + moreBytes)
          .put((byte) method.ordinal())
          .putInt(user);
    }
  }
}
