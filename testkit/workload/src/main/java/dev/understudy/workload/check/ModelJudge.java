package dev.understudy.workload.check;

import dev.understudy.api.ServiceException;
import dev.understudy.client.Outcome;
import dev.understudy.service.BoundService;
import dev.understudy.service.call.CallPeek;
import dev.understudy.service.schema.Signature;
import dev.understudy.workload.history.Request;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Checks any service by running its own class on one key's requests, in each order that their times
 * allow. A key's answers must depend on that key's requests alone.
 */
final class ModelJudge implements Judge {
  private static final long SPARE_WORK = 1_000_000;

  /** Most searches with guessed deliveries fail, until the guesses are right. */
  private static final long SPARE_WORK_ON_A_GUESS = 5_000;

  /** Where the true ones are not known. They explain any service that does not use them. */
  static final Reruns.Inputs GUESSED_INPUTS = new Reruns.Inputs(0, 0, 0);

  private final Reruns reruns;
  private final List<BoundService> versions;
  private final BoundService service;

  /** The steps of an order, from the last to the first. */
  private record Trail(Step step, List<Deliveries.Sent> sent, @Nullable Trail before) {}

  /** Only a delivery that the history lacks has a sender. */
  private record Step(
      Request request,
      Signature method,
      byte[] command,
      Reruns.@Nullable Inputs inputs,
      @Nullable String sender) {
    boolean explains(byte @Nullable [] result) {
      return KeyModel.isAnswer(request, method, result);
    }
  }

  ModelJudge(Reruns reruns) {
    this.reruns = reruns;
    versions = reruns.versions();
    service = versions.get(0);
  }

  /** Whether the framework ended the call, which then changed nothing. */
  static boolean wasDropped(Request request) {
    return request.error() != null && request.error().startsWith(ServiceException.DROPPED);
  }

  /** Throws {@link IllegalArgumentException} if the service has no such call. */
  static byte[] command(Signature method, Request request) {
    List<@Nullable Object> arguments = new ArrayList<>(request.args());
    method.checkCount(arguments.size() + 1);
    arguments.add(method.keyPosition(), method.plainArgument(method.keyPosition(), request.key()));
    return method.encodePlain(arguments);
  }

  private Trial trialOf(List<Request> requests) {
    List<Step> answered = new ArrayList<>();
    List<Step> unanswered = new ArrayList<>();
    for (Request request :
        requests.stream().sorted(Comparator.comparingLong(Request::startNanos)).toList()) {
      Signature method = reruns.methodOf(request);
      if (wasDropped(request)) {
        continue;
      }
      if (request.answered() || (method.write() && request.outcome() == Outcome.UNKNOWN)) {
        (request.answered() ? answered : unanswered)
            .add(
                new Step(
                    request,
                    method,
                    command(method, request),
                    method.write() ? reruns.inputsOf(request) : null,
                    null));
      }
    }
    return new Trial(requests.get(0).key(), answered, unanswered);
  }

  /** Tries only the order of the log. */
  @Nullable Finding judge(
      List<Request> requests, List<LoggedWrite> log, boolean allowsDroppedCalls) {
    KeyModel model = new KeyModel(reruns, requests.get(0).key());
    Finding finding =
        new LoggedOrder(model, service.description(), requests, allowsDroppedCalls).judge(log);
    if (finding == null) {
      return null;
    }
    boolean isOfRead = finding.requests().stream().anyMatch(each -> !model.methodOf(each).write());
    return isOfRead && model.hasReadTheClock
        ? undecided(finding, "a read's time, which no log holds")
        : explained(finding, trialOf(requests));
  }

  @Override
  public @Nullable Finding judge(List<Request> requests) {
    Trial trial = trialOf(requests);
    List<Step> answered = trial.answered;
    OrderSearch<Run> search = searchOf(trial, SPARE_WORK + 100L * requests.size());
    Finding finding =
        Finding.of(search.run(), () -> answered.get(search.furthest().placed.mostUrgent()).request);
    if (finding != null && service.description().hasOutbox() && !reruns.isComplete()) {
      return undecided(finding, "a message, which a history does not hold");
    } else if (finding != null && trial.usedContext && !reruns.isComplete()) {
      return undecided(
          finding, "a timer, or a call's time or randomness, which a history does not hold");
    }
    return explained(finding, trial);
  }

