package dev.understudy.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.understudy.env.Environment;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The results of erasures, until their callers may hear of them. If they waited at the node, that
 * would look like a queue, and the client would send less.
 */
final class HeldResults {
  private final Environment env;
  private final Map<Long, Callback> bySerial = new LinkedHashMap<>(0);

  HeldResults(Environment env) {
    this.env = env;
  }

  int size() {
    return bySerial.size();
  }

  void add(Call call, byte[] result) {
    long serial = call.serial;
    bySerial.put(serial, call.callback);
    env.schedule(call.holdMillis * 1_000_000L, () -> end(serial, Outcome.OK, result));
  }

  /** None may pass for a success before its time. */
  void giveUp(String reason) {
    List.copyOf(bySerial.keySet())
        .forEach(serial -> end(serial, Outcome.UNKNOWN, reason.getBytes(UTF_8)));
  }

  private void end(long serial, Outcome outcome, byte[] body) {
    Callback callback = bySerial.remove(serial);
    if (callback != null) {
      callback.onDone(outcome, body);
    }
  }
}
