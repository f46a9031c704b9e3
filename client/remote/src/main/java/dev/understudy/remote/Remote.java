package dev.understudy.remote;

import dev.understudy.client.Outcome;
import dev.understudy.client.RequestId;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.protocol.wire.MalformedException;
import dev.understudy.service.call.Contract;
import dev.understudy.service.call.TypedMethod;
import dev.understudy.service.schema.ParameterNames;
import dev.understudy.service.schema.Schema;
import java.lang.reflect.Array;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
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
  private final IdentityHashMap<Stub, EarlyMethod> early = new IdentityHashMap<>();
  private final S blocking;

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
    Contract declared = Contract.of(type);
    Schema known = cluster.schema();
    // It may have been added since.
    Schema hosted =
        known.serviceNamed(type.getSimpleName()) != null
            ? known
            : cluster.freshSchema().orElse(known);
    String service = serviceOf(type, hosted);
    Contract contract =
        service.isEmpty() ? declared : Contract.of(service, type, ParameterNames::of);
    for (TypedMethod method : contract.methods()) {
      String mismatch = EarlyMethod.mismatch(hosted, method.signature());
      if (mismatch != null) {
        throw new IllegalArgumentException(mismatch);
      }
      Class<?> result = method.javaMethod().getReturnType();
      Object placeholder = result == void.class ? null : Array.get(Array.newInstance(result, 1), 0);
      TypedMethod sent = hosted.takesStatedResults() ? method.statingItsResults() : method;
      Stub stub = new Stub(sent, body -> decode(method, body), placeholder);
      stubs.put(method.javaMethod(), stub);
      if (!EarlyMethod.isAllIn(hosted, method.signature())) {
        early.put(stub, new EarlyMethod(cluster, method.signature(), stub.decoder()));
      }
    }
    blocking = proxy(type, new Blocking(null));
  }

  static String serviceOf(Class<?> type, Schema hosted) {
    String service = hosted.serviceNamed(type.getSimpleName());
    if (service == null) {
      throw new IllegalArgumentException(
          "the cluster hosts " + hosted.names() + ", not " + type.getSimpleName());
    }
    return service;
  }

  private CompletableFuture<?> submit(Recorder<S> recorder, @Nullable RequestId id) {
    Stub stub = recorder.stub();
    String key = recorder.key;
    return submit(stub, id, key, recorder.finish());
  }

  private CompletableFuture<?> submit(
      Stub stub, @Nullable RequestId id, String key, byte[] command) {
    EarlyMethod ahead = early.get(stub);
    return ahead == null || ahead.isEnabled()
        ? cluster.submit(stub.submission(id, key, command))
        : ahead.call(id, key, command);
  }

  /** A write gets here only if it ran without saying what it can read, as under another's id. */
  private static @Nullable Object decode(TypedMethod method, byte[] result) {
    try {
      return method.decode(result);
    } catch (MalformedException unknown) {
      throw EarlyMethod.unreadable(method.signature(), unknown.getMessage());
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

    /** Returns the command. */
    byte[] finish() {
      byte[] call = command;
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
        return cluster.await(() -> submit(stub, id, key, command));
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
