package dev.understudy.workload.check;

import dev.understudy.api.ServiceException;
import dev.understudy.client.Outcome;
import dev.understudy.service.BoundService;
import dev.understudy.service.Signature;
import dev.understudy.service.StateMachine;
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

  static List<Request> narrow(List<Request> requests, Hints hints, Reruns reruns) {
    BoundService service = reruns.versions().get(0);
    StateMachine model =
        new HostedMachine(service.open(new ModelStore(requests.get(0).key())), reruns.watcher());
    List<Request> narrowed = new ArrayList<>(requests.stream().map(hints::narrow).toList());
    narrowed.sort(Comparator.comparingLong(Request::startNanos));
    for (int i = 0; i < narrowed.size(); i++) {
      Request request = narrowed.get(i);
      Signature method = service.description().method(request.op());
      if (method.write()
          && request.outcome() != Outcome.REFUSED
          && !ModelJudge.wasDropped(request)) {
        Reruns.Inputs inputs =
            Objects.requireNonNullElse(reruns.inputsOf(request), ModelJudge.GUESSED_INPUTS);
        byte[] result =
            ModelJudge.unlessDropped(
                () ->
                    model.write(
                        ModelJudge.command(method, request), inputs.wallMillis(), inputs.seed()));
        if (result != null && !request.answered()) {
          narrowed.set(i, answered(request, method, result));
        }
      }
    }
    return narrowed;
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
