package dev.understudy.runtime;

import static dev.understudy.runtime.Loops.next;
import static dev.understudy.runtime.Loops.on;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.env.Address;
import dev.understudy.env.Connection;
import dev.understudy.runtime.Loops.Heard;
import dev.understudy.runtime.net.Severable;
import java.util.concurrent.BlockingQueue;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the kernel says of a process that reads nothing, and of a machine that hears nothing. */
class AcknowledgementTest {
  private static final long WAIT_MILLIS = 400;

  @AutoClose private final Loops loops = new Loops();
  private final Address address = Loops.freeAddress();
  private final RealEnvironment server = loops.start(address);
  private final RealEnvironment client = loops.start((Address) null);
  private final Heard heard = new Heard();

  private record Ends(Connection dialled, Connection accepted) {}

  private Ends connect() throws InterruptedException {
    BlockingQueue<Connection> accepted = Loops.accept(server, heard);
    Connection dialled = client.call(() -> client.network().connect(address, new Heard())).join();
    on(client, () -> dialled.send(new byte[1], 1));
    next(heard.frames);
    return new Ends(dialled, next(accepted));
  }

  private long unacknowledgedAfter(Connection connection, int frames) throws InterruptedException {
    for (int i = 0; i < frames; i++) {
      on(client, () -> connection.send(new byte[100_000], 100_000));
    }
    Thread.sleep(WAIT_MILLIS);
    return client.call(connection::unacknowledgedNanos).join();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 300})
  void aProcessThatReadsNothingOwesNoAcknowledgementEvenWithAFullWindow(int frames)
      throws Exception {
    Ends ends = connect();
    on(server, () -> ends.accepted.setReading(false));
    assertEquals(0, unacknowledgedAfter(ends.dialled, frames));
  }

  @Test
  void aDeafMachineOwesOneUntilItHearsAgain() throws Exception {
    Ends ends = connect();
    on(server, () -> ((Severable) ends.accepted).setSevered(true));
    assertTrue(unacknowledgedAfter(ends.dialled, 1) > WAIT_MILLIS * 900_000);
    on(server, () -> ((Severable) ends.accepted).setSevered(false));
    next(heard.frames);
    assertEquals(0, unacknowledgedAfter(ends.dialled, 0));
  }
}
