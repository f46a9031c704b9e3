package dev.understudy.runtime.disk;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ReadThreadsTest {
  private static final int DEPTH = 64;

  @Test
  void readsThatHangDoNotHoldUpTheNext() throws InterruptedException {
    ReadThreads readThreads = new ReadThreads("reads-");
    Semaphore disk = new Semaphore(0);
    CountDownLatch begun = new CountDownLatch(DEPTH);
    for (int read = 0; read < DEPTH; read++) {
      readThreads.execute(
          () -> {
            begun.countDown();
            disk.acquireUninterruptibly();
          });
    }
    assertTrue(begun.await(1, TimeUnit.MINUTES));
    disk.release(DEPTH);
    readThreads.shutdown();
  }
}
