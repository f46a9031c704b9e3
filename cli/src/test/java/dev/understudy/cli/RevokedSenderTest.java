package dev.understudy.cli;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;

import dev.understudy.api.Key;
import dev.understudy.api.Outbox;
import dev.understudy.api.Store;
import dev.understudy.api.Write;
import dev.understudy.state.calls.CallLimits;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The room that a dropped call took for its messages would be lost to all later writes. */
class RevokedSenderTest {
  private static final CompletableFuture<Boolean> DROPPED = new CompletableFuture<>();
  private static final CompletableFuture<Boolean> SENT = new CompletableFuture<>();

  private final RealPartitions rig = new RealPartitions(Sender.class);

  public interface Sending {
    @Write
    void send(@Key String key);
  }

  public static final class Sender implements Sending {
    private final Outbox<Sending> outbox;

    public Sender(Store store, Outbox<Sending> outbox) {
      this.outbox = outbox;
    }

    @Override
    public void send(String key) {
      DROPPED.join();
      try {
        outbox.send(other -> other.send("other"));
        SENT.complete(true);
      } finally {
        SENT.complete(false);
      }
    }
  }

  @Test
  void aDroppedCallCannotSend(@TempDir Path directory) throws Exception {
    rig.start(directory, false, new CallLimits(1_000_000_000, 1 << 20, 64 << 20));
    assertThrows(ExecutionException.class, () -> rig.write(0, "send").get(1, MINUTES));
    DROPPED.complete(true);

    assertFalse(SENT.get(1, MINUTES));
  }

  @AfterEach
  void stop() {
    rig.env.close();
  }
}
