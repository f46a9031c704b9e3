package dev.understudy.runtime;

import static org.junit.jupiter.api.Assertions.assertFalse;

import java.util.List;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;

class ReadersTest {
  @Test
  void aWorkerDoesNotWaitForAReadThatHangs() {
    Readers readers = new Readers("reads-");
    Semaphore disk = new Semaphore(0);
    assertFalse(readers.runAll(List.<Runnable>of(() -> {}, disk::acquireUninterruptibly)));
    disk.release();
    readers.shutdown();
  }
}
