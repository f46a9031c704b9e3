package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.emulator.Machine;
import dev.understudy.service.BoundService;
import dev.understudy.service.ForwardingMachine;
import dev.understudy.service.Service;
import dev.understudy.service.Services;
import dev.understudy.service.WrappedService;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A restart runs no write again. */
class HeapReplayTest {
  private static final BoundService COUNTERS = Services.bind(OwnServiceTest.HeapCounters.class);
  private static final long WRITE_NANOS = 15_000_000;
  private static final int KEYS = 200;
  private static final int ROUNDS = 20;

  private static Service slowOn(Machine node) {
    return new WrappedService(
        COUNTERS,
        store ->
            new ForwardingMachine(COUNTERS.open(store)) {
              @Override
              public byte[] write(byte[] command, long wallMillis, long seed) {
                node.blockWorker(WRITE_NANOS);
                return super.write(command, wallMillis, seed);
              }
            });
  }

  private static void restartAll(HeapRig rig) {
    rig.nodes.forEach(Machine::kill);
    for (int node = 0; node < 3; node++) {
      rig.start(node, slowOn(rig.nodes.get(node)));
    }
  }

  @Test
  void manyPartitionsWithAShortReplayEachServeSoonAfterARestart() {
    try (HeapRig rig = HeapRig.inPairs(COUNTERS, 64)) {
      restartAll(rig);
      for (int write = 0; write < ROUNDS * KEYS; write++) {
        rig.call("add", "k" + write % KEYS, 1);
      }

      restartAll(rig);
      List<CompletableFuture<Object>> answers =
          IntStream.range(0, KEYS).mapToObj(key -> rig.send("add", "k" + key, 0)).toList();
      rig.run(15);

      assertTrue(answers.stream().allMatch(CompletableFuture::isDone));
      answers.forEach(answer -> assertEquals((long) ROUNDS, answer.join()));
    }
  }
}
