package dev.understudy.workload.load;

import dev.understudy.client.Client;
import dev.understudy.env.Environment;
import dev.understudy.service.BoundService;
import dev.understudy.service.call.Contract;
import dev.understudy.service.call.TypedMethod;
import dev.understudy.service.schema.Schema;
import dev.understudy.service.schema.Signature;
import dev.understudy.workload.check.Checker;
import dev.understudy.workload.check.Finding;
import dev.understudy.workload.check.Hints;
import dev.understudy.workload.check.Reruns;
import dev.understudy.workload.check.Verdict;
import dev.understudy.workload.history.Chunks;
import dev.understudy.workload.history.History;
import dev.understudy.workload.history.HistoryFile;
import dev.understudy.workload.history.Request;
import dev.understudy.workload.report.Measurements;
import dev.understudy.workload.report.Report;
import dev.understudy.workload.scenario.ReportNumbers;
import dev.understudy.workload.scenario.Scenario;
import dev.understudy.workload.scenario.ScenarioException;
import dev.understudy.workload.scenario.Traffic;
import java.io.IOException;
import java.lang.reflect.Method;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A scenario's workload, or one part of it. Each client gets a {@link LoadDriver} on its own loop.
 * Ask for the report and the history once those loops have stopped or finished their last phase.
 */
public final class Load {
  final Scenario scenario;
  final Queue<String> keysWithLostRows = new ConcurrentLinkedQueue<>();
  final BoundService service;
  final Workload workload;
  final Part part;
  final int users;
  final String filler;
  final Mix mix;
  final Zipf zipf;
  final WrittenUsers written;
  final List<RealCalls.Timed> realCalls;

  volatile Traffic lastRound;

  private final double allWeight;
  private final long seed;
  private final Map<String, TypedMethod> methods = new HashMap<>();
  private final Map<Class<?>, Map<Method, TypedMethod>> byJavaMethod = new HashMap<>();
  private BoundService callersVersion;
  private volatile boolean readsBackNewMethods = true;

  /** By client, then by life, so that the order does not depend on threads. */
  private final Map<Long, LoadDriver> drivers = new ConcurrentSkipListMap<>();

  private final Map<Environment, OnLoop> loops = new ConcurrentHashMap<>();
  private final AtomicLong generation = new AtomicLong();
  private @Nullable Verdict verdict;
  private @Nullable Hints hints;
  private Supplier<List<Finding>> failedLaterCalls = List::of;
  private Reruns reruns;
  private @Nullable UnaryOperator<Request> revision;

  /** What the clients on one loop share. */
  record OnLoop(Meter meter, Chunks chunks) {}

  /**
   * Throws {@link ScenarioException} if the scenario does not fit the workload or the part.
   *
   * @param service the one that the cluster hosts, with the same settings
   */
  public Load(Scenario scenario, BoundService service, Workload workload, Part part, long seed) {
    Traffic traffic = scenario.workload();
    if (traffic.users() < part.count()
        || (traffic.inFlight() > 0 && traffic.inFlight() < part.count())) {
      throw new ScenarioException(
          "users and in_flight must be at least the " + part.count() + " parts");
    }
    this.scenario = scenario;
    this.service = service;
    reruns = Reruns.unknown(service);
    this.workload = workload;
    this.part = part;
    this.seed = seed;
    users = part.share(traffic.users());
    filler = workload.filler();
    mix = new Mix(traffic.mix(), workload);
    zipf = new Zipf(traffic.users(), traffic.zipf(), part);
    lastRound = traffic;
    allWeight = new Zipf(traffic.users(), traffic.zipf(), Part.WHOLE).total();
    written = new WrittenUsers(users);
    realCalls =
        part.number() > 1
            ? List.of()
            : scenario.origin().calls().stream()
                .map(call -> RealCalls.encode(call, service.description()))
                .toList();
    callersVersion = service;
    callWith(service);
  }

  /**
   * For a workload that is built on a later version of the service, and so passes that version's
   * records.
   */
  public void callWith(BoundService later) {
    callersVersion = later;
    methods.clear();
    byJavaMethod.clear();
    for (Contract contract : later.contracts()) {
      Map<Method, TypedMethod> own = new HashMap<>();
      byJavaMethod.put(contract.type(), own);
      for (TypedMethod method : contract.methods()) {
        methods.put(method.signature().name(), method);
        own.put(method.javaMethod(), method);
      }
    }
  }