  private OrderSearch<Run> searchOf(Trial trial, long spareWork) {
    Timeline timeline =
        new Timeline(
            trial.answered.stream().mapToLong(step -> step.request.startNanos()).toArray(),
            trial.answered.stream().mapToLong(step -> step.request.endNanos()).toArray());
    Run empty = new Run(trial, new Placed(timeline), new ModelStore(trial.key));
    empty.settle(empty.open(0), 0);
    return new OrderSearch<>(empty, spareWork);
  }

  /** Orders a key's requests and those messages, each of which takes at most so long. */
  Deliveries.Order orderOf(
      String key, List<Request> requests, List<Deliveries.Message> inbox, long lagNanos) {
    Trial trial =
        requests.isEmpty() ? new Trial(key, new ArrayList<>(), List.of()) : trialOf(requests);
    inbox.forEach(message -> trial.answered.add(deliveryOf(message, key, lagNanos)));
    trial.answered.sort(Comparator.comparingLong(step -> step.request.startNanos()));
    OrderSearch<Run> search = searchOf(trial, SPARE_WORK_ON_A_GUESS + 100L * trial.answered.size());
    boolean fits = search.run() == OrderSearch.Verdict.ORDERED;
    ArrayDeque<Deliveries.Call> calls = new ArrayDeque<>();
    for (Trail each = search.furthest().withTheRest(); each != null; each = each.before) {
      Step step = each.step;
      calls.addFirst(
          new Deliveries.Call(step.request, step.sender, ByteBuffer.wrap(step.command), each.sent));
    }
    return new Deliveries.Order(List.copyOf(calls), fits);
  }

  private Step deliveryOf(Deliveries.Message message, String key, long lagNanos) {
    byte[] command = new byte[message.command().remaining()];
    message.command().get(0, command);
    Signature method = service.description().methodOf(command);
    long endNanos = message.endNanos() + lagNanos;
    Request request =
        new Request(
            0,
            "",
            method.name(),
            key,
            List.of(),
            message.startNanos(),
            endNanos,
            Outcome.OK,
            null,
            null);
    return new Step(request, method, command, null, message.from());
  }

  private @Nullable Finding explained(@Nullable Finding finding, Trial trial) {
    String variation = finding != null && finding.certain() ? variationIn(trial) : null;
    if (finding != null && variation != null) {
      return new Finding(
          finding.key(),
          false,
          "undecided: the answers may depend on the system's time or the service's own randomness, or on a static field, since %s. Keep nothing from the store in a static field, take the given Clock or RandomGenerator, or return false from isOwnModel()"
              .formatted(variation),
          List.of());
    }
    return finding == null || !finding.certain()
        ? finding
        : new Finding(
            finding.key(),
            true,
            finding.message()
                + " (if it may depend on another key, have a Workload return false from isOwnModel())",
            finding.requests());
  }

  private static Finding undecided(Finding finding, String cause) {
    return new Finding(
        finding.key(), false, "undecided: this answer may depend on " + cause, finding.requests());
  }

  private @Nullable String variationIn(Trial trial) {
    List<Request> calls =
        Stream.concat(trial.answered.stream(), trial.unanswered.stream())
            .map(Step::request)
            .sorted(Comparator.comparingLong(Request::startNanos))
            .toList();
    return new RepeatedRuns(service, reruns, trial.key, calls).difference();
  }

  /** What all the orders that are tried for one key share. */
  private static final class Trial {
    final String key;
    final List<Step> answered;
    final List<Step> unanswered;

    /** Unless some write asked for its time or randomness, no guess at them can have mattered. */
    boolean usedContext;

    Trial(String key, List<Step> answered, List<Step> unanswered) {
      this.key = key;
      this.answered = answered;
      this.unanswered = unanswered;
    }
  }

  /** The service after some of the requests. */
  private final class Run extends Prefix<Run> {
    private final Trial trial;
    private final List<Step> answered;
    private final List<Step> unanswered;
    private final ModelStore store;
    private final BitSet guessed = new BitSet(0);
    private byte[] heap = {};
    private long writesHash;

    /** The version that ran the last write. */
    private int version;

    private @Nullable Trail trail;

    Run(Trial trial, Placed placed, ModelStore store) {
      super(placed);
      this.trial = trial;
      answered = trial.answered;
      unanswered = trial.unanswered;
      this.store = store;
    }

