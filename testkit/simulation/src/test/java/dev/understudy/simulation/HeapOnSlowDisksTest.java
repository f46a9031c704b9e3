package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.client.Chain;
import dev.understudy.client.Client;
import dev.understudy.client.Outcome;
import dev.understudy.env.Environment;
import dev.understudy.protocol.Condition;
import dev.understudy.service.BoundService;
import dev.understudy.service.Services;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a gateway can get out of one key of a heap service while every sync takes 0.8 s. */
class HeapOnSlowDisksTest {
  private static final BoundService TALLY = Services.bind(Tally.OnHeap.class);
  private static final Duration SYNC = Duration.ofMillis(800);
  private static final int COMMANDS = 20;

  @Test
  void commandsThatGoOneAtATimeCostOneCommitEach() {
    try (HeapRig rig = slowRig()) {
      long began = rig.nodes.get(0).trueNanos();
      for (long total = 1; total <= COMMANDS; total++) {
        assertEquals(total, rig.call("add", "key", 1));
      }
      double syncs = (rig.nodes.get(0).trueNanos() - began) / (double) SYNC.toNanos();
      // A commit may find a sync under way, and then takes two.
      assertTrue(syncs >= COMMANDS && syncs <= 2.2 * COMMANDS, syncs + " syncs");
    }
  }

  /** A chain is how a gateway keeps a key's commands in order without waiting for each. */
  @Test
  void pipelinedCommandsOnOneKeyAreAnsweredInTime() {
    try (HeapRig rig = slowRig()) {
      Environment env = rig.world.add("gateway").start();
      Client client = rig.connect(env);
      Chain chain = client.newChain();
      byte[] add = TALLY.contract().method("add").encode("key", 1);
      List<Outcome> outcomes = new ArrayList<>();
      for (int i = 0; i < COMMANDS; i++) {
        client.startIn(
            chain,
            Condition.NONE,
            true,
            null,
            "key",
            add,
            (ended, body) -> outcomes.add(ended),
            env.nanos());
      }
      rig.world.runFor(Story.LIMIT);
      assertEquals(Collections.nCopies(COMMANDS, Outcome.OK), outcomes);
    }
  }

  private static HeapRig slowRig() {
    HeapRig rig = new HeapRig(TALLY, TALLY);
    rig.nodes.forEach(node -> node.drive().slow(SYNC));
    rig.run(5);
    return rig;
  }
}
