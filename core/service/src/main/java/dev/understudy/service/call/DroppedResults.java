package dev.understudy.service.call;

import dev.understudy.api.ServiceException;
import dev.understudy.protocol.Write;
import dev.understudy.service.StateMachine;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** The results of calls that the framework ended. */
public final class DroppedResults {
  /** What a {@link StateMachine} returns, as this very array, in place of too long a result. */
  static final byte[] OVERLONG =
      Results.threw(
          new IllegalStateException(
              "the result is too long: the limit is " + Write.MAX_COMMAND_BYTES + " bytes"));

  /** Why a write is dropped that would make its partition larger on a nearly full disk. */
  public static final String NO_SPACE =
      "would take more space, and a disk of its partition is nearly full";

  /** Why a call is dropped that needs a damaged block of the last copy. */
  public static final String LOST_ROWS = "needs rows that no running replica can read";

  /** Why a write is dropped that would undo an erasure. */
  public static final String ERASED =
      "its key has been erased since it was made; it changed nothing";

  private static final byte[] ANY = result("");
  private static final byte[] ANY_FOR_BACKLOG = forBacklog("");

  private DroppedResults() {}

  /** The result of a call whose changes were not kept. */
  public static byte[] result(String detail) {
    return Results.threw(ServiceException.DROPPED, detail);
  }

  /** The same for a write that would have added to a full backlog. */
  public static byte[] forBacklog(String detail) {
    return Results.threw(ServiceException.DROPPED_FOR_BACKLOG, detail);
  }

  /** Whether a result is one of those. Any bytes may be given, such as the framework's own. */
  public static boolean is(byte[] result) {
    return hasTypeOf(ANY, result) || isForBacklog(result);
  }

  public static boolean isForBacklog(byte[] result) {
    return hasTypeOf(ANY_FOR_BACKLOG, result);
  }

  private static boolean hasTypeOf(byte[] sample, byte[] result) {
    int length = Results.lengthWithoutMessage(sample);
    return result.length > length && Arrays.equals(result, 0, length, sample, 0, length);
  }

  /** Whether it is one for {@link #NO_SPACE}. */
  public static boolean isForSpace(byte[] result) {
    return isFor(NO_SPACE, result);
  }

  /** Whether it is one for {@link #LOST_ROWS}. */
  public static boolean isForLostRows(byte[] result) {
    return isFor(LOST_ROWS, result);
  }

  private static boolean isFor(String reason, byte[] result) {
    return is(result) && new String(result, StandardCharsets.UTF_8).contains(reason);
  }

  /** Whether what a {@link StateMachine} has just returned stands for too long a result. */
  public static boolean isOverlong(byte[] result) {
    return result == OVERLONG;
  }
}
