package dev.understudy.remote;

import dev.understudy.client.Outcome;
import dev.understudy.client.RequestId;
import dev.understudy.service.schema.Schema;
import dev.understudy.service.schema.Signature;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A method of which the cluster lacked a part, and may get that with another type than the client
 * has. No part is sent or read before it has been compared with the key's primary's, which needs no
 * manager.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Each stage passes its failure on itself.
final class EarlyMethod {
  private final Connection cluster;
  private final Signature own;
  private final Function<byte[], @Nullable Object> decoder;
  private volatile boolean isEnabled;

  EarlyMethod(Connection cluster, Signature own, Function<byte[], @Nullable Object> decoder) {
    this.cluster = cluster;
    this.own = own;
    this.decoder = decoder;
  }

  static boolean isAllIn(Schema schema, Signature own) {
    Signature theirs = schema.counterpart(own);
    return theirs != null && theirs.hasAllOf(own);
  }

  /** Null if both read alike all that both have. */
  static @Nullable String mismatch(Schema schema, Signature own) {
    Signature theirs = schema.counterpart(own);
    return theirs == null || theirs.agreesWith(own)
        ? null
        : "the cluster has '%s', which is incompatible with '%s'".formatted(theirs, own);
  }

  static CallFailedException unreadable(Signature method, @Nullable String why) {
    return new CallFailedException(
        method.write() ? Outcome.UNKNOWN : Outcome.REFUSED,
        "this client's version cannot read the result: " + why);
  }

  /** Whether every node has all of it, so that its calls need no more questions. */
  boolean isEnabled() {
    return isEnabled;
  }

  CompletableFuture<?> call(@Nullable RequestId id, String key, byte[] command) {
    Call call = new Call(id, key, command);
    cluster
        .submitAfter(question(key, call::beforeSending), call.submission)
        .whenComplete(call::onDone);
    return call.future;
  }

  private Submission<?> question(String key, Consumer<Schema> ifAgreed) {
    return new Submission<>(
        false,
        null,
        key,
        Schema.question(),
        answer -> {
          Schema atPrimary = Schema.decode(answer);
          refuseFor(mismatch(atPrimary, own));
          if (isAllIn(atPrimary, own) && isAllIn(cluster.schema(), own)) {
            isEnabled = true;
          } else if (isAllIn(atPrimary, own)) {
            cluster.runOnLoop(cluster.client()::refreshSchema);
          }
          ifAgreed.accept(atPrimary);
          return answer;
        });
  }

  private static void refuseFor(@Nullable String objection) {
    if (objection != null) {
      throw new CallFailedException(Outcome.REFUSED, objection);
    }
  }

  /** After a failover, it may run in another version than the one that was asked before it. */
  private final class Call {
    final CompletableFuture<@Nullable Object> future = new CompletableFuture<>();
    final Submission<byte[]> submission;

    private final String key;
    private final byte[] command;
    private @Nullable Signature compared;

    Call(@Nullable RequestId id, String key, byte[] command) {
      this.key = key;
      this.command = command;
      submission = new Submission<>(own.write(), id, key, command, Function.identity());
    }

    void beforeSending(Schema atPrimary) {
      compared = atPrimary.counterpart(own);
      refuseFor(atPrimary.objectionTo(command, own.write()));
    }

    void onDone(byte[] result, @Nullable Throwable failure) {
      if (failure != null) {
        future.completeExceptionally(failure);
      } else if (mayRead(result)) {
        finish(result, null);
      } else {
        cluster
            .submitWithin(submission, question(key, later -> compared = later.counterpart(own)))
            .whenComplete((answer, unanswered) -> finish(result, unanswered));
      }
    }

    private boolean mayRead(byte[] result) {
      return compared != null && (compared.hasAllOf(own) || compared.knowsAllOf(result));
    }

    private void finish(byte[] result, @Nullable Throwable unanswered) {
      try {
        if (unanswered != null) {
          throw unreadable(own, Connection.reasonIn(unanswered));
        } else if (!mayRead(result)) {
          throw unreadable(own, "it has parts of a version that its primary does not run");
        }
        future.complete(decoder.apply(result));
      } catch (RuntimeException | Error thrown) {
        future.completeExceptionally(thrown);
      }
    }
  }
}