  public boolean isApplication() {
    return workload instanceof Application;
  }

  /** The keys whose answers or events an application has waited for in vain, or still does. */
  public Stream<String> awaitedKeys() {
    return actors().flatMap(Actors::awaitedKeys);
  }

  public boolean hasBegunCheck() {
    return actors().anyMatch(Actors::hasBegunCheck);
  }

  public boolean hasPassedCheck() {
    return actors().anyMatch(Actors::hasPassedCheck);
  }

  /** What an application's check threw at its last try, if it has never passed. */
  public Optional<String> failureOfCheck() {
    return actors()
        .flatMap(each -> Stream.ofNullable(each.failedCheck()))
        .map(Finding::message)
        .findFirst();
  }

  public long unfinishedActions() {
    return actors().mapToLong(Actors::unfinished).sum();
  }

  /** Counts an application's check as not made, if it has failed. */
  public void excuseFailedCheck() {
    actors().forEach(Actors::excuseFailedCheck);
  }

  /** A fault that lasts explains the actions that have not come to an end so far. */
  public void excuseUnfinishedActions() {
    actors().forEach(Actors::excuseUnfinished);
  }

  /** How many clients this part has. */
  public int clients() {
    return Math.max(1, part.share(scenario.workload().clients()));
  }

  /**
   * The driver of one client. Ask again for a client that has been restarted.
   *
   * @param client one that is ready by the first phase, and retries until it is answered
   * @param clock nanoseconds on a clock that all clients share
   */
  public LoadDriver driver(int index, Environment env, Client client, LongSupplier clock) {
    long life = (long) Objects.checkIndex(index, clients()) << 32;
    while (drivers.containsKey(life)) {
      life++;
    }
    long stream =
        new SplittableRandom(seed).nextLong()
            ^ new SplittableRandom(life + ((long) part.number() << 12)).nextLong();
    LoadDriver driver =
        new LoadDriver(this, index, env, client, clock, new SplittableRandom(stream));
    drivers.put(life, driver);
    return driver;
  }

  OnLoop sharedOn(Environment env) {
    return loops.computeIfAbsent(
        env, absent -> new OnLoop(new Meter(scenario.workload().timeoutNanos()), new Chunks()));
  }

  /** Ends what is still open, which frees the threads of an application's actors. */
  public void abandon() {
    drivers.values().forEach(driver -> driver.caller.abandon());
  }

  /** Every request. Those that are still open become unknown. */
  public History history() {
    abandon();
    Map<String, String> settings = new TreeMap<>();
    service.description().settings().stream()
        .filter(choice -> !choice.isDefault())
        .forEach(choice -> settings.put(choice.name(), choice.value()));
    return new History(
        drivers.values().stream().flatMap(driver -> driver.logs().stream()).toList(), settings);
  }

  public void writeHistory(Path file) throws IOException {
    HistoryFile.write(history(), file);
  }

  /** Offers the check what the system says of its own order. */
  public void hint(Hints order) {
    hints = order;
  }

  /** Takes the next key of which a caller has been told that no replica can read its rows. */
  public @Nullable String takeKeyWithLostRows() {
    return keysWithLostRows.poll();
  }

  /** Tells the check what each write ran with. */
  public void rerunWith(Reruns known) {
    reruns = known;
    failedLaterCalls = known::failedLaterCalls;
  }

  /** For a load that cannot run the calls of timers and messages again. */
  public void findFailedLaterCallsWith(Supplier<List<Finding>> finder) {
    failedLaterCalls = finder;
  }

  /** Has the check take each request as this says, since an operator may have given some up. */
  public void revise(UnaryOperator<Request> change) {
    revision = change;
  }

  /** Checks every answer, on all cores if there are many. A second call checks nothing again. */
  public Verdict verdict() {
    if (verdict == null) {
      Checker checker = new Checker(reruns, workload, hints);
      verdict = revision == null ? checker.check(history()) : checker.check(history(), revision);
      verdict = verdict.doubting(this::mayHoldEarlierData);
      verdict = verdict.plus(new Verdict(0, actors().flatMap(each -> each.findings()).toList()));
      if (!workload.allowsFailedLaterCalls()) {
        verdict = verdict.plus(new Verdict(0, failedLaterCalls.get()));
      }
    }
    return verdict;
  }

  /** A load on a real cluster renames its users, but not the keys that a workload makes up. */
  private boolean mayHoldEarlierData(String key) {
    return generation() != 0 && !Draw.isOfGeneration(key, generation());
  }

