package dev.understudy.workload.check;

import dev.understudy.api.ServiceException;
import dev.understudy.inbox.StoredInbox;
import dev.understudy.service.BoundService;
import dev.understudy.service.Misuse;
import dev.understudy.service.Services;
import dev.understudy.service.call.DroppedResults;
import dev.understudy.service.schema.Schema;
import dev.understudy.workload.history.History;
import dev.understudy.workload.history.HistoryFile;
import dev.understudy.workload.history.Request;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Checks a history, key by key, starting from a service with no data. */
public final class Checker {
  /** Below this, starting other threads costs more than it saves. */
  private static final long PARALLEL_FROM_REQUESTS = 200_000;

  private static final int BUSY_KEY_REQUESTS = 200;

  private final Judge judge;
  private final Reruns reruns;
  private final Invariants invariants;
  private final @Nullable Hints hints;

  public Checker(BoundService service, Invariants invariants) {
    this(service, invariants, null);
  }

  /** The hints are used only for a key whose search gives up, or is likely to. */
  public Checker(BoundService service, Invariants invariants, @Nullable Hints hints) {
    this(Reruns.unknown(service), invariants, hints);
  }

  /** The same for a run of the emulator, which knows what each write ran with. */
  public Checker(Reruns reruns, Invariants invariants, @Nullable Hints hints) {
    BoundService service = reruns.versions().get(0);
    this.reruns = reruns;
    this.hints = hints;
    this.invariants = invariants;
    if (!invariants.isOwnModel()) {
      judge = requests -> null;
    } else if (service.implementations().equals(List.of(StoredInbox.class))
        && reruns.latest().description().methods().size()
            == service.description().methods().size()) {
      judge =
          new InboxJudge(
              Integer.parseInt(
                  Objects.requireNonNull(service.description().settingValues().get("keep"))));
    } else {
      judge = new ModelJudge(reruns);
    }
  }

  /**
   * Checks a file. A line that makes no sense throws {@link IllegalArgumentException}.
   *
   * @param settings the service's settings, which override those that the file names
   */
  public static Verdict checkFile(
      Path file, Class<?> implementation, Map<String, String> settings, Invariants invariants)
      throws IOException {
    return checkFile(file, List.of(implementation), settings, invariants);
  }

  /** The same for several services. */
  public static Verdict checkFile(
      Path file,
      List<Class<?>> implementations,
      Map<String, String> settings,
      Invariants invariants)
      throws IOException {
    Schema schema = Services.bind(implementations, settings).description();
    History history =
        HistoryFile.read(
            file,
            request -> {
              ModelJudge.command(schema.method(request.op()), request);
              if (implementations.equals(List.of(StoredInbox.class)) && request.error() == null) {
                InboxCall unused = new InboxCall(request, 0);
              }
            });
    Map<String, String> all = new TreeMap<>(history.settings());
    all.putAll(settings);
    Checker checker = new Checker(Services.bind(implementations, all), invariants);
    LongAdder unread = new LongAdder();
    Verdict verdict =
        checker.check(
            history,
            (requests, findings) -> {
              List<Request> merged =
                  Retries.merge(
                      requests.stream().map(each -> NonFinite.restore(each, schema)).toList(),
                      schema,
                      findings);
              unread.add(endsUnread(merged, schema) ? 1 : 0);
              return merged;
            });
    return new Verdict(verdict.requests(), verdict.findings(), unread.sum());
  }

  /** A file does not say which of its reads are the read-back, but that comes last. */
  private static boolean endsUnread(List<Request> requests, Schema schema) {
    Request last = Collections.max(requests, Comparator.comparingLong(Request::startNanos));
    return !last.answered()
        && !schema.method(last.op()).write()
        && requests.stream().anyMatch(each -> each.answered() && schema.method(each.op()).write());
  }

  public Verdict check(History history) {
    return check(history, (requests, findings) -> requests);
  }

  /** Checks the history as it is once each request has been revised. */
  public Verdict check(History history, UnaryOperator<Request> revision) {
    return check(history, (requests, findings) -> requests.stream().map(revision).toList());
  }

