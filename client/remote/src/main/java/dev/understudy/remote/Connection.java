package dev.understudy.remote;

import dev.understudy.api.Cursor;
import dev.understudy.client.Client;
import dev.understudy.client.ClientSettings;
import dev.understudy.client.Outcome;
import dev.understudy.client.RequestId;
import dev.understudy.client.groups.GroupAdmin;
import dev.understudy.env.Address;
import dev.understudy.protocol.CallMessage;
import dev.understudy.protocol.TraceContext;
import dev.understudy.runtime.Preloader;
import dev.understudy.runtime.RealEnvironment;
import dev.understudy.runtime.RuntimeOptions;
import dev.understudy.runtime.Security;
import dev.understudy.service.schema.Schema;
import dev.understudy.service.schema.Signature;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What is behind a {@link Cluster}. The gateway and the commands use it directly, for calls that
 * are already encoded. It is not part of the public API.
 */
public final class Connection implements AutoCloseable {
  private static final long CONNECT_NANOS = Duration.ofSeconds(15).toNanos();
  private static final long CHECK_TIME_NANOS = Duration.ofSeconds(4).toNanos();
  private static final Duration LONGEST_SPIN = Duration.ofSeconds(1);

  /** Answers must get their turn on the loop however fast calls come. */
  private static final int CALLS_PER_TURN = 1024;

  private final Allowance allowance;
  private final RealEnvironment env;
  private final Client client;
  private final CompletableFuture<Boolean> ready = new CompletableFuture<>();
  private final CompletableFuture<String> stopped = new CompletableFuture<>();
  private final Queue<Submission<?>> submitted = new ConcurrentLinkedQueue<>();
  private final Queue<Errand> errands = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean startDue = new AtomicBoolean();
  private final Runnable startSubmitted = this::startSubmitted;
  private final AtomicBoolean callerSpins = new AtomicBoolean();
  private volatile long spinNanos;
  private volatile Supplier<@Nullable String> traceparent = () -> null;
  private boolean stopping;
  private byte[] schemaBytes = new byte[0];
  private @Nullable Schema schema;

  private record Errand(CompletableFuture<?> future, Runnable task) {
    void run() {
      try {
        task.run();
      } catch (RuntimeException bad) {
        future.completeExceptionally(bad);
      }
    }
  }

  /**
   * Connects, and waits up to 15 seconds, or a call's time-out if that is less, for a manager.
   *
   * @throws CallFailedException if none answers
   */
  public static Connection connect(
      List<Address> managers, Security security, ClientSettings settings) {
    if (managers.isEmpty()) {
      throw new IllegalArgumentException("a client needs the address of at least one manager");
    }
    Connection connection = new Connection(managers, security, settings);
    long patience = Math.min(CONNECT_NANOS, settings.timeoutNanos());
    if (!connection.ready.completeOnTimeout(false, patience, TimeUnit.NANOSECONDS).join()) {
      String why = connection.onLoop(connection.client::whyNotReady);
      connection.close();
      throw new CallFailedException(Outcome.REFUSED, "cannot reach the cluster: " + why);
    }
    return connection;
  }

  private Connection(List<Address> managers, Security security, ClientSettings settings) {
    allowance = new Allowance(settings);
    Preloader.loadPackagesOf(Client.class, CallMessage.class);
    env = RealEnvironment.start(RuntimeOptions.client("client", security, this::onFatal));
    client =
        env.call(() -> Client.start(env, managers, settings, () -> ready.complete(true))).join();
    env.execute(this::keepTime);
  }

  /** An id is dated without a round trip, so even an idle client must follow the clocks. */
  private void keepTime() {
    if (!stopping) {
      client.checkTime();
      env.schedule(CHECK_TIME_NANOS, this::keepTime);
    }
  }

  public <S> Remote<S> service(Class<S> type) {
    return new Remote<>(this, type);
  }

  /** For a tool that has no class for them. */
  public RemoteEvents<byte[]> encodedEvents() {
    return new RemoteEvents<>(this, EventDecoder.leavingEncoded(this));
  }

  /** See {@link dev.understudy.client.Watches#outset}. */
  public Cursor outset() {
    return onLoop(() -> client.watches().outset());
  }

  int partitions() {
    return onLoop(client::partitions);
  }

  /** Starts something with a {@link GroupAdmin}, which ends in one of the two ways. */
  @FunctionalInterface
  public interface GroupTask<T> {
    void start(GroupAdmin admin, Consumer<T> then, Consumer<String> failed);
  }

