package dev.understudy.gateway;

import dev.understudy.client.RequestId;
import dev.understudy.remote.Connection;
import dev.understudy.service.Schema;
import dev.understudy.service.Shape;
import dev.understudy.service.Signature;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Turns commands such as {@code INBOX.APPEND alice hi} into calls to the hosted service. */
final class Catalog {
  private static final long REFRESH_EVERY_NANOS = 1_000_000_000;
  private static final long MOST_AHEAD_MILLIS = 300_000;

  /** A call that is ready to be made. */
  record Invocation(Signature method, String key, byte[] command, @Nullable RequestId id) {}

  private final Connection cluster;
  private final Map<String, Signature> methods = new LinkedHashMap<>();
  private long nextRefreshNanos;
  private boolean takesChains;

  Catalog(Connection cluster) {
    this.cluster = cluster;
    load();
  }

  /** Takes the schema as the client last heard it. */
  void load() {
    Schema schema = cluster.schema();
    // Only a service on a store saves no state of its own.
    takesChains = schema.state().kind() == Shape.Kind.VOID;
    for (Signature method : schema.methods()) {
      methods.put((schema.name() + "." + method.name()).toUpperCase(Locale.ROOT), method);
    }
  }

  boolean takesChains() {
    return takesChains;
  }

  /** A line for each method. */
  List<String> help() {
    List<String> lines = new ArrayList<>();
    methods.forEach((name, method) -> lines.add(name + ": " + method));
    return lines;
  }

  /** Asks for the schema, unless that was done a moment ago. Returns whether it did. */
  boolean askForNews() {
    long now = cluster.environment().nanos();
    if (now < nextRefreshNanos) {
      return false;
    }
    nextRefreshNanos = now + REFRESH_EVERY_NANOS;
    cluster.refreshSchema();
    return true;
  }

  /** Throws {@link IllegalArgumentException} if the command is not a valid call. */
  Invocation parse(String name, Command command) {
    Signature method = methods.get(name);
    if (method == null) {
      throw new IllegalArgumentException(
          "unknown command '%.60s'; the service has %s"
              .formatted(name, String.join(", ", methods.keySet())));
    }
    int count = command.size() - 1;
    RequestId id = null;
    if (count - 2 >= method.requiredArguments() && command.keyword(count - 1).equals("ID")) {
      id = parseId(command.text(count));
      count -= 2;
    }
    method.checkCount(count);
    List<@Nullable Object> arguments = new ArrayList<>(count);
    for (int i = 0; i < count; i++) {
      boolean raw = method.parameters().get(i).shape().required().kind() == Shape.Kind.BYTES;
      arguments.add(
          raw ? command.words().get(i + 1) : method.plainArgument(i, command.text(i + 1)));
    }
    byte[] encoded = method.encodePlain(arguments);
    return new Invocation(method, method.key(encoded), encoded, id);
  }

  /** A partition keeps an id until its time has passed, so a wrong clock would fill its table. */
  private RequestId parseId(String text) {
    RequestId id = RequestId.parse(text);
    long aheadMillis = id.issuedMillis() - cluster.newId().issuedMillis();
    if (aheadMillis > MOST_AHEAD_MILLIS) {
      throw new IllegalArgumentException(
          "the id is dated %d s ahead of the cluster's time: set the clock of its maker"
              .formatted(aheadMillis / 1000));
    }
    return id;
  }
}
