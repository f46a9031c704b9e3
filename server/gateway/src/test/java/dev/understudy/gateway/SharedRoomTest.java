package dev.understudy.gateway;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What one connection holds of the gateway's memory must not fail another's commands. */
class SharedRoomTest extends GatewayFixture {
  SharedRoomTest() throws IOException {
    super(new StubCluster(Docs.class));
    cluster.remembersResults = true;
  }

  /** Teaches the gateway to expect small results, so that it starts many writes at once. */
  private void warmUp() throws IOException {
    echo();
    RespClient client = connect();
    for (int i = 0; i < 100; i++) {
      client.ask("DOCS.PUT d x");
    }
    cluster.script = cluster.calls::add;
  }

  /** Sends a write whose reply does not come, and then others that all start. */
  private List<StubCluster.Call> start(RespClient client, String name, int count) throws Exception {
    client.send(
        IntStream.range(0, count)
            .mapToObj(i -> "DOCS.PUT " + name + i + " x")
            .toArray(String[]::new));
    List<StubCluster.Call> calls = new ArrayList<>();
    while (calls.size() < count) {
      calls.add(cluster.nextCall());
    }
    return calls;
  }

  @Test
  void resultsThatOneConnectionHoldsGiveWayToAnothers() throws Exception {
    warmUp();
    List<StubCluster.Call> greedy = start(connect(), "greedy", 17);
    RespClient modest = connect();
    List<StubCluster.Call> own = start(modest, "modest", 2);
    String mebibyte = "r".repeat((1 << 20) - 8);
    greedy.subList(1, 17).forEach(call -> call.returns(mebibyte));
    own.get(1).returns("m".repeat(1000));
    own.get(0).returns("first");
    assertEquals(List.of("first", "m".repeat(1000)), modest.read(2));
  }

  @Test
  void writesThatWaitOnAKeyDoNotRunUntilThereIsRoomForTheirResults() throws Exception {
    warmUp();
    RespClient client = connect();
    client.send("DOCS.PUT first x" + "\nDOCS.PUT d x".repeat(40));
    StubCluster.Call first = cluster.nextCall();
    StubCluster.Call second = cluster.nextCall();
    String mebibyte = "r".repeat(1 << 20);
    cluster.script = call -> call.returns(call.arguments.contains("d") ? mebibyte : "");
    second.returns(mebibyte);
    // Each of these round trips leaves time for one more of the client's writes.
    RespClient other = connect();
    for (int i = 0; i < 200; i++) {
      other.ask("DOCS.PUT other x");
    }
    first.returns("first");
    assertEquals(40, Collections.frequency(client.read(41), mebibyte));
  }

  @Test
  void norDoThoseThatWaitOnSeveralKeys() throws Exception {
    warmUp();
    RespClient client = connect();
    String round =
        IntStream.range(0, 6)
            .mapToObj(key -> "\nDOCS.PUT d" + key + " large")
            .collect(Collectors.joining());
    client.send("DOCS.PUT first x" + round.repeat(10));
    StubCluster.Call first = cluster.nextCall();
    List<StubCluster.Call> leading = new ArrayList<>();
    while (leading.size() < 6) {
      leading.add(cluster.nextCall());
    }
    String mebibyte = "r".repeat(1 << 20);
    cluster.script = call -> call.returns(call.arguments.contains("large") ? mebibyte : "");
    leading.forEach(cluster.script);
    RespClient other = connect();
    for (int i = 0; i < 200; i++) {
      other.ask("DOCS.PUT other x");
    }
    first.returns("first");
    assertEquals(60, Collections.frequency(client.read(61), mebibyte));
  }

  @Test
  void writesThatStartTogetherAllKeepTheirUnexpectedlyLargeResults() throws Exception {
    warmUp();
    RespClient client = connect();
    List<StubCluster.Call> calls = start(client, "d", 20);
    String mebibyte = "r".repeat(1 << 20);
    Collections.reverse(calls);
    calls.forEach(call -> call.returns(mebibyte));
    assertEquals(20, Collections.frequency(client.read(20), mebibyte));
  }

  @Test
  void noOtherWriteConfirmsAResultThatHasYetToBeFetchedAgain() throws Exception {
    warmUp();
    RespClient client = connect();
    List<StubCluster.Call> calls = start(client, "d", 20);
    String mebibyte = "r".repeat(1 << 20);
    calls.subList(1, 20).forEach(call -> call.returns(mebibyte));
    calls.get(0).returns(mebibyte);
    echo();
    connect().ask("DOCS.PUT other x");

    assertEquals(20, Collections.frequency(client.read(20), mebibyte));
  }

  @Test
  void aKeptResultHoldsBackTheConfirmationOfOnlyAFewOthers() throws Exception {
    warmUp();
    String mebibyte = "r".repeat(1 << 20);
    List<StubCluster.Call> unread = start(connect(), "d", 20);
    unread.subList(1, 20).forEach(call -> call.returns(mebibyte));
    unread.get(0).returns(mebibyte);
    cluster.script = call -> call.returns("r".repeat(100_000));
    RespClient other = connect();
    for (int i = 0; i < 50; i++) {
      other.ask("DOCS.PUT other x");
    }

    assertEquals(1, cluster.unconfirmedResults());
  }

  @Test
  void connectionsThatFloodAreHeldToAShareAndKeepNobodyOut() throws Exception {
    warmUp();
    connect().sendRaw("DOCS.PUT a x\n".repeat(4095) + "DOCS.PUT last x\n");
    cluster.nextCall();
    assertEquals("last", cluster.nextCall().arguments.get(0));
    connect().sendRaw("DOCS.PUT b x\n".repeat(2047) + "DOCS.PUT last x\nDOCS.PUT beyond x\n");
    cluster.nextCall();
    assertEquals("last", cluster.nextCall().arguments.get(0));

    RespClient modest = connect();
    for (int i = 0; i < 3; i++) {
      StubCluster.Call call = start(modest, "modest", 1).get(0);
      assertEquals("modest0", call.arguments.get(0));
      call.returns("ran");
      assertEquals("ran", modest.read());
    }
  }

  @Test
  void commandsThatStayHalfSentGiveWayToOthers() throws Exception {
    echo();
    List<RespClient> stalled = List.of(connect(), connect(), connect(), connect());
    for (RespClient client : stalled) {
      client.sendRaw("PING\r\n*2\r\n$4\r\nECHO\r\n$4194000\r\nx");
      assertEquals("+PONG", client.read());
    }
    // A command counts as slow after a second.
    Thread.sleep(1500);
    String text = "x".repeat(5000);
    assertEquals("[d, " + text + "]", connect().ask("DOCS.PUT d " + text));
    // An error would let a library send the commands behind this one again without it.
    assertEquals(List.of(), stalled.get(0).readAll());
  }
}