  /** Waits for such a task. It throws {@link CallFailedException} if that fails. */
  public <T> T awaitGroups(GroupTask<T> task) {
    checkMayBlock();
    CompletableFuture<T> result = new CompletableFuture<>();
    Consumer<String> failed =
        reason -> result.completeExceptionally(new CallFailedException(Outcome.REFUSED, reason));
    startFor(result, () -> task.start(client.groups().admin, result::complete, failed));
    try {
      return result.join();
    } catch (CompletionException failure) {
      throw failure.getCause() instanceof RuntimeException cause ? cause : failure;
    }
  }

  /** A stopped loop drops the task. */
  void runOnLoop(Runnable task) {
    if (env.inLoop()) {
      task.run();
    } else {
      env.execute(task);
    }
  }

  /** Runs a task on the loop that will settle a future. That fails if it throws or cannot run. */
  void startFor(CompletableFuture<?> future, Runnable task) {
    if (env.inLoop() && !stopping) {
      new Errand(future, task).run();
    } else {
      startLaterFor(future, task);
    }
  }

  /** The same, but never within the running task. */
  void startLaterFor(CompletableFuture<?> future, Runnable task) {
    errands.add(new Errand(future, task));
    env.execute(
        () -> {
          Errand next = stopping ? null : errands.poll();
          if (next != null) {
            next.run();
          }
        });
    if (stopped.isDone()) {
      refuseSubmitted();
    }
  }

  void spinFor(Duration time) {
    if (time.isNegative() || time.compareTo(LONGEST_SPIN) > 0) {
      throw new IllegalArgumentException("the time to spin must be from 0 to 1 s");
    }
    spinNanos = time.toNanos();
    env.setSpin(time.toNanos());
  }

  /** Makes a call and waits for it. */
  @Nullable Object await(Supplier<CompletableFuture<?>> call)
      throws InterruptedException, ExecutionException {
    checkMayBlock();
    CompletableFuture<?> result = call.get();
    spinUntilDone(result);
    return result.get();
  }

  /** Waits briefly for a call without sleeping, if that is wanted and no other caller does so. */
  private void spinUntilDone(Future<?> call) {
    if (spinNanos > 0 && callerSpins.compareAndSet(false, true)) {
      long until = System.nanoTime() + spinNanos;
      while (!call.isDone() && System.nanoTime() < until) {
        Thread.onSpinWait();
      }
      callerSpins.set(false);
    }
  }

  /** What every node can run, as last heard. */
  public Schema schema() {
    return onLoop(this::decodedSchema);
  }

  private Schema decodedSchema() {
    if (schema == null || !Arrays.equals(schemaBytes, client.schema())) {
      schemaBytes = client.schema();
      schema = Schema.decode(schemaBytes);
    }
    return schema;
  }

  /** Asks for the schema again. The task runs on the loop once a manager has answered. */
  public void refreshSchema(Runnable answered) {
    env.execute(() -> client.refreshSchema(answered));
  }

  /** Empty if no manager that is up to date answers soon, and on the loop, which cannot wait. */
  public Optional<Schema> freshSchema() {
    CompletableFuture<Optional<Schema>> answer = schemaAtManagers();
    return env.inLoop() ? Optional.empty() : answer.join();
  }

  /** Empty if no manager that is up to date answers soon. */
  CompletableFuture<Optional<Schema>> schemaAtManagers() {
    CompletableFuture<Optional<Schema>> answer = new CompletableFuture<>();
    refreshSchema(() -> answer.complete(Optional.of(decodedSchema())));
    return answer.completeOnTimeout(Optional.empty(), 3, TimeUnit.SECONDS);
  }

  /**
   * Asks a key's primary for a version of the method that knows all of a result, which needs no
   * manager. The future never fails, and is empty if the node does not answer or has no such one.
   */
  public CompletableFuture<Optional<Signature>> askPrimaryAbout(
      Signature method, String key, byte[] result) {
    return schemaAtPrimaryOf(key)
        .thenApply(
            own -> Optional.ofNullable(own.counterpart(method)).filter(it -> it.knowsAllOf(result)))
        .exceptionally(unanswered -> Optional.empty());
  }

  /** That of the code which the key's primary has, which may not be enabled yet. */
  public CompletableFuture<Schema> schemaAtPrimaryOf(String key) {
    return submit(new Submission<>(false, null, key, Schema.question(), Schema::decode));
  }

  public RequestId newId() {
    return onLoop(client::newId);
  }

  /**
   * Calls a method of {@link #schema} with an encoded command. The future gives the encoded result,
   * or fails with {@link CallFailedException}.
   *
   * @param id for a write that may be retried by other means; a read ignores it
   */
  public CompletableFuture<byte[]> call(Signature method, byte[] command, @Nullable RequestId id) {
    return submit(
        new Submission<>(method.write(), id, method.key(command), command, Function.identity()));
  }

