package dev.understudy.workload.load;

import dev.understudy.api.ServiceException;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.service.call.TypedMethod;
import dev.understudy.service.schema.Signature;
import dev.understudy.workload.history.Bodies;
import dev.understudy.workload.scenario.Traffic;
import java.math.BigInteger;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * What a workload makes one request from. It is valid only during the call that it is passed to.
 */
public final class Draw {
  private static final int REMEMBERED_USERS = 1024;

  /** A longer body goes the usual way, which checks the size of the call. */
  private static final int LONGEST_DIRECT_BYTES = 1 << 20;

  private final Load load;
  private final RandomGenerator random;
  private final Encoder head = new Encoder(0);
  private int[] seenUsers = {};
  private long[] seenResults = {};
  private int user;

  /** Stands in for the user's key, while a real call is followed up. */
  private @Nullable String realKey;

  Draw(Load load, RandomGenerator random) {
    this.load = load;
    this.random = random;
  }

  /** The user's key: {@code u0} is the busiest. */
  public String key() {
    if (realKey != null) {
      return realKey;
    }
    long generation = load.generation();
    return generation == 0
        ? "u" + load.part.global(user)
        : "u" + load.part.global(user) + "." + generation;
  }

  /** The user's key, for a service whose keys are of the type long. */
  public long keyNumber() {
    if (realKey != null
        && realKey.matches("-?[0-9]{1,19}")
        && new BigInteger(realKey).bitLength() < Long.SIZE) {
      return Long.parseLong(realKey);
    }
    return (load.generation() << 32) + load.part.global(user);
  }

  /** Whether a key is a user's of that load, or has been made from one. */
  static boolean isOfGeneration(String key, long generation) {
    return key.contains("." + generation)
        || (key.matches("[0-9]{1,19}")
            && new BigInteger(key).shiftRight(32).longValue() == generation);
  }

  /** The only source of randomness that keeps a run replayable. */
  public RandomGenerator random() {
    return random;
  }

  /** The scenario's {@code [workload]} table. */
  public Traffic traffic() {
    return load.scenario.workload();
  }

  /** Text with a length within {@code body_bytes}. It takes little room in a history. */
  public String body() {
    return Bodies.draw(random, bodyLength());
  }

  private int bodyLength() {
    int least = traffic().minBodyBytes();
    return least + random.nextInt(traffic().maxBodyBytes() - least + 1);
  }

  /**
   * The whole number that the workload's {@linkplain Workload#filler filler} last returned to this
   * client for this user, or 0 if none is remembered.
   */
  public long lastFilled() {
    if (seenUsers.length == 0) {
      seenUsers = new int[REMEMBERED_USERS];
      seenResults = new long[REMEMBERED_USERS];
    }
    return seenUsers[user % REMEMBERED_USERS] == user ? seenResults[user % REMEMBERED_USERS] : 0;
  }

  /** A call of one of the service's methods, with Java values for all its parameters. */
  public Call call(String method, @Nullable Object... arguments) {
    return load.encode(load.method(method), arguments);
  }

  /**
   * The same as {@code call(method, key(), body())}. The body is drawn straight into the command,
   * since its four copies on the usual way were most of what a load allocated.
   */
  Call callWithBody(String method) {
    int length = bodyLength();
    if (length > LONGEST_DIRECT_BYTES) {
      return call(method, key(), Bodies.draw(random, length));
    }
    TypedMethod typed = load.method(method);
    String key = key();
    byte[] empty = typed.encodeWith(head, key, "");
    head.clear();
    head.putRaw(empty, 0, empty.length - 1).putVar(length);
    byte[] command = new byte[head.length() + length];
    System.arraycopy(head.array(), 0, command, 0, head.length());
    return new Call(
        typed.signature(), key, command, Bodies.drawInto(random, command, head.length()));
  }

  Draw of(int partUser) {
    user = partUser;
    realKey = null;
    return this;
  }

  Draw of(String key) {
    realKey = key;
    return this;
  }

  /** Decodes nothing unless the workload has shown that it wants such results. */
  void remember(int partUser, Signature method, byte[] result) {
    if (seenUsers.length > 0) {
      long filled;
      try {
        filled = method.plainResult(result) instanceof Long number ? number : 0;
      } catch (ServiceException thrown) {
        filled = 0;
      }
      seenUsers[partUser % REMEMBERED_USERS] = partUser;
      seenResults[partUser % REMEMBERED_USERS] = filled;
    }
  }
}
