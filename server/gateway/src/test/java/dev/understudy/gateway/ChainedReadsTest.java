package dev.understudy.gateway;

import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.protocol.wire.Encoder;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** Reads among a key's writes are logged with their results, which may be large without warning. */
class ChainedReadsTest extends GatewayFixture {
  private static final int KEYS = 24;
  private static final int READS_A_KEY = 100;
  private static final String LARGE = "r".repeat(70_000);

  /** As many as one key may have open. */
  private static final int TOLERABLE = 128;

  private final AtomicInteger loggedReads = new AtomicInteger();
  private final AtomicInteger loggedLarge = new AtomicInteger();

  ChainedReadsTest() throws IOException {
    super(new StubCluster(Docs.class));
  }

  @Test
  void fewLargeOnesAreLoggedHoweverManyKeysThereAre() throws Exception {
    run(key -> true);
    assertTrue(loggedLarge.get() <= TOLERABLE, loggedLarge + " were logged");
  }

  @Test
  void smallOnesOnManyKeysStillDoNotWaitForEachWrite() throws Exception {
    run(key -> false);
    assertTrue(loggedReads.get() >= KEYS * (READS_A_KEY - 2), loggedReads + " were logged");
  }

  @Test
  void fewAreLoggedThatGrowLargeInTheMiddleOfAPipeline() throws Exception {
    Set<Object> keysRead = new HashSet<>();
    run(key -> !keysRead.add(key));
    assertTrue(loggedLarge.get() <= TOLERABLE, loggedLarge + " were logged");
  }

  private void run(Predicate<Object> returnsMuch) throws Exception {
    RespClient client = connect(cluster.startGateway(1 << 30));
    cluster.script = call -> answer(call, key -> false);
    for (int i = 0; i < 100; i++) {
      client.ask("DOCS.PUT d x");
      client.ask("DOCS.GET d");
    }
    cluster.script = cluster.calls::add;
    for (int key = 0; key < KEYS; key++) {
      client.sendRaw("DOCS.PUT d%d x\nDOCS.GET d%d\n".formatted(key, key).repeat(READS_A_KEY));
    }
    // Once this has come, the gateway has read all.
    client.send("DOCS.PUT last x");
    List<StubCluster.Call> first = new ArrayList<>();
    do {
      first.add(cluster.nextCall());
    } while (!first.get(first.size() - 1).arguments.contains("last"));
    cluster.script = call -> answer(call, returnsMuch);
    cluster.calls.drainTo(first);
    first.forEach(call -> answer(call, returnsMuch));
    client.read(2 * KEYS * READS_A_KEY + 1);
  }

  private synchronized void answer(StubCluster.Call call, Predicate<Object> returnsMuch) {
    if (call.arguments.size() > 1) {
      call.returns("");
      return;
    }
    boolean large = returnsMuch.test(call.arguments.get(0));
    if (call.idClient != 0) {
      loggedReads.incrementAndGet();
      loggedLarge.addAndGet(large ? 1 : 0);
    }
    String title = large ? LARGE : "t";
    call.returns(page -> page.putInt(new Encoder(16).putString(title).length()).putString(title));
  }
}
