package dev.understudy.runtime.net;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.net.InetAddress;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HostNamesTest {
  private static final InetAddress HOST = InetAddress.getLoopbackAddress();

  @Test
  void aNameThatHangsHoldsUpNoOtherHowEverOftenItIsDialled() {
    CompletableFuture<InetAddress> late = new CompletableFuture<>();
    HostNames names = new HostNames(host -> host.equals("stuck") ? late.join() : HOST, () -> 0);
    for (int i = 0; i < 1000; i++) {
      assertFalse(names.lookUp("stuck").isDone());
    }
    assertEquals(HOST, names.lookUp("other").join().orElseThrow());
    late.complete(HOST);
    assertEquals(HOST, names.lookUp("stuck").join().orElseThrow());
  }

  @Test
  void noSpellingIsAskedForAgainWhileTheJvmRemembersIt() {
    Set<String> asked = ConcurrentHashMap.newKeySet();
    AtomicLong nanos = new AtomicLong();
    HostNames names =
        new HostNames(
            host -> {
              assertTrue(host.equalsIgnoreCase("n-1.Test") && asked.add(host), host);
              return HOST;
            },
            nanos::get);
    for (int second = 0; second <= 31; second++) {
      nanos.set(second * 1_000_000_000L);
      assertEquals(HOST, names.lookUp("n-1.Test").join().orElseThrow());
    }
  }
}
