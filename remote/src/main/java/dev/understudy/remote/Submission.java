package dev.understudy.remote;

import dev.understudy.client.Callback;
import dev.understudy.client.Client;
import dev.understudy.client.Outcome;
import dev.understudy.client.RequestId;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A call on its way from any thread to the client's loop, and the future of its result. */
record Submission<R>(
    boolean write,
    @Nullable RequestId id,
    String key,
    byte[] command,
    Function<byte[], R> decoder,
    CompletableFuture<R> future)
    implements Callback {

  Submission(
      boolean write,
      @Nullable RequestId id,
      String key,
      byte[] command,
      Function<byte[], R> decoder) {
    this(write, id, key, command, decoder, new CompletableFuture<>());
  }

  void startOn(Client client) {
    if (!write) {
      client.read(key, command, this);
    } else if (id == null) {
      client.write(key, command, this);
    } else {
      client.write(id, key, command, this);
    }
  }

  void refuse(String reason) {
    future.completeExceptionally(new CallFailedException(Outcome.REFUSED, reason));
  }

  @Override
  public long warm() {
    return future.getNumberOfDependents();
  }

  @Override
  public void onDone(Outcome outcome, byte[] body) {
    if (outcome != Outcome.OK) {
      String reason = new String(body, StandardCharsets.UTF_8);
      future.completeExceptionally(new CallFailedException(outcome, reason));
      return;
    }
    try {
      future.complete(decoder.apply(body));
    } catch (RuntimeException thrown) {
      future.completeExceptionally(thrown);
    }
  }
}
