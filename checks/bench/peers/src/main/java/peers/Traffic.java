package peers;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Draws requests. Any thread may draw. */
abstract class Traffic {
  enum Method {
    APPEND,
    MARK_READ,
    DELETE,
    LIST,
    UNREAD,
    /**
     * Preloads a run of messages, up to the id in the argument. The body has their least and most
     * bytes.
     */
    FILL;

    boolean isRead() {
      return this == LIST || this == UNREAD;
    }
  }

  record Request(int user, Method method, int argument, ByteBuffer body) {}

  static final int PAGE = 20;
  private static final int FILL_RUN = 100;
  private static final ByteBuffer NO_BODY = ByteBuffer.allocate(0);

  final int users;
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
  }

  abstract Request next();

  void onAppended(int user, int id) {}

  final int drawUser() {
    int at =
        Arrays.binarySearch(
            cumulative, ThreadLocalRandom.current().nextDouble(cumulative[cumulative.length - 1]));
    return userOfRank[at < 0 ? -at - 1 : at];
  }

  final Request append(int user, Bodies bodies) {
    return new Request(user, Method.APPEND, 0, bodies.draw(ThreadLocalRandom.current()));
  }

  /** What must be answered, round by round, before the first draw. */
  Stream<Stream<Request>> preloadRounds() {
    return Stream.empty();
  }

  static int firstOfFill(int upTo) {
    return (upTo - 1) / FILL_RUN * FILL_RUN + 1;
  }

  /** As cost-per-write.toml, for {@link Inboxes}. */
  static final class Appends extends Traffic {
    private static final int USERS_PER_GROUP = 200;
    private static final Bodies BODIES = new Bodies(Inboxes.BODY, Inboxes.BODY);

    Appends(int groups) {
      super(groups * USERS_PER_GROUP, 0.99);
    }

    @Override
    Request next() {
      return append(drawUser(), BODIES);
    }
  }

  /** As Understudy's load: marks and deletes name one of the newest messages seen. */
  static final class Chat extends Traffic {
    private final Workload workload;
    private final double totalWeight;
    private final AtomicIntegerArray newest;

    Chat(Workload workload) {
      super(workload.users(), workload.zipf());
      this.workload = workload;
      totalWeight = workload.mix().values().stream().mapToDouble(Double::doubleValue).sum();
      newest = new AtomicIntegerArray(users);
    }

    @Override
    Stream<Stream<Request>> preloadRounds() {
      return IntStream.iterate(0, held -> held < workload.preload(), held -> held + FILL_RUN)
          .mapToObj(held -> fillAll(Math.min(held + FILL_RUN, workload.preload())));
    }

    private Stream<Request> fillAll(int upTo) {
      ByteBuffer sizes = ByteBuffer.allocate(2 * Integer.BYTES);
      sizes.putInt(workload.bodies().minBytes()).putInt(workload.bodies().maxBytes()).flip();
      return IntStream.range(0, users)
          .mapToObj(user -> new Request(user, Method.FILL, upTo, sizes));
    }

    @Override
    Request next() {
      int user = drawUser();
      Method method = drawMethod();
      return switch (method) {
        case APPEND -> append(user, workload.bodies());
        case MARK_READ -> new Request(user, method, recentId(user, 3), NO_BODY);
        case DELETE -> new Request(user, method, recentId(user, PAGE), NO_BODY);
        default -> new Request(user, method, PAGE, NO_BODY);
      };
    }

    private Method drawMethod() {
      double left = ThreadLocalRandom.current().nextDouble(totalWeight);
      Method drawn = null;
      for (Method method : workload.mix().keySet()) {
        drawn = method;
        left -= workload.mix().get(method);
        if (left < 0) break;
      }
      return drawn;
    }

    private int recentId(int user, int few) {
      int known = Math.max(Math.max(1, workload.preload()), newest.get(user));
      return known - ThreadLocalRandom.current().nextInt(Math.min(few, known));
    }

    @Override
    void onAppended(int user, int id) {
      newest.accumulateAndGet(user, id, Math::max);
    }
  }
}
