package dev.understudy.runtime.disk;

import static org.junit.jupiter.api.Assertions.assertFalse;

import java.util.List;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;

class ReadThreadsTest {
  @Test
  void aWorkerDoesNotWaitForAReadThatHangs() {
    ReadThreads readThreads = new ReadThreads("reads-");
    Semaphore disk = new Semaphore(0);
    assertFalse(readThreads.runAll(List.<Runnable>of(() -> {}, disk::acquireUninterruptibly)));
    disk.release();
    readThreads.shutdown();
  }
}