  /** The client's loop, for servers that share its thread. */
  public RealEnvironment environment() {
    return env;
  }

  /** The client itself, for use only on that loop. */
  public Client client() {
    return client;
  }

  /** Completes, with the reason, once the client has been closed or has failed. */
  public CompletableFuture<String> stopped() {
    return stopped.copy();
  }

  /** The caller's thread runs none of the client's code, which an error of its own could break. */
  <R> CompletableFuture<R> submit(Submission<R> call) {
    return admit(call) ? start(call) : call.future();
  }

  void traceWith(Supplier<@Nullable String> ofCallingThread) {
    traceparent = ofCallingThread;
  }

  private boolean admit(Submission<?> call) {
    String header = traceparent.get();
    call.setTrace(header == null ? null : TraceContext.parse(header));
    return call.admit(allowance, env.nanos());
  }

  /** The call counts, and its time runs, while it waits for the check. */
  <R> CompletableFuture<R> submitAfter(Submission<?> check, Submission<R> call) {
    if (admit(call)) {
      var unused =
          submit(check)
              .whenComplete(
                  (agreed, why) -> {
                    if (why == null) {
                      var unusedToo = start(call);
                    } else {
                      call.refuse(reasonIn(why));
                    }
                  });
    }
    return call.future();
  }

  /** For a question about a call's result, which has only what is left of that call's time. */
  <R> CompletableFuture<R> submitWithin(Submission<?> call, Submission<R> question) {
    return question.admit(allowance, call.madeNanos()) ? start(question) : question.future();
  }

  static String reasonIn(Throwable failure) {
    return failure instanceof CallFailedException failed ? failed.reason() : failure.toString();
  }

  private <R> CompletableFuture<R> start(Submission<R> call) {
    if (env.inLoop() && !stopping) {
      call.startOn(client);
    } else {
      submitted.add(call);
      if (!startDue.get()) {
        wakeLoop();
      }
      if (stopped.isDone()) {
        refuseSubmitted();
      }
    }
    return call.future();
  }

  private void wakeLoop() {
    StackRoom.require();
    if (startDue.compareAndSet(false, true)) {
      try {
        env.execute(startSubmitted);
      } catch (OutOfMemoryError failed) {
        startDue.set(false);
        throw failed;
      }
    }
  }

  private void startSubmitted() {
    if (stopping) {
      // The closed client would refuse them in a later turn, which may never come.
      refuseSubmitted();
      return;
    }
    for (int i = 0; i < CALLS_PER_TURN; i++) {
      Submission<?> call = submitted.poll();
      if (call == null) {
        break;
      }
      call.startOn(client);
    }
    Submission<?> next = submitted.peek();
    allowance.setLoopBehind(
        next != null && env.nanos() - next.madeNanos() > client.patienceNanos());
    startDue.set(false);
    if (!submitted.isEmpty() && startDue.compareAndSet(false, true)) {
      env.schedule(0, startSubmitted);
    }
  }

  private void refuseSubmitted() {
    for (Submission<?> call = submitted.poll(); call != null; call = submitted.poll()) {
      call.refuse(stopped.join());
    }
    for (Errand next = errands.poll(); next != null; next = errands.poll()) {
      next.future.completeExceptionally(new CallFailedException(Outcome.REFUSED, stopped.join()));
    }
  }

  private void checkMayBlock() {
    if (env.inLoop()) {
      throw new IllegalStateException(
          "a blocking call on the client's own thread would never end: use an asynchronous call,"
              + " or chain with an Async method such as thenApplyAsync");
    }
  }

  <T> T onLoop(Supplier<T> task) {
    if (env.inLoop()) {
      return task.get();
    }
    StackRoom.require();
    CompletableFuture<T> result = env.call(task);
    CompletableFuture.anyOf(result, stopped).join();
    if (!result.isDone()) {
      throw new CallFailedException(Outcome.REFUSED, stopped.join());
    }
    return result.join();
  }

  private void onFatal(Throwable failure) {
    ready.complete(false);
    stop("the client failed: " + failure);
  }

  private boolean stop(String reason) {
    stopping = true;
    try {
      client.close();
    } finally {
      stopped.complete(reason);
      refuseSubmitted();
    }
    return true;
  }

  @Override
  public void close() {
    checkMayBlock();
    CompletableFuture.anyOf(env.call(() -> stop("the client is closed")), stopped).join();
    env.close();
  }
}
