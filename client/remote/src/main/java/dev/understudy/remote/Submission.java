package dev.understudy.remote;

import dev.understudy.client.Callback;
import dev.understudy.client.Client;
import dev.understudy.client.Outcome;
import dev.understudy.client.RequestId;
import dev.understudy.protocol.TraceContext;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A call on its way from any thread to the client's loop, and the future of its result. */
final class Submission<R> implements Callback {
  private final boolean write;
  private final @Nullable RequestId id;
  private final String key;
  private final byte[] command;
  private final Function<byte[], R> decoder;
  private final CompletableFuture<R> future = new CompletableFuture<>();
  private @Nullable Allowance allowance;
  private long madeNanos;
  private @Nullable TraceContext trace;

  Submission(
      boolean write,
      @Nullable RequestId id,
      String key,
      byte[] command,
      Function<byte[], R> decoder) {
    this.write = write;
    this.id = id;
    this.key = key;
    this.command = command;
    this.decoder = decoder;
  }

  CompletableFuture<R> future() {
    return future;
  }

  /** Starts its time, and counts it until it ends. Returns false if it had to be refused. */
  boolean admit(Allowance limits, long now) {
    if (!limits.take(command.length)) {
      refuse("the client has too many open calls");
      return false;
    }
    allowance = limits;
    madeNanos = now;
    return true;
  }

  void setTrace(@Nullable TraceContext sampled) {
    trace = sampled;
  }

  @Override
  public @Nullable TraceContext trace() {
    return trace;
  }

  long madeNanos() {
    return madeNanos;
  }

  void startOn(Client client) {
    client.start(write, id, key, command, this, madeNanos);
  }

  void refuse(String reason) {
    onDone(Outcome.REFUSED, reason.getBytes(StandardCharsets.UTF_8));
  }

  @Override
  public void onDone(Outcome outcome, byte[] body) {
    if (allowance != null) {
      allowance.giveBack(command.length);
    }
    if (outcome != Outcome.OK) {
      String reason = new String(body, StandardCharsets.UTF_8);
      // The caller may have used its own id before, in this process or another.
      Outcome told = write && id != null ? Outcome.UNKNOWN : outcome;
      future.completeExceptionally(new CallFailedException(told, reason, false));
      return;
    }
    try {
      future.complete(decoder.apply(body));
    } catch (RuntimeException | Error thrown) {
      // A record's constructor is the caller's code, and must fail only the caller.
      future.completeExceptionally(thrown);
    }
  }
}
