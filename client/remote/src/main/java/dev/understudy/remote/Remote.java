package dev.understudy.remote;

import dev.understudy.client.Outcome;
import dev.understudy.client.RequestId;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.protocol.wire.MalformedException;
import dev.understudy.service.Contract;
import dev.understudy.service.Schema;
import dev.understudy.service.Signature;
import dev.understudy.service.TypedMethod;
import java.lang.reflect.Array;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The typed client of a service, for any number of threads.
 *
 * <pre>{@code
 * Remote<Inbox> inbox = cluster.service(Inbox.class);
 * long id = inbox.blocking().append("alice", "hi");
 * CompletableFuture<Integer> unread = inbox.async(each -> each.unread("alice"));
 * }</pre>
 *
 * <p>A call fails with {@link ServiceException} if the method threw, and with {@link
 * CallFailedException} if no answer came. Calls that are open together may take effect in any
 * order.
 */
@SuppressWarnings("ThreadLocalUsage") // A recorder is for one service.
public final class Remote<S> {
  private final Connection cluster;
  private final Class<S> type;
  private final Map<Method, Stub> stubs = new HashMap<>();
  private final ThreadLocal<Recorder<S>> recorders = new ThreadLocal<>();
  private final S blocking;

  /** Methods of which the cluster lacked a part. It may get that with another type than here. */
  private final Set<Stub> unchecked = new CopyOnWriteArraySet<>();

  /** A method, and the value that stands for its result while a call is recorded. */
  private record Stub(
      TypedMethod method,
      Function<byte[], @Nullable Object> decoder,
      @Nullable Object placeholder) {
    boolean isVoid() {
      return method.javaMethod().getReturnType() == void.class;
    }

    Submission<?> submission(@Nullable RequestId id, String key, byte[] command) {
      return new Submission<>(method.signature().write(), id, key, command, decoder);
    }
  }

  Remote(Connection cluster, Class<S> type) {
    this.cluster = cluster;
    this.type = type;
    Contract contract = Contract.of(type);
    Schema hosted = cluster.schema();
    if (!hosted.name().equals(type.getSimpleName())) {
      throw new IllegalArgumentException(
          "the cluster hosts " + hosted.name() + ", not " + type.getSimpleName());
    }
    for (TypedMethod method : contract.methods()) {
      Signature theirs = hosted.counterpart(method.signature());
      if (theirs != null && !theirs.agreesWith(method.signature())) {
        throw new IllegalArgumentException(mismatch(theirs, method));
      }
      Class<?> result = method.javaMethod().getReturnType();
      Object placeholder = result == void.class ? null : Array.get(Array.newInstance(result, 1), 0);
      TypedMethod sent = hosted.takesStatedResults() ? method.statingItsResults() : method;
      Stub stub = new Stub(sent, body -> decode(method, body), placeholder);
      stubs.put(method.javaMethod(), stub);
      if (!hasAllOf(hosted, method.signature())) {
        unchecked.add(stub);
      }
    }
    blocking = proxy(type, new Blocking(null));
  }

  private static boolean hasAllOf(Schema schema, Signature own) {
    Signature theirs = schema.counterpart(own);
    return theirs != null && theirs.hasAllOf(own);
  }

  private static String mismatch(Signature theirs, TypedMethod own) {
    return "the cluster has '%s', which is incompatible with '%s'"
        .formatted(theirs, own.signature());
  }

  /** Asks the key's primary, which needs no manager. Only an enabled version ends the checks. */
  private Submission<?> checkOf(Stub stub, String key) {
    Signature own = stub.method().signature();
    return new Submission<>(
        false,
        null,
        key,
        Schema.question(),
        answer -> {
          Schema atPrimary = Schema.decode(answer);
          Signature theirs = atPrimary.counterpart(own);
          if (theirs != null && !theirs.agreesWith(own)) {
            throw new CallFailedException(Outcome.REFUSED, mismatch(theirs, stub.method()));
          } else if (hasAllOf(atPrimary, own) && hasAllOf(cluster.schema(), own)) {
            unchecked.remove(stub);
          } else if (hasAllOf(atPrimary, own)) {
            cluster.runOnLoop(cluster.client()::refreshSchema);
          }
          return answer;
        });
  }

  /** An earlier attempt under a caller's id may have run. */
  private static CallFailedException unsent(Throwable why, @Nullable RequestId id) {
    return new CallFailedException(
        id == null ? Outcome.REFUSED : Outcome.UNKNOWN, Connection.reasonIn(why));
  }

  private CompletableFuture<?> submit(Recorder<S> recorder, @Nullable RequestId id) {
    Stub stub = recorder.stub();
    String key = recorder.key;
    Submission<?> call = recorder.finish(id);
    return unchecked.contains(stub)
        ? cluster.submitAfter(checkOf(stub, key), call)
        : cluster.submit(call);
  }

  /** A write gets here only if it ran without saying what it can read, as under another's id. */
  private static @Nullable Object decode(TypedMethod method, byte[] result) {
    try {
      return method.decode(result);
    } catch (MalformedException unknown) {
      throw new CallFailedException(
          method.signature().write() ? Outcome.UNKNOWN : Outcome.REFUSED,
          "this client's version cannot read the result: " + unknown.getMessage());
    }
  }

  /** The service, with methods that wait for their answer. */
  public S blocking() {
    return blocking;
  }

  /** The service, for making one write under that id, or for retrying it. */
  public S blocking(RequestId id) {
    return proxy(type, new Blocking(id));
  }

