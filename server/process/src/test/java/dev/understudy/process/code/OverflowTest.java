package dev.understudy.process.code;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.protocol.CallMessage.Status;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A call overflows its stack between two changes of static fields, and its lock is free again. */
@Isolated
public class OverflowTest {
  public static final Semaphore UNLOCKED = new Semaphore(0);
  public static final Semaphore MAY_END = new Semaphore(0);

  private static final String SOURCE =
      """
      import dev.understudy.api.*;
      import java.util.concurrent.locks.*;
      interface Counts {
        @Read int move(@Key String lock);
        @Read int survive(@Key String key);
        @Read int total(@Key String key);
        @Read int linger(@Key String key);
      }
      class Stored implements Counts {
        static final int[] COUNTS = {1000, 0};
        static final Lock LOCK = new ReentrantLock();
        Stored(Store store) {}
        static int walk() { return 1 + walk(); }
        static void change() { COUNTS[0]--; walk(); COUNTS[1]++; }
        static synchronized void inMethod() { change(); }
        static void inBlock() { synchronized (COUNTS) { change(); } }
        static void inLock() { LOCK.lock(); try { change(); } finally { LOCK.unlock(); } }
        public int move(String lock) {
          try {
            if (lock.equals("method")) inMethod(); else if (lock.equals("block")) inBlock(); else inLock();
            return 0;
          } catch (StackOverflowError onItsWay) {
            %1$s.UNLOCKED.release();
            %1$s.MAY_END.acquireUninterruptibly();
            throw onItsWay;
          }
        }
        public int survive(String key) {
          try { synchronized (COUNTS) { return walk(); } } catch (Throwable tooDeep) { return ++COUNTS[1]; }
        }
        public int linger(String key) {
          %1$s.UNLOCKED.release();
          %1$s.MAY_END.acquireUninterruptibly();
          return 0;
        }
        public int total(String key) { return COUNTS[0] + COUNTS[1]; }
      }
      """
          .formatted(OverflowTest.class.getName());

  @TempDir private Path root;

  private HostedCode host() throws IOException {
    return new HostedCode(root, SOURCE, "Stored", Duration.ofDays(1));
  }

  @ParameterizedTest
  @ValueSource(strings = {"method", "block", "lock"})
  void noCallAnswersFromWhatItHasLeft(String lock) throws IOException {
    try (HostedCode node = host()) {
      CompletableFuture<Object> moved = node.send(0, "move", lock);
      UNLOCKED.acquireUninterruptibly();
      Object meanwhile = node.read(1, "total", "");
      MAY_END.release();

      assertEquals(Status.OVERLOADED, meanwhile);
      assertTrue(moved.join().toString().contains("overflowed its stack"));
      assertEquals(1000, node.read(1, "total", ""));
    }
  }

  @Test
  void oneThatCatchesTheErrorKeepsItsClassesAndNobodyWaitsForASlowBystander() throws IOException {
    try (HostedCode node = host()) {
      CompletableFuture<Object> slow = node.send(2, "linger", "");
      UNLOCKED.acquireUninterruptibly();
      List<Object> answers = List.of(node.read(0, "survive", ""), node.read(1, "survive", ""));
      MAY_END.release();

      assertEquals(List.of(1, 2), answers);
      assertEquals(0, slow.join());
    }
  }
}
