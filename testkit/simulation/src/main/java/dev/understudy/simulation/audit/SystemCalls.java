package dev.understudy.simulation.audit;

import dev.understudy.api.ServiceException;
import dev.understudy.client.Outcome;
import dev.understudy.client.RequestId;
import dev.understudy.protocol.Write;
import dev.understudy.service.rows.KeyedStore;
import dev.understudy.service.schema.Schema;
import dev.understudy.service.schema.Signature;
import dev.understudy.simulation.check.MessageLedger;
import dev.understudy.state.machine.SystemCommand;
import dev.understudy.workload.check.Finding;
import dev.understudy.workload.history.Request;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The calls that system commands have made, as requests for their keys' histories. */
public final class SystemCalls {
  private static final int NO_CLIENT = -1;

  /** Leaves room for an order among the writes that are applied at one instant. */
  private static final long DURATION_NANOS = 10_000;

  private final Map<String, Map<String, Request>> byKeyAndId = new ConcurrentHashMap<>();
  private final Map<String, SystemCommand> commandsById = new ConcurrentHashMap<>();

  /**
   * A replica has applied the entry of such a call. Nobody can see it before the first does, and
   * everybody must afterwards.
   */
  public void onApplied(Write named, byte[] result, Schema schema, long nanos) {
    SystemCommand command = Objects.requireNonNull(SystemCommand.in(named));
    byte[] call = Objects.requireNonNull(command.call());
    Signature method = schema.methodOf(call);
    List<@Nullable Object> arguments = new ArrayList<>(method.plainArguments(call));
    arguments.remove(method.keyPosition());
    Object value = null;
    String error = null;
    try {
      value = method.plainResult(result);
    } catch (ServiceException thrown) {
      error = thrown.getMessage();
    }
    String id = new RequestId(named.client(), named.sequence(), 0).toString();
    Request request =
        new Request(
            NO_CLIENT,
            id,
            method.name(),
            method.key(call),
            arguments,
            nanos,
            nanos + DURATION_NANOS,
            Outcome.OK,
            value,
            error);
    commandsById.put(id, command);
    byKeyAndId
        .computeIfAbsent(request.key(), key -> new ConcurrentHashMap<>())
        .merge(id, request, (one, other) -> one.startNanos() <= other.startNanos() ? one : other);
  }

  public List<Request> of(String key) {
    return byKeyAndId.getOrDefault(key, Map.of()).values().stream()
        .sorted(Comparator.comparingLong(Request::startNanos).thenComparing(Request::id))
        .toList();
  }

  public boolean wasUndone(Request write) {
    return write.client() == NO_CLIENT && write.error() != null;
  }

  public boolean claim(Request write, KeyedStore model) {
    SystemCommand command = commandsById.get(write.id());
    // A message's claim needs the rows of other keys. MessagesOnce checks it.
    return command == null || MessageLedger.messageOf(command) != null || command.claim(model);
  }

  public List<Finding> failed() {
    return byKeyAndId.keySet().stream()
        .sorted()
        .flatMap(key -> of(key).stream())
        .filter(this::wasUndone)
        .map(call -> Finding.ofFailedLaterCall(call.key(), call.op(), String.valueOf(call.error())))
        .toList();
  }
}