  /**
   * Starts a call.
   *
   * @param call calls one method of the service, and returns its result untouched. It runs once,
   *     before there is a result.
   * @throws IllegalArgumentException if its code does anything else with the result
   */
  public <R> CompletableFuture<R> async(Function<S, R> call) {
    return async(null, call);
  }

  /** Starts a write under that id, or a retry of it. */
  @SuppressWarnings("unchecked")
  public <R> CompletableFuture<R> async(@Nullable RequestId id, Function<S, R> call) {
    Recorder<S> recorder = takeRecorder(call, ResultRule.RETURNED);
    if (call.apply(recorder.proxy) != null && recorder.stub().isVoid()) {
      throw misuse();
    }
    return (CompletableFuture<R>) submit(recorder, id);
  }

  /** Starts a call to a method whose result is void, or of no interest. */
  public CompletableFuture<?> asyncVoid(Consumer<S> call) {
    return asyncVoid(null, call);
  }

  /** Starts such a write under that id, or a retry of it. */
  public CompletableFuture<?> asyncVoid(@Nullable RequestId id, Consumer<S> call) {
    Recorder<S> recorder = takeRecorder(call, ResultRule.UNUSED);
    call.accept(recorder.proxy);
    return submit(recorder, id);
  }

  /** This thread's, unless an outer call is using it, or one that failed has left it unfinished. */
  private Recorder<S> takeRecorder(Object function, ResultRule rule) {
    Recorder<S> recorder = recorders.get();
    if (recorder == null || recorder.inUse) {
      recorder = new Recorder<>(type, stubs);
      recorders.set(recorder);
    }
    recorder.inUse = true;
    recorder.stub = null;
    recorder.function = function.getClass();
    recorder.rule = rule;
    return recorder;
  }

  private static <S> S proxy(Class<S> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }

  private static IllegalArgumentException misuse() {
    return new IllegalArgumentException(
        "the function must call exactly one method of the service, and return its result untouched");
  }

  /** Takes down one call after another. Its thread keeps it, so it must not refer to the client. */
  private static final class Recorder<S> implements InvocationHandler {
    private static final int KEPT_BYTES = 64 << 10;
    private static final byte[] NONE = {};

    final S proxy;
    private final Map<Method, Stub> stubs;
    private Encoder scratch = new Encoder(0);
    private boolean inUse;
    private Class<?> function = Object.class;
    private ResultRule rule = ResultRule.RETURNED;
    private @Nullable Stub stub;
    private String key = "";
    private byte[] command = NONE;

    Recorder(Class<S> type, Map<Method, Stub> stubs) {
      this.stubs = stubs;
      proxy = proxy(type, this);
    }

    Submission<?> finish(@Nullable RequestId id) {
      Submission<?> call = stub().submission(id, key, command);
      key = "";
      command = NONE;
      inUse = false;
      return call;
    }

    @Override
    public @Nullable Object invoke(Object self, Method method, Object[] given) {
      Stub called = stubs.get(method);
      if (stub != null || called == null) {
        throw misuse();
      } else if (!called.isVoid()) {
        rule.enforce(function);
      }
      // The function may change its arguments before it returns.
      command = called.method().encodeWith(scratch, given);
      key = called.method().key(given);
      scratch = scratch.array().length > KEPT_BYTES ? new Encoder(0) : scratch;
      stub = called;
      return called.placeholder();
    }

    Stub stub() {
      if (stub == null) {
        throw misuse();
      }
      return stub;
    }
  }

  private final class Blocking implements InvocationHandler {
    private final @Nullable RequestId id;

    Blocking(@Nullable RequestId id) {
      this.id = id;
    }

    @Override
    public @Nullable Object invoke(Object proxy, Method method, Object[] arguments)
        throws Throwable {
      Stub stub = stubs.get(method);
      if (stub == null) {
        return invokeLocally(proxy, method, arguments);
      }
      byte[] command = stub.method().encode(arguments);
      String key = stub.method().key(arguments);
      try {
        if (unchecked.contains(stub)) {
          check(stub, key);
        }
        return cluster.await(stub.submission(id, key, command));
      } catch (ExecutionException failed) {
        // The loop's stack would tell the caller nothing.
        throw failed.getCause() instanceof CallFailedException unanswered
            ? new CallFailedException(unanswered.outcome(), unanswered.reason())
            : Objects.requireNonNull(failed.getCause()).fillInStackTrace();
      } catch (InterruptedException interrupted) {
        Thread.currentThread().interrupt();
        Outcome outcome = stub.method().signature().write() ? Outcome.UNKNOWN : Outcome.REFUSED;
        throw new CallFailedException(outcome, "the wait was interrupted");
      }
    }

    private void check(Stub stub, String key) throws InterruptedException {
      try {
        cluster.await(checkOf(stub, key));
      } catch (ExecutionException failed) {
        throw unsent(Objects.requireNonNull(failed.getCause()), id);
      }
    }

    @SuppressWarnings("ReferenceEquality") // A proxy has no state to compare.
    private Object invokeLocally(Object proxy, Method method, Object[] arguments) throws Throwable {
      if (method.isDefault()) {
        return InvocationHandler.invokeDefault(proxy, method, arguments);
      }
      return switch (method.getName()) {
        case "equals" -> proxy == arguments[0];
        case "hashCode" -> System.identityHashCode(proxy);
        default -> "remote " + type.getName();
      };
    }
  }
}
