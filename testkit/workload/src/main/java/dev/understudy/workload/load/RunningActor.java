package dev.understudy.workload.load;

import dev.understudy.api.Cursor;
import dev.understudy.client.Callback;
import dev.understudy.client.Outcome;
import dev.understudy.client.Watches;
import dev.understudy.env.Environment;
import dev.understudy.service.EventType;
import dev.understudy.service.call.TypedMethod;
import dev.understudy.service.events.EventPage;
import dev.understudy.service.events.EventQuery;
import dev.understudy.service.events.StoredEvent;
import dev.understudy.workload.scenario.Traffic;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One action of an application, from its start in the next turn of the loop to its end. */
final class RunningActor implements Actor<Object> {
  private static final Duration UPGRADE_POLL = Duration.ofSeconds(1);

  final Actors.Action action;
  final long startNanos;

  private final boolean outlastsPhases;
  private final Actors actors;
  private final Load load;
  private final Caller caller;
  private final Environment env;
  private final Coroutine coroutine;

  /** The key of its latest call, or of its latest wait for events. */
  @Nullable String lastKey;

  private long intended;
  private byte[] answer = {};
  private boolean isEarly;
  private @Nullable EventPage page;

  RunningActor(
      Actors.Action action,
      boolean outlastsPhases,
      Actors actors,
      Load load,
      Caller caller,
      Environment env) {
    this.action = action;
    this.outlastsPhases = outlastsPhases;
    this.actors = actors;
    this.load = load;
    this.caller = caller;
    this.env = env;
    intended = action.intended();
    startNanos = caller.now();
    coroutine = new Coroutine(() -> action.code().accept(this));
    env.schedule(0, this::resume);
  }

  void kill() {
    step(coroutine::kill);
  }

  @Override
  public Object service() {
    return service(load.applicationsInterface());
  }

  @Override
  public <T> T service(Class<T> type) {
    Map<Method, TypedMethod> methods = load.callersMethods(type);
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (proxy, method, arguments) -> invoke(methods.get(method), proxy, method, arguments)));
  }

  @Override
  public String key() {
    return keyOf(action.user());
  }

  @Override
  public String anyKey() {
    return keyOf(load.zipf.draw(random()));
  }

  @Override
  public List<String> keys() {
    return IntStream.range(0, load.users).mapToObj(this::keyOf).toList();
  }

  @Override
  public String operation() {
    return action.operation();
  }

  @Override
  public RandomGenerator random() {
    return caller.draw.random();
  }

  @Override
  public String body() {
    return caller.draw.body();
  }

  @Override
  public Traffic traffic() {
    return caller.draw.traffic();
  }

  @Override
  public <E> Cursor awaitEvents(String key, Cursor after, Class<E> type, Consumer<E> consumer) {
    EventType all = EventType.of(load.latest());
    String service = all.serviceWith(type);
    Function<byte[], E> decoder = all.decoderAs(service, type);
    lastKey = key;
    coroutine.await(() -> caller.watches().await(key, after, EventQuery.MOST_EVENTS, new Reader()));
    onWaited();
    EventPage arrived = Objects.requireNonNull(page);
    if (arrived.verdict() != EventPage.Verdict.HOLDS) {
      throw new IllegalStateException(
          "the cursor " + after + " of " + key + " is " + arrived.verdict());
    }
    Cursor last = after;
    for (StoredEvent event : arrived.events()) {
      if (EventType.isOf(service, event.value())) {
        consumer.accept(decoder.apply(event.value()));
      }
      last = event.cursor();
    }
    return last;
  }

  @Override
  public void sleep(Duration time) {
    long nanos = Math.max(0, time.toNanos());
    coroutine.await(() -> env.schedule(nanos, this::resume));
    onWaited();
  }

  private @Nullable Object invoke(
      @Nullable TypedMethod typed, Object proxy, Method method, Object[] arguments)
      throws Throwable {
    if (typed == null) {
      return method.isDefault()
          ? InvocationHandler.invokeDefault(proxy, method, arguments)
          : method.invoke(this, arguments);
    }
    Call call = load.encode(typed, arguments);
    lastKey = call.key;
    while (!send(call)) {
      sleep(UPGRADE_POLL);
    }
    return typed.decode(answer);
  }

  /** Returns false if the call must wait for the upgrade that brings its method. */
  private boolean send(Call call) {
    Callback then = (outcome, body) -> onEnded(call, outcome, body);
    coroutine.await(() -> caller.sendFor(then, outlastsPhases, call, action.user(), intended));
    onWaited();
    return !isEarly;
  }

  /** Its next call is due now. */
  private void onWaited() {
    intended = intended == Long.MIN_VALUE ? intended : caller.now();
  }

  private void onEnded(Call call, Outcome outcome, byte[] body) {
    answer = body;
    isEarly = outcome == Outcome.REFUSED && load.isNew(call);
    if (outcome == Outcome.OK || isEarly) {
      resume();
    } else {
      cutOff();
    }
  }

  /** Ends it for want of an answer. */
  void cutOff() {
    actors.onCutOff(this);
    kill();
  }

  private void resume() {
    step(coroutine::resume);
  }

  private void step(Runnable move) {
    if (!coroutine.hasEnded()) {
      move.run();
      if (coroutine.hasEnded()) {
        actors.onEnded(this, coroutine.wasKilled(), coroutine.thrown());
      }
    }
  }

  private String keyOf(int user) {
    return caller.draw.of(user).key();
  }

  private final class Reader implements Watches.Reader {
    @Override
    public void onPage(EventPage arrived) {
      page = arrived;
      resume();
    }

    @Override
    public void onFailed(String reason) {
      cutOff();
    }
  }
}