    @Override
    long deadline() {
      return placed.deadline();
    }

    @Override
    List<Option<Run>> options() {
      List<Option<Run>> options = new ArrayList<>();
      Set<String> senders = new HashSet<>(0);
      for (int i = placed.next(0, deadline()); i >= 0; i = placed.next(i + 1, deadline())) {
        String sender = answered.get(i).sender;
        if (answered.get(i).method.write() && (sender == null || senders.add(sender))) {
          options.add(option(answered.get(i), i));
        }
      }
      for (int i = guessed.nextClearBit(0);
          i < unanswered.size() && unanswered.get(i).request.startNanos() <= deadline();
          i = guessed.nextClearBit(i + 1)) {
        options.add(option(unanswered.get(i), i));
      }
      return options;
    }

    @Override
    int work() {
      return 1 + (store.size() + heap.length / 32) / 32;
    }

    private Option<Run> option(Step write, int number) {
      return new Option<>(
          write.request.startNanos(),
          write.request.answered() ? write.request.endNanos() : Timeline.OPEN,
          () -> tryWrite(write, number));
    }

    private @Nullable Run tryWrite(Step write, int number) {
      Run run = new Run(trial, new Placed(placed), store.copy());
      run.heap = heap;
      Reruns.Inputs inputs = Objects.requireNonNullElse(write.inputs, GUESSED_INPUTS);
      if ((inputs.version() < version && !service.usesStore())
          || !reruns.claim(write.request, run.store)) {
        return null;
      }
      ModelInstance machine = run.open(inputs.version());
      byte[] result = machine.write(write.command, inputs);
      boolean known = write.request.answered();
      if (result == null || (known && write.sender == null && !write.explains(result))) {
        return null;
      }
      boolean wasUndone =
          write.sender != null
              ? CallPeek.thrownIn(result) != null
              : reruns.wasUndone(write.request);
      if (wasUndone) {
        run = new Run(trial, run.placed, store.copy());
        run.heap = heap;
      }
      run.trail = new Trail(write, run.store.takeSent(), trail);
      run.guessed.or(guessed);
      if (known) {
        run.placed.add(number);
      } else {
        run.guessed.set(number);
      }
      run.writesHash = writesHash + scramble(known ? number : -2 - number);
      run.haste = haste + (known ? (double) write.request.endNanos() - deadline() : 1e10);
      run.settle(wasUndone ? run.open(inputs.version()) : machine, inputs.version());
      return run;
    }

    /** Its trail, and then the writes that have no place, whatever they return. */
    private @Nullable Trail withTheRest() {
      ModelInstance machine = open(version);
      Trail all = trail;
      for (int i = placed.next(0, Timeline.OPEN); i >= 0; i = placed.next(i + 1, Timeline.OPEN)) {
        Step step = answered.get(i);
        if (step.method.write() && step.request.error() == null) {
          machine.write(step.command, GUESSED_INPUTS);
          all = new Trail(step, store.takeSent(), all);
        }
      }
      return all;
    }

    private ModelInstance open(int wanted) {
      return new ModelInstance(
          versions.get(wanted), store, () -> trial.usedContext = true, reruns, heap);
    }

    /** Saves the state, and places the reads that it explains. */
    private void settle(ModelInstance machine, int ranBy) {
      version = ranBy;
      heap = machine.saved();
      fingerprint = ModelStore.hash(writesHash + store.hash(), heap);
      // A heap state only moves on to later versions. Rows are read by whichever node leads.
      for (int reader = service.usesStore() ? 0 : version; reader < versions.size(); reader++) {
        placeReads(reader == version ? machine : open(reader));
      }
    }

    private void placeReads(ModelInstance machine) {
      for (int i = placed.next(0, deadline()); i >= 0; i = placed.next(i + 1, deadline())) {
        Step step = answered.get(i);
        if (!step.method.write()
            && store.holdsAtSomeTime(
                () -> timesOf(step.request), () -> step.explains(machine.read(step.command)))) {
          placed.add(i);
          trail = new Trail(step, List.of(), trail);
        }
      }
    }

    private LongStream timesOf(Request read) {
      trial.usedContext = true;
      return reruns.timesOf(read);
    }
  }
}