  private Verdict check(
      History history, BiFunction<List<Request>, List<Finding>, List<Request>> preparation) {
    IntStream shards =
        history.size() < PARALLEL_FROM_REQUESTS ? history.shards() : history.shards().parallel();
    List<Finding> findings =
        shards
            .mapToObj(
                shard -> {
                  List<Finding> found = new ArrayList<>();
                  history.forEachKey(
                      shard,
                      (key, requests) ->
                          checkKey(
                              key,
                              preparation.apply(withSystemCalls(key, requests), found),
                              found));
                  return found;
                })
            .flatMap(List::stream)
            .sorted(Comparator.comparingLong(Checker::time))
            .toList();
    List<Finding> certain = findings.stream().filter(Finding::certain).toList();
    boolean isDecided =
        certain.size() == findings.size() || isExplainedByDeliveries(history, preparation);
    return new Verdict(history.size(), isDecided ? certain : findings);
  }

  private boolean isExplainedByDeliveries(
      History history, BiFunction<List<Request>, List<Finding>, List<Request>> preparation) {
    if (reruns.isComplete()
        || !reruns.versions().get(0).description().hasOutbox()
        || history.size() > Deliveries.MOST_CALLS
        || !(judge instanceof ModelJudge model)) {
      return false;
    }
    Map<String, List<Request>> byKey = new TreeMap<>();
    history
        .shards()
        .forEach(
            shard ->
                history.forEachKey(
                    shard,
                    (key, requests) ->
                        byKey.put(
                            key, List.copyOf(preparation.apply(requests, new ArrayList<>())))));
    return byKey.keySet().stream().allMatch(key -> reruns.logOf(key) == null)
        && new Deliveries(model, byKey).explainAll();
  }

  private List<Request> withSystemCalls(String key, List<Request> requests) {
    List<Request> added = reruns.systemCalls(key);
    return added.isEmpty() ? requests : Stream.concat(requests.stream(), added.stream()).toList();
  }

  private void checkKey(String key, List<Request> requests, List<Finding> found) {
    Finding finding = judge(requests);
    if (finding != null && (finding.certain() || !isOrderedWithHints(requests))) {
      found.add(finding);
    }
    invariants
        .violations(key, requests)
        .forEach(
            message ->
                found.add(
                    new Finding(key, true, "invariant of " + key + ": " + message, List.of())));
  }

  private @Nullable Finding judge(List<Request> requests) {
    if (judge instanceof InboxJudge inbox) {
      return inbox.judge(requests, this::misbehaviourIn);
    }
    Finding misbehaviour = misbehaviourIn(requests);
    if (misbehaviour != null) {
      return misbehaviour;
    }
    List<LoggedWrite> log = reruns.logOf(requests.get(0).key());
    if (log != null && judge instanceof ModelJudge model) {
      return model.judge(requests, log, invariants.allowsDroppedCalls());
    }
    // The model runs the service at each step, so its search may take minutes to give up.
    boolean hintsComeFirst = judge instanceof ModelJudge && requests.size() > BUSY_KEY_REQUESTS;
    return hintsComeFirst && (isExplainedInOnePass(requests) || isOrderedWithHints(requests))
        ? null
        : judge.judge(requests);
  }

  /** The model would fail in the same way, and so agree. */
  private @Nullable Finding misbehaviourIn(List<Request> requests) {
    for (Request request : requests) {
      String error = request.error();
      if (error != null && Misuse.isIn(error)) {
        return Finding.of("the service breaks a rule of the framework (" + error + ")", request);
      } else if (ModelJudge.wasDropped(request)
          && !invariants.allowsDroppedCalls()
          && !isDroppedAsPromised(request)) {
        return Finding.of("a call of the service was dropped (" + error + ")", request);
      }
    }
    return null;
  }

  private boolean isDroppedAsPromised(Request request) {
    String error = String.valueOf(request.error());
    return error.startsWith(ServiceException.DROPPED_FOR_BACKLOG + ":")
        || (error.equals(ServiceException.DROPPED + ": " + DroppedResults.ERASED)
            && reruns.mayHaveErased(request.key()));
  }

  /** Which version ran a read is not known, so an upgrade needs the search. */
  private boolean isExplainedInOnePass(List<Request> requests) {
    return hints != null
        && reruns.versions().size() == 1
        && HintedOrder.explainsAll(requests, hints, reruns);
  }

  private boolean isOrderedWithHints(List<Request> requests) {
    return hints != null && judge.judge(HintedOrder.narrow(requests, hints, reruns)) == null;
  }

  private static long time(Finding finding) {
    return finding.requests().stream().mapToLong(Request::endNanos).max().orElse(Long.MAX_VALUE);
  }
}
