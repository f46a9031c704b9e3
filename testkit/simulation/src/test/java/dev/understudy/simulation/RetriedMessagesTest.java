package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.api.Key;
import dev.understudy.api.KeyState;
import dev.understudy.api.Outbox;
import dev.understudy.api.Read;
import dev.understudy.api.Write;
import dev.understudy.service.BoundService;
import dev.understudy.service.Services;
import dev.understudy.state.machine.ListFailed;
import dev.understudy.state.machine.ResolveFailed;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A failed message keeps its place among its sender's, however often it is retried. */
class RetriedMessagesTest {
  private static final BoundService BOXES = Services.bind(Boxes.class);

  private final HeapRig rig = new HeapRig(BOXES, BOXES);

  interface Box {
    @Write
    void send(@Key String key, int number);

    @Write
    void take(@Key String key, int number);

    @Write
    void accept(@Key String key, int least);

    @Read
    List<Integer> taken(@Key String key);
  }

  record Content(int least, List<Integer> taken) {}

  static final class Boxes implements Box, KeyState<Content> {
    private final Outbox<Box> outbox;
    private final List<Integer> taken = new ArrayList<>();
    private int least = Integer.MAX_VALUE;

    Boxes(Outbox<Box> outbox) {
      this.outbox = outbox;
    }

    @Override
    public void send(String key, int number) {
      outbox.send(box -> box.take("to", number));
    }

    @Override
    public void take(String key, int number) {
      if (number < least) {
        throw new IllegalArgumentException("too small");
      }
      taken.add(number);
    }

    @Override
    public void accept(String key, int newLeast) {
      least = newLeast;
    }

    @Override
    public List<Integer> taken(String key) {
      return taken;
    }

    @Override
    public Content save() {
      return new Content(least, taken);
    }

    @Override
    public void load(Content saved) {
      least = saved.least;
      taken.addAll(saved.taken);
    }
  }

  @AfterEach
  void close() {
    rig.close();
  }

  private void send(String from, int first, int last) {
    IntStream.rangeClosed(first, last).forEach(number -> rig.call("send", from, number));
    rig.run(1);
  }

  private List<ListFailed.Failed> failed() {
    return ListFailed.RESULT.fromBytes(rig.operate(0, new ListFailed(new byte[0]), false));
  }

  private void resolve(List<ListFailed.Failed> calls, boolean retries) {
    rig.operate(0, new ResolveFailed(calls, retries), true);
    rig.run(2);
  }

  @Test
  void thoseThatFailAgainStayAheadOfNewerFailures() {
    send("ann", 1, 3);
    List<ListFailed.Failed> early = failed();
    send("ann", 4, 5);
    resolve(early, true);
    rig.restartAll(BOXES);
    assertEquals(5, rig.status().laterCalls().failed());

    rig.call("accept", "to", 0);
    resolve(failed(), true);

    assertEquals(List.of(1, 2, 3, 4, 5), rig.call("taken", "to"));
  }

  @Test
  void aRetryStopsAtEachSendersFirstThatFailsAgainUntilThatIsDiscarded() {
    send("ann", 1, 3);
    send("bob", 7, 7);
    rig.call("accept", "to", 2);

    resolve(failed(), true);
    assertEquals(List.of(7), rig.call("taken", "to"));
    assertTrue(failed().get(0).timer().failure().contains("too small"));
    assertTrue(failed().get(2).timer().failure().contains("earlier message"));
    send("ann", 9, 9);
    resolve(failed().subList(0, 1), false);
    resolve(failed(), true);

    assertEquals(List.of(7, 9, 2, 3), rig.call("taken", "to"));
    assertEquals(List.of(), failed());
  }
}
