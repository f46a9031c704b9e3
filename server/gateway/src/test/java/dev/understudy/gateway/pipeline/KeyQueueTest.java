package dev.understudy.gateway.pipeline;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.understudy.client.Chain;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class KeyQueueTest {
  private record Queued(boolean writes) implements KeyQueue.Member {
    @Override
    public boolean fitsInChain() {
      return true;
    }

    @Override
    public boolean mayStart() {
      return true;
    }
  }

  @Test
  void writesJoinOneThatExpectedThemButOnlyAFewBeforeItsResultIsKnown() {
    KeyQueue<Queued> queue = new KeyQueue<>();
    List<Queued> started = new ArrayList<>();
    for (int i = 0; i < 100; i++) {
      queue.add(new Queued(true));
      queue.start(true, Chain::ofOne, (command, chain) -> started.add(command));
    }
    assertEquals(8, started.size());

    queue.onWritten(10);
    queue.onDone(started.get(0));
    queue.start(true, Chain::ofOne, (command, chain) -> started.add(command));
    assertEquals(100, started.size());
  }
}
