package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.protocol.LaterCalls;
import dev.understudy.protocol.Partitioning;
import dev.understudy.service.BoundService;
import dev.understudy.service.Services;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Messages from one write to many partitions. */
class BundlesTest {
  private static final BoundService POST = Services.bind(Post.InAStore.class);
  private static final String FILLER = " " + "x".repeat(200_000);

  /** One for each partition that the node leads. */
  private static List<String> keysLedBy(HeapRig rig, int node, int partitions) {
    TreeMap<Integer, String> keys = new TreeMap<>();
    for (int number = 0; keys.size() < partitions; number++) {
      keys.putIfAbsent(Partitioning.partitionOf("k" + number, partitions), "k" + number);
    }
    keys.keySet().removeIf(partition -> rig.primaryOf(partition) != node);
    return List.copyOf(keys.values());
  }

  @Test
  void aParcelThatIsReadFromTheStoreDoesNotOvertakeOneInABundle() {
    try (HeapRig rig = new HeapRig(POST, POST, 6, 3)) {
      String from = keysLedBy(rig, 0, 6).get(0);
      String to = keysLedBy(rig, 1, 6).get(0);
      String other = keysLedBy(rig, 2, 6).get(0);
      List<CompletableFuture<Object>> sent =
          List.of(
              rig.send("send", from, Collections.nCopies(5, to), "long" + FILLER),
              rig.send("send", from, List.of(to, other), "bundled"),
              rig.send("send", from, List.of(to), "alone"));
      sent.forEach(rig::await);
      rig.world.runFor(Duration.ofMillis(400));
      List<String> expected = new ArrayList<>(Collections.nCopies(5, "long"));
      expected.addAll(List.of("bundled", "alone"));
      assertEquals(expected, rig.call("taken", to));
      assertEquals(List.of("bundled"), rig.call("taken", other));
    }
  }

  @Test
  void aNewPrimarySendsTheBundlesOfEarlierTermsFirst() {
    try (HeapRig rig = new HeapRig(POST, POST, 6, 1)) {
      String from = keysLedBy(rig, 0, 6).get(0);
      List<String> to = List.of(keysLedBy(rig, 1, 6).get(0), keysLedBy(rig, 2, 6).get(0));
      rig.nodes.get(1).kill();
      rig.call("send", from, to, "bundled");
      rig.call("send", from, to.subList(0, 1), "alone");
      rig.nodes.get(0).kill();
      rig.start(1, POST);
      rig.start(0, POST);
      rig.call("send", from, to, "later");
      rig.run(3);
      assertEquals(List.of("bundled", "alone", "later"), rig.call("taken", to.get(0)));
      assertEquals(List.of("bundled", "later"), rig.call("taken", to.get(1)));
      assertEquals(LaterCalls.NONE, rig.status().laterCalls());
    }
  }

  @Test
  void onlyWhatIsNotTakenStaysInTheOutbox() {
    try (HeapRig rig = new HeapRig(POST, POST, 60, 1)) {
      List<String> dead = keysLedBy(rig, 1, 60).subList(0, 3);
      List<String> all = new ArrayList<>(keysLedBy(rig, 2, 60));
      all.addAll(dead);
      rig.nodes.get(1).powerLoss();
      rig.call("send", keysLedBy(rig, 0, 60).get(0), all, "hello");
      rig.run(5);
      assertEquals(3, rig.status().laterCalls().waitingMessages());
      rig.start(1, POST);
      rig.run(5);
      all.forEach(key -> assertEquals(List.of("hello"), rig.call("taken", key)));
      assertEquals(LaterCalls.NONE, rig.status().laterCalls());
    }
  }

  /** No pair has more than one short message. */
  @Test
  void aLoopThatHasTooMuchWaitingRefusesOnlyTheSendersToThoseTargets() {
    int partitions = 900;
    try (HeapRig rig = new HeapRig(POST, POST, partitions, 1)) {
      List<String> senders = keysLedBy(rig, 0, partitions);
      List<String> dead = keysLedBy(rig, 1, partitions);
      String alive = keysLedBy(rig, 2, partitions).get(0);
      rig.nodes.get(1).powerLoss();
      IntStream.range(0, 230)
          .mapToObj(at -> rig.send("send", senders.get(at), dead, "hello"))
          .toList()
          .forEach(each -> assertEquals(dead.size(), rig.await(each)));
      rig.run(5);
      String fresh = senders.get(230);
      String refusal = String.valueOf(rig.call("send", fresh, dead.subList(0, 1), "more"));
      assertTrue(refusal.contains("its node's full backlog"), refusal);
      assertEquals(1, rig.call("send", fresh, List.of(alive), "more"));
      rig.start(1, POST);
      rig.run(15);
      assertEquals(1, rig.call("send", fresh, dead.subList(0, 1), "more"));
      rig.run(1);
      assertEquals(231, ((List<?>) rig.call("taken", dead.get(0))).size());
    }
  }
}
