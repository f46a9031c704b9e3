package dev.understudy.runtime.disk;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.understudy.env.Space;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class SpaceMeterTest {
  private static final long DISK_BYTES = 1000;

  @Test
  void aDiskThatFillsAfterASlowListingIsListedAgain() throws Exception {
    AtomicLong used = new AtomicLong();
    InvocationHandler slowToList =
        (proxy, method, arguments) -> {
          if (method.getName().equals("freeBytes")) {
            return DISK_BYTES - used.get();
          }
          Thread.sleep(200);
          return used.get();
        };
    Storage storage =
        (Storage)
            Proxy.newProxyInstance(
                Storage.class.getClassLoader(), new Class<?>[] {Storage.class}, slowToList);
    ExecutorService thread = Executors.newSingleThreadExecutor();
    SpaceMeter meter = new SpaceMeter(storage, thread);
    try {
      for (long bytes : new long[] {0, 900}) {
        thread.submit(() -> used.set(bytes)).get();
        meter.space();
        thread.submit(() -> {}).get();
        assertEquals(new Space(bytes, DISK_BYTES - bytes), meter.space());
      }
    } finally {
      meter.close();
    }
  }
}
