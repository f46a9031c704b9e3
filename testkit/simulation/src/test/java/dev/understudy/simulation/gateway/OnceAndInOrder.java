package dev.understudy.simulation.gateway;

import static org.junit.jupiter.api.Assertions.assertNull;

import dev.understudy.client.RequestId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Holds what a program sent and was told against an inbox as it is in the end. The order spans all
 * connections of a library that resends, and otherwise one connection.
 */
public final class OnceAndInOrder {
  private final Map<String, Long> ids = new HashMap<>();
  private final long idWindowMillis;
  private long latestId;
  private boolean wasLastLost;

  /** A command behind which no write may have taken effect. */
  private @Nullable Sent failed;

  private OnceAndInOrder(List<String> bodies, long idWindowMillis) {
    this.idWindowMillis = idWindowMillis;
    for (String body : bodies) {
      assertNull(ids.put(body, ids.size() + 1L), body + " was applied twice");
    }
  }

  /**
   * Throws at the first violation. The bodies are the user's whole inbox, oldest first.
   *
   * @param hasResult whether the partition has committed a result for the write of a body
   */
  public static void check(
      RedisProgram program,
      String user,
      List<String> bodies,
      long idWindowMillis,
      Predicate<String> hasResult) {
    OnceAndInOrder checker = new OnceAndInOrder(bodies, idWindowMillis);
    boolean resends = program.library != RedisProgram.Library.SENDS_ONCE;
    Socket socket = null;
    for (Sent command : program.made) {
      if (!command.words.contains(user)) {
        continue;
      }
      if (!resends && command.socket != socket) {
        socket = command.socket;
        checker.latestId = 0;
        checker.failed = null;
      }
      if (command.body == null) {
        checker.onRead(command);
      } else {
        checker.onWrite(command, checker.ids.get(command.body), hasResult);
      }
    }
  }

  private void onRead(Sent read) {
    if (read.result == null) {
      failed = read.error.equals("REFUSED") ? read : failed;
      return;
    }
    require(read.result >= latestId, read, "missed an earlier write");
    // One that was sent again may have seen later writes.
    latestId = read.copies == 1 ? read.result : latestId;
  }

  private void onWrite(Sent write, @Nullable Long id, Predicate<String> hasResult) {
    require(write.result == null || write.result.equals(id), write, "is stored as " + id);
    if (write.refusedForGoodMillis != 0) {
      require(id == null, write, "took effect");
      require(namesPredecessor(write), write, "follows none");
      long ageMillis =
          write.refusedForGoodMillis - RequestId.parse(write.words.get(3)).issuedMillis();
      require(wasLastLost || ageMillis >= idWindowMillis, write, "was in order");
    }
    require(
        id == null || !wasLastLost || !namesPredecessor(write),
        write,
        "ran without its predecessor");
    wasLastLost = id == null;
    if (id == null) {
      // The reply that said so may have been lost, and the id may have expired before the resend.
      boolean neverRuns =
          write.refusedForGoodMillis != 0
              || (namesPredecessor(write) && hasResult.test(write.body));
      boolean hasExpired = write.expired && !write.words.get(1).equals("NONE");
      failed = neverRuns || hasExpired ? failed : write;
      return;
    }
    require(!write.error.equals("REFUSED"), write, "took effect");
    require(failed == null, write, "took effect behind " + failed);
    require(id > latestId, write, "passed an earlier command");
    latestId = id;
  }

  private static boolean namesPredecessor(Sent write) {
    return write.words.get(2).equals("AFTER") && !write.words.get(3).equals("NONE");
  }

  private static void require(boolean holds, Sent command, String otherwise) {
    if (!holds) {
      throw new AssertionError(command + " " + otherwise);
    }
  }
}
