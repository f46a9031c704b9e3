package dev.understudy.workload.check;

import dev.understudy.api.ServiceException;
import dev.understudy.client.Outcome;
import dev.understudy.service.schema.Signature;
import dev.understudy.workload.history.Request;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Narrows one key's history to the order that the hints name. A write of unknown outcome may take
 * effect at any later time, and hundreds of them leave too many orders to try. So each gets the
 * moment of its hint and the answer that the model gives there. Its caller saw no answer, so an
 * order that explains this history explains the true one too.
 */
final class HintedOrder {
  private HintedOrder() {}

  /**
   * Whether one pass in the hinted order explains every answer. A search saves and loads the state
   * at each step, which for a busy key that grows takes quadratic time.
   */
  static boolean explainsAll(List<Request> requests, Hints hints, Reruns reruns) {
    KeyModel model = new KeyModel(reruns, requests.get(0).key());
    List<Request> openReads = new ArrayList<>();
    for (Request request : inOrder(requests, hints)) {
      Signature method = model.methodOf(request);
      if (!method.write()) {
        if (request.answered() && !ModelJudge.wasDropped(request) && !model.explains(request)) {
          openReads.add(request);
        }
      } else if (tookEffect(request)) {
        KeyModel runner = reruns.wasUndone(request) ? model.copy() : model;
        if (openReads.stream().anyMatch(read -> read.endNanos() < request.startNanos())
            || !reruns.claim(request, runner.store)) {
          return false;
        }
        byte[] result = run(runner, method, request, reruns);
        if (result == null || (request.answered() && !KeyModel.isAnswer(request, method, result))) {
          return false;
        }
        openReads.removeIf(model::explains);
      }
    }
    return openReads.isEmpty();
  }

  static List<Request> narrow(List<Request> requests, Hints hints, Reruns reruns) {
    KeyModel model = new KeyModel(reruns, requests.get(0).key());
    List<Request> narrowed = new ArrayList<>(inOrder(requests, hints));
    for (int i = 0; i < narrowed.size(); i++) {
      Request request = narrowed.get(i);
      Signature method = model.methodOf(request);
      if (method.write() && tookEffect(request) && !reruns.wasUndone(request)) {
        byte[] result = run(model, method, request, reruns);
        if (result != null && !request.answered()) {
          narrowed.set(i, answered(request, method, result));
        }
      }
    }
    return narrowed;
  }

  private static List<Request> inOrder(List<Request> requests, Hints hints) {
    return requests.stream()
        .map(hints::narrow)
        .sorted(Comparator.comparingLong(Request::startNanos))
        .toList();
  }

  private static boolean tookEffect(Request write) {
    return write.outcome() != Outcome.REFUSED && !ModelJudge.wasDropped(write);
  }

  private static byte @Nullable [] run(
      KeyModel model, Signature method, Request write, Reruns reruns) {
    Reruns.Inputs inputs =
        Objects.requireNonNullElse(reruns.inputsOf(write), ModelJudge.GUESSED_INPUTS);
    return model.write(ModelJudge.command(method, write), inputs);
  }

  private static Request answered(Request write, Signature method, byte[] result) {
    try {
      return answered(write, method.plainResult(result), null);
    } catch (ServiceException thrown) {
      return answered(write, null, thrown.getMessage());
    }
  }

  private static Request answered(Request write, @Nullable Object result, @Nullable String error) {
    return new Request(
        write.client(),
        write.id(),
        write.op(),
        write.key(),
        write.args(),
        write.startNanos(),
        write.startNanos(),
        Outcome.OK,
        result,
        error);
  }
}