  /** What the clients measured, with the verdict. An unanswered request is no violation here. */
  public Report report() {
    return report(key -> true);
  }

  /** The same, with the verdict on some of the keys only. */
  public Report report(Predicate<String> judgedKeys) {
    Verdict checked = verdict().on(judgedKeys);
    Measurements all = new Measurements();
    drivers.values().stream().map(LoadDriver::meter).distinct().forEach(meter -> meter.addTo(all));
    return report(all, lastRound)
        .withUndecided(checked.undecidedExample())
        .with("requests_checked", checked.requests())
        .with(ReportNumbers.UNDECIDED_KEYS, checked.undecidedKeys())
        .with(ReportNumbers.UNREAD_KEYS, unreadKeys())
        .with(ReportNumbers.UNFINISHED_ACTIONS, unfinishedActions())
        .withViolations(checked.violations());
  }

  /** Those whose read-back got no answer, or was never sent. An application's check is one too. */
  private long unreadKeys() {
    long realKeys = realCalls.stream().map(each -> each.call().key).distinct().count();
    long read = drivers.values().stream().mapToLong(driver -> driver.caller.keysReadBack).sum();
    boolean unchecked = isApplication() && actors().noneMatch(Actors::hasChecked);
    return Math.max(unchecked ? 1 : 0, written.count() + realKeys - read);
  }

  private Stream<Actors> actors() {
    return drivers.values().stream().flatMap(driver -> Stream.ofNullable(driver.caller.actors));
  }

  /** A round's figures, without a verdict. */
  public Report report(Measurements measured, Traffic round) {
    return Report.of(measured, round.durationNanos(), scenario.expect(), part.count() > 1);
  }

  /** This part's share of a round's rate. */
  double rateOf(Traffic round) {
    return round.rate() * zipf.total() / allWeight;
  }

  TypedMethod method(String name) {
    TypedMethod method = methods.get(name);
    return method != null ? method : callersVersion.method(name);
  }

  Map<Method, TypedMethod> callersMethods(Class<?> type) {
    Map<Method, TypedMethod> own = byJavaMethod.get(type);
    if (own == null) {
      throw new IllegalArgumentException(
          "the deployment hosts "
              + callersVersion.description().names()
              + ", not "
              + type.getName());
    }
    return own;
  }

  /** The interface that the application names, or else the first service's. */
  Class<?> applicationsInterface() {
    for (Type each : workload.getClass().getGenericInterfaces()) {
      if (each instanceof ParameterizedType generic
          && generic.getRawType() == Application.class
          && generic.getActualTypeArguments()[0] instanceof Class<?> named
          && byJavaMethod.containsKey(named)) {
        return named;
      }
    }
    return callersVersion.contract().type();
  }

  /** For an upgrade that has not ended, so that nodes would refuse what it adds. */
  public void readBackOnlyOldMethods() {
    readsBackNewMethods = false;
  }

  boolean mayReadBack(Call call) {
    return readsBackNewMethods || !isNew(call);
  }

  /** Whether nodes refuse it until all of them run the later version. */
  boolean isNew(Call call) {
    return callersVersion != service && service.description().counterpart(call.method) == null;
  }

  Schema latest() {
    return callersVersion.description();
  }

  /** The method of a call that has been sent, in the oldest version that has it. */
  Signature methodOf(byte[] command) {
    Signature latest = latest().methodOf(command);
    return callersVersion == service
        ? latest
        : Objects.requireNonNullElse(service.description().counterpart(latest), latest);
  }

  /** Makes a call that the cluster's first version can take, if that has the method. */
  Call encode(TypedMethod typed, @Nullable Object[] arguments) {
    byte[] command = typed.encode(arguments);
    Signature first =
        callersVersion == service ? null : service.description().counterpart(typed.signature());
    if (first == null) {
      return new Call(typed.signature(), typed.key(arguments), command, 0);
    }
    return new Call(
        first, typed.key(arguments), first.encodePlain(first.plainArguments(command)), 0);
  }

  @SuppressWarnings(
      "unchecked") // Its actors get the service's interface, which is what it asks for.
  @Nullable Application<Object> application() {
    return workload instanceof Application<?> application
        ? (Application<Object>) application
        : null;
  }

  /** What sets this load's keys apart from earlier ones, or 0. */
  long generation() {
    return generation.get();
  }

  void setGeneration(long number) {
    generation.set(number);
  }
}
