package dev.understudy.workload.check;

import dev.understudy.client.Outcome;
import dev.understudy.client.RequestId;
import dev.understudy.service.call.CallPeek;
import dev.understudy.service.call.DroppedResults;
import dev.understudy.service.schema.Schema;
import dev.understudy.service.schema.Signature;
import dev.understudy.workload.history.Request;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Checks that the order in which a key's writes were logged explains its history. The log is not
 * believed: each write must fit its caller's times, and the model must give every answer itself.
 */
final class LoggedOrder {
  private static final String UNEXPLAINED =
      Finding.UNEXPLAINED + "the logged order does not explain this answer";

  private final KeyModel model;
  private final String key;
  private final Schema schema;
  private final boolean allowsDroppedCalls;
  private final Map<RequestId, Request> writes = new HashMap<>();
  private final Set<RequestId> logged = new HashSet<>();

  // Both are in the order in which the reads began.
  private final ArrayDeque<Request> laterReads = new ArrayDeque<>();
  private final List<Request> openReads = new ArrayList<>();

  /** The latest start among the requests that have their place. */
  private long nowNanos = Long.MIN_VALUE;

  LoggedOrder(KeyModel model, Schema schema, List<Request> requests, boolean allowsDroppedCalls) {
    this.model = model;
    this.schema = schema;
    this.allowsDroppedCalls = allowsDroppedCalls;
    key = requests.get(0).key();
    for (Request each :
        requests.stream().sorted(Comparator.comparingLong(Request::startNanos)).toList()) {
      if (model.methodOf(each).write()) {
        RequestId id = RequestId.parse(each.id());
        writes.put(new RequestId(id.client(), id.sequence(), 0), each);
      } else if (each.answered() && !ModelJudge.wasDropped(each)) {
        laterReads.add(each);
      }
    }
  }

  @Nullable Finding judge(List<LoggedWrite> log) {
    // What comes before a write began before the answers to that and to all that follow it.
    long[] latestStarts = new long[log.size() + 1];
    latestStarts[log.size()] = Long.MAX_VALUE;
    for (int at = log.size() - 1; at >= 0; at--) {
      Request sent = writes.get(log.get(at).id());
      long end = sent != null && sent.answered() ? sent.endNanos() : Long.MAX_VALUE;
      latestStarts[at] = Math.min(end, latestStarts[at + 1]);
    }
    Finding finding = placeReads(latestStarts[0]);
    for (int at = 0; at < log.size() && finding == null; at++) {
      finding = place(log.get(at));
      finding = finding != null ? finding : placeReads(latestStarts[at + 1]);
    }
    Finding lost = firstLost(log);
    if (lost != null || finding != null) {
      return lost != null ? lost : finding;
    }
    return openReads.isEmpty() ? null : Finding.of(UNEXPLAINED, openReads.get(0));
  }

  private @Nullable Finding firstLost(List<LoggedWrite> log) {
    Map<RequestId, Request> missing = new HashMap<>(writes);
    log.forEach(each -> missing.remove(each.id()));
    return missing.values().stream()
        .filter(each -> each.answered() && !ModelJudge.wasDropped(each))
        .min(Comparator.comparingLong(Request::startNanos))
        .map(each -> Finding.of("P1 lost: the log lacks this write", each))
        .orElse(null);
  }

  /** Each takes the first place that explains it, which leaves the most room for the others. */
  private @Nullable Finding placeReads(long latestStart) {
    while (!laterReads.isEmpty() && laterReads.element().startNanos() <= latestStart) {
      openReads.add(laterReads.remove());
    }
    long firstOpenEnd = Long.MAX_VALUE;
    for (Iterator<Request> open = openReads.iterator(); open.hasNext(); ) {
      Request read = open.next();
      if (read.endNanos() < nowNanos) {
        return Finding.of(UNEXPLAINED, read);
      } else if (read.startNanos() <= firstOpenEnd && model.explains(read)) {
        nowNanos = Math.max(nowNanos, read.startNanos());
        open.remove();
      } else {
        firstOpenEnd = Math.min(firstOpenEnd, read.endNanos());
      }
    }
    return null;
  }

  private @Nullable Finding place(LoggedWrite write) {
    Request sent = writes.get(write.id());
    if (sent == null) {
      return write.id() == null ? placeLaterCall(write) : objection("no client sent", write);
    } else if (!logged.add(write.id())) {
      return Finding.of("P3 applied twice: the log has this write again", sent);
    } else if (DroppedResults.is(write.result())) {
      return sent.answered() && !ModelJudge.wasDropped(sent) ? Finding.of(UNEXPLAINED, sent) : null;
    } else if (sent.outcome() == Outcome.REFUSED) {
      return Finding.of("P3 the log has a write that was refused", sent);
    }
    Signature method = model.methodOf(sent);
    byte[] result = model.write(ModelJudge.command(method, sent), write.inputs());
    boolean fits = sent.endNanos() >= nowNanos && KeyModel.isAnswer(sent, method, result);
    nowNanos = Math.max(nowNanos, sent.startNanos());
    return fits || !sent.answered() ? null : Finding.of(UNEXPLAINED, sent);
  }

  private @Nullable Finding placeLaterCall(LoggedWrite call) {
    boolean wasDropped = DroppedResults.is(call.result());
    KeyModel runner = wasDropped ? model.copy() : model;
    if (!wasDropped && !call.claim().test(model.store)) {
      return objection("T1 no timer was due for", call);
    }
    byte[] result = runner.write(call.command(), call.inputs());
    boolean agrees = result != null && wasDropped == (CallPeek.thrownIn(result) != null);
    return agrees || (wasDropped && allowsDroppedCalls)
        ? null
        : objection(wasDropped ? "the cluster dropped" : "only the model fails at", call);
  }

  private Finding objection(String text, LoggedWrite call) {
    Signature method = schema.methodOf(call.command());
    return new Finding(
        key, true, text + " " + method.name() + method.plainArguments(call.command()), List.of());
  }
}
