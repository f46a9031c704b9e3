package dev.understudy.gateway;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class PlannedStopTest extends GatewayFixture {
  PlannedStopTest() throws IOException {
    super(new StubCluster(Docs.class));
  }

  @Test
  void aClientThatReadsOnlyAfterWritingGetsEveryReply() throws Exception {
    RespClient loader = connect();
    String reply = "r".repeat(100);
    for (int i = 0; i < 200; i++) {
      loader.send("DOCS.PUT d" + i + " x");
      cluster.nextCall().returns(reply);
    }
    CompletableFuture<Boolean> stop = stop(Duration.ofMinutes(1));
    // The pauses are longer than the silence after which a connection is closed.
    for (int i = 0; i < 2; i++) {
      Thread.sleep(1500);
      loader.send("PING");
    }
    List<String> replies = loader.readAll();
    assertEquals(200, Collections.frequency(replies, reply));
    assertFalse(replies.contains("reset"));
    assertTrue(stop.join());
  }

  @Test
  void anIdleClientDoesNotHoldUpTheStop() throws Exception {
    assertEquals("+PONG", connect().ask("PING"));
    assertTrue(gateway.drain(Duration.ofSeconds(30)));
  }

  @Test
  void aLongQueueOnOneKeyIsRefusedInsteadOfOutlastingTheStop() throws Exception {
    RespClient client = connect();
    client.send("DOCS.PUT first x", "DOCS.PUT d 1", "DOCS.PUT d 2");
    StubCluster.Call first = cluster.nextCall();
    StubCluster.Call open = cluster.nextCall();
    CompletableFuture<Boolean> stop = stop(Duration.ofMinutes(1));
    Thread.sleep(5000);
    echo();
    first.returns("first");
    open.returns("one");
    assertEquals(List.of("first", "one", "-REFUSED the gateway is stopping"), client.readAll());
    assertTrue(stop.join());
  }

  /** A library would send the unanswered one again, and it would run behind one that never did. */
  @Test
  void noFailureIsFollowedByACommandWithoutAReply() throws Exception {
    assertEquals(List.of("one"), repliesAtAStopBeside(withId("DOCS.PUT other x")));
  }

  /** That write has run and lost its reply, so the end is not orderly. */
  @Test
  void norBesideAWriteWithoutAnId() throws Exception {
    assertEquals(List.of("one", "reset"), repliesAtAStopBeside("DOCS.PUT other x"));
  }

  private List<String> repliesAtAStopBeside(String other) throws Exception {
    return repliesAtAStop(
        withId("DOCS.PUT d 1"), withId("DOCS.PUT d 2"), other, withId("DOCS.PUT d 3"));
  }

  @Test
  void aSenderWithoutIdsLosesNoReplyWithAFailure() throws Exception {
    assertEquals(
        List.of("one", "-REFUSED the gateway is stopping", "ran"),
        repliesAtAStop("DOCS.PUT d 1", "DOCS.PUT d 2", "DOCS.PUT other x", "DOCS.PUT d 3"));
  }

  private List<String> repliesAtAStop(String slow, String queued, String other, String late)
      throws Exception {
    RespClient client = connect();
    client.send(slow, queued, other);
    StubCluster.Call open = cluster.nextCall();
    cluster.nextCall().returns("ran");
    CompletableFuture<Boolean> stop = stop(Duration.ofMinutes(1));
    Thread.sleep(5000);
    client.send(late);
    Thread.sleep(500);
    open.returns("one");
    List<String> replies = client.readAll();
    assertTrue(stop.join());
    return replies;
  }

  @Test
  void aResetLeavesTimeToReadTheRepliesBeforeIt() throws Exception {
    RespClient client = connect();
    client.send(withId("DOCS.PUT first x"), "DOCS.PUT d 1", "QUIT", withId("DOCS.PUT d 2"));
    StubCluster.Call first = cluster.nextCall();
    cluster.nextCall().refuse();
    String longerThanTheClientsBuffer = "r".repeat(12_000);
    first.returns(longerThanTheClientsBuffer);
    Thread.sleep(300);
    assertEquals(List.of(longerThanTheClientsBuffer, "reset"), client.readAll());
  }

  private static String withId(String write) {
    return write + " ID " + RespClient.newId() + " AFTER NONE";
  }

  @Test
  void commandsBehindAFailureThatWasToldAreRefusedAndNotDropped() throws Exception {
    RespClient client = connect();
    client.send("DOCS.PUT d 1", "DOCS.PUT other x");
    cluster.nextCall().refuse();
    StubCluster.Call open = cluster.nextCall();
    assertStarts("-REFUSED", client.read());
    CompletableFuture<Boolean> stop = stop(Duration.ofMinutes(1));
    Thread.sleep(500);
    client.send("DOCS.PUT d 2");
    Thread.sleep(500);
    open.returns("ran");
    assertEquals("ran", client.read());
    assertStarts("-REFUSED", client.read());
    assertTrue(stop.join());
  }

  @Test
  void aConnectionThatIsStillOwedAReplyDoesNotEndInOrder() throws Exception {
    RespClient client = connect();
    client.send("DOCS.PUT d x");
    cluster.nextCall();
    assertFalse(gateway.drain(Duration.ZERO));
    gateway.close();
    assertEquals(List.of("reset"), client.readAll());
  }

  private CompletableFuture<Boolean> stop(Duration limit) {
    return CompletableFuture.supplyAsync(
        () -> gateway.drain(limit), task -> new Thread(task).start());
  }
}
