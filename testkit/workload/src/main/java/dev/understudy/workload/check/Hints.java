package dev.understudy.workload.check;

import dev.understudy.client.Outcome;
import dev.understudy.workload.history.Request;
import java.util.OptionalLong;

/**
 * What the system under test says of its own order. It is not believed: a hint only narrows the
 * time in which a request may take effect, so an order found with hints is valid without them.
 */
public interface Hints {
  /** When a write took effect. Empty for a read, or for a write that never did. */
  OptionalLong tookEffectNanos(Request request);

  /** The request, allowed no freedom that the hint does not need. */
  default Request narrow(Request request) {
    OptionalLong hint = tookEffectNanos(request);
    long start = Math.max(request.startNanos(), hint.orElse(Long.MIN_VALUE));
    long end = request.endNanos();
    Outcome outcome = request.outcome();
    if (request.answered() && hint.isPresent()) {
      start = Math.min(start, end);
      end = start;
    } else if (!request.answered() && hint.isEmpty()) {
      outcome = Outcome.REFUSED;
    }
    return new Request(
        request.client(),
        request.id(),
        request.op(),
        request.key(),
        request.args(),
        start,
        end,
        outcome,
        request.result(),
        request.error());
  }
}
