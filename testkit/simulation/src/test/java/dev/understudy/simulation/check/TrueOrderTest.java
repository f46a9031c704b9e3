package dev.understudy.simulation.check;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.understudy.client.Outcome;
import dev.understudy.protocol.Write;
import dev.understudy.workload.history.Request;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A hot key's history cannot be decided without hints. */
class TrueOrderTest {
  @ParameterizedTest
  @ValueSource(ints = {100, 300})
  void aHotPartitionAmongManyHasAHintForEveryWrite(int partitions) {
    TrueOrder order = new TrueOrder(partitions);
    for (long number = 1; number <= 10_000; number++) {
      Write write = new Write(1, number, 1, 0, new byte[0]);
      order.onExecuted(7, write, number);
      String id = AcceptedLosses.idOf(write);
      Request sent = new Request(0, id, "append", "hot", List.of(), 0, 0, Outcome.OK, null, null);
      assertEquals(OptionalLong.of(number), order.tookEffectNanos(sent));
    }
  }
}
