package dev.understudy.workload.load;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.module.SimpleModule;
import dev.understudy.env.Environment;
import dev.understudy.service.schema.Schema;
import dev.understudy.service.schema.Signature;
import dev.understudy.workload.scenario.Origin;
import dev.understudy.workload.scenario.ScenarioException;
import java.io.IOException;
import java.util.Iterator;
import java.util.List;

/**
 * One client's share of the writes that a real cluster logged. Reads are not logged, so it adds the
 * workload's read-back of their keys, which lets the check see what the writes did.
 */
final class RealCalls {
  private static final int WRITES_PER_READ = 3;
  private static final ObjectMapper JSON =
      new ObjectMapper()
          .registerModule(new SimpleModule().addDeserializer(Number.class, new ExactNumbers()));

  private final Load load;
  private final Caller caller;
  private final List<Timed> calls;

  record Timed(long atNanos, Call call) {}

  /** A double would round a decimal, and a decimal has no negative zero. */
  private static final class ExactNumbers extends JsonDeserializer<Number> {
    @Override
    public Number deserialize(JsonParser in, DeserializationContext unused) throws IOException {
      if (in.getText().equals("-0.0")) {
        return -0.0;
      }
      return in.getNumberValueExact();
    }
  }

  /** A key stays with one client, which keeps its writes in order as far as their times do. */
  RealCalls(Load load, int client, Caller caller) {
    this.load = load;
    this.caller = caller;
    calls =
        load.realCalls.stream()
            .filter(each -> Math.floorMod(each.call.key.hashCode(), load.clients()) == client)
            .toList();
  }

  static Timed encode(Origin.Call written, Schema schema) {
    try {
      Signature method = schema.method(written.op());
      byte[] command = method.encodePlain(JSON.readValue(written.args(), List.class));
      return new Timed(written.atNanos(), new Call(method, method.key(command), command, 0));
    } catch (JsonProcessingException | IllegalArgumentException bad) {
      throw new ScenarioException(
          "the call %s %s does not fit the service: %s"
              .formatted(written.op(), written.args(), bad.getMessage()));
    }
  }

  /** Sends those that are due from now until the end. */
  void schedule(Environment env, long nowNanos, long zeroNanos, long endNanos) {
    for (Timed each : calls) {
      long due = zeroNanos + each.atNanos;
      if (due >= nowNanos && due < endNanos) {
        env.schedule(due - nowNanos, () -> send(each.call, due));
      }
    }
  }

  private void send(Call call, long dueNanos) {
    caller.send(call, 0, false, dueNanos);
    if (caller.draw.random().nextInt(WRITES_PER_READ) == 0) {
      read(call.key);
    }
  }

  Iterator<String> keys() {
    return calls.stream().map(each -> each.call.key).distinct().iterator();
  }

  private void read(String key) {
    load.workload
        .readBack(caller.draw.of(key))
        .forEach(call -> caller.send(call, 0, false, Long.MIN_VALUE));
  }
}
