package dev.understudy.process.code;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.marks.ExpectedToFail;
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
        @Read int totalInMap(@Key String key);
        @Read int moveInLib(@Key String key);
        @Read int totalInLib(@Key String key);
      }
      class Stored implements Counts {
        static final int[] COUNTS = {1000, 0};
        static final Lock LOCK = new ReentrantLock();
        static final java.util.Map<String, Integer> MAP = new java.util.concurrent.ConcurrentHashMap<>();
        Stored(Store store) {}
        static int walk() { return 1 + walk(); }
        static void change() { COUNTS[0]--; walk(); COUNTS[1]++; }
        static synchronized void inMethod() { change(); }
        static void inBlock() { synchronized (COUNTS) { change(); } }
        static void inLock() { LOCK.lock(); try { change(); } finally { LOCK.unlock(); } }
        static void inMap() { MAP.compute("", (k, v) -> { change(); return 0; }); }
        public int totalInMap(String key) { return MAP.compute("", (k, v) -> total(key)); }
        public int moveInLib(String key) { %1$s.InLib.move(Stored::walk); return 0; }
        public int totalInLib(String key) { return %1$s.InLib.total(); }
        public int move(String lock) {
          try {
            if (lock.equals("map")) inMap();
            else if (lock.equals("method")) inMethod(); else if (lock.equals("block")) inBlock(); else inLock();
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
  void norIfTheJdkHeldTheLock() throws IOException {
    try (HostedCode node = host()) {
      CompletableFuture<Object> moved = node.send(0, "move", "map");
      UNLOCKED.acquireUninterruptibly();
      Object meanwhile = node.read(1, "totalInMap", "");
      MAY_END.release();

      assertTrue(moved.join().toString().contains("overflowed its stack"));
      assertEquals(Status.OVERLOADED, meanwhile);
    }
  }

  /** A node finds it beside its own classes, as it does those in {@code lib/}. */
  public static final class InLib {
    private static final int[] COUNTS = {1000, 0};

    private InLib() {}

    public static synchronized int total() {
      return COUNTS[0] + COUNTS[1];
    }

    public static synchronized void move(Runnable midway) {
      COUNTS[0]--;
      midway.run();
      COUNTS[1]++;
    }
  }

  @Test
  @ExpectedToFail(value = "classes in lib/ are never loaded anew", with = "but was: <999>")
  void norIfTheFieldsAreOfAClassInLib() throws IOException {
    try (HostedCode node = host()) {
      assertTrue(node.read(0, "moveInLib", "").toString().contains("overflowed its stack"));

      assertEquals(1000, node.read(1, "totalInLib", ""));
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
