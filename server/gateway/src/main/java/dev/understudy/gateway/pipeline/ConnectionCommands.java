package dev.understudy.gateway.pipeline;

import dev.understudy.client.Client;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The commands that the gateway answers itself, most of which clients send unasked, and what they
 * have said about one connection.
 */
final class ConnectionCommands {
  /** By how much a node's time can fall behind its peers' between their heartbeats. */
  private static final long NODES_APART_MILLIS = 25;

  private static final Reply.Failure NO_PASSWORDS =
      Reply.Failure.usage("the gateway has no passwords: with --tls it demands a certificate");

  /** What redis-benchmark asks for. */
  private static final Map<String, String> SETTINGS = Map.of("save", "", "appendonly", "yes");

  /** How libraries that read an integer into 64 bits or more begin their LIB-NAME. */
  private static final Pattern HOLDS_LONGS =
      Pattern.compile("(REDIS-PY|LETTUCE|JEDIS|GO-REDIS)(\\(.*)?");

  private final Client client;
  private final ServiceCommands catalog;
  private boolean resp3;

  /** Any other client may read an integer into a double, as those for JavaScript do. */
  private boolean holdsLongs;

  /** A client sends a whole transaction before it reads that MULTI was refused. */
  private boolean inTransaction;

  ConnectionCommands(Client client, ServiceCommands catalog) {
    this.client = client;
    this.catalog = catalog;
  }

  boolean speaksResp3() {
    return resp3;
  }

  boolean isInTransaction() {
    return inTransaction;
  }

  /** The reply, or null if the command is a call to the service. */
  @Nullable Object answer(String name, Command command) {
    if (inTransaction) {
      return answerInTransaction(name);
    }
    if (name.indexOf('.') >= 0 || name.equals("ID")) {
      return null;
    }
    String first = command.size() > 1 ? command.keyword(1) : "";
    return switch (name) {
      case "HELLO" -> hello(first.isEmpty() ? (resp3 ? "3" : "2") : first, command);
      case "AUTH" -> NO_PASSWORDS;
      case "MULTI" -> {
        inTransaction = true;
        yield Reply.Failure.usage(
            "the gateway has no transactions, and refuses all commands until EXEC or DISCARD;"
                + " use a plain pipeline, such as redis-py's pipeline(transaction=False)");
      }
      case "NEWID" -> client.newId().toString();
      case "METHODS" -> catalog.help();
      case "PING" -> command.size() > 1 ? command.words().get(1) : new Reply.Status("PONG");
      case "ECHO" -> command.size() == 2 ? command.words().get(1) : wrongUse(name);
      case "SELECT" -> first.equals("0") ? Reply.OK : wrongUse(name);
      case "CLIENT" -> first.startsWith("SET") ? noteLibrary(command) : wrongUse(name);
      case "INFO" -> "# Server\r\nserver_name:understudy\r\nloading:0\r\n";
      case "CONFIG" ->
          first.equals("GET") && command.size() > 2 ? settings(command) : wrongUse(name);
      case "COMMAND" -> describeCommands(first, command);
      default -> null;
    };
  }

  private Object noteLibrary(Command command) {
    if (command.size() == 4 && command.isKeyword(2, "LIB-NAME")) {
      holdsLongs = HOLDS_LONGS.matcher(command.keyword(3)).matches();
    }
    return Reply.OK;
  }

  /** A reply in a form that this connection's library does not change. */
  Object fitted(Object reply) {
    return !holdsLongs && reply instanceof Reply.Result result
        ? new Reply.Result(result.method(), result.encoded(), true)
        : reply;
  }

  /** Seconds and microseconds, as Redis gives them. */
  void askTime(long nowNanos, Consumer<Object> then) {
    client.askTime(
        timeAt -> {
          long millis = timeAt.applyAsLong(nowNanos) - NODES_APART_MILLIS;
          then.accept(List.of(Long.toString(millis / 1000), Long.toString(millis % 1000 * 1000)));
        });
  }

  private static Map<String, String> settings(Command command) {
    Map<String, String> found = new LinkedHashMap<>();
    for (int i = 2; i < command.size(); i++) {
      found.computeIfAbsent(command.text(i).toLowerCase(Locale.ROOT), SETTINGS::get);
    }
    return found;
  }

  /** As a server that describes none of its commands. */
  private static Object describeCommands(String question, Command command) {
    return switch (question) {
      case "", "LIST" -> List.of();
      case "COUNT" -> 0L;
      case "DOCS" -> Map.of();
      case "INFO" -> Collections.nCopies(command.size() - 2, null);
      default -> wrongUse("COMMAND");
    };
  }

  private static Reply.Failure wrongUse(String name) {
    return Reply.Failure.usage("the gateway does not support that use of " + name);
  }

  private Object answerInTransaction(String name) {
    inTransaction = !name.equals("EXEC") && !name.equals("DISCARD");
    return switch (name) {
      case "EXEC" -> new Reply.Failure("EXECABORT", "the gateway has no transactions: nothing ran");
      case "DISCARD" -> Reply.OK;
      default -> Reply.Failure.usage("not run, since it follows a refused MULTI");
    };
  }

  private Object hello(String version, Command command) {
    if (!version.equals("2") && !version.equals("3")) {
      return new Reply.Failure("NOPROTO", "the gateway speaks versions 2 and 3");
    }
    for (int i = 2; i < command.size(); i += 2) {
      if (command.isKeyword(i, "AUTH")) {
        return NO_PASSWORDS;
      } else if (!command.isKeyword(i, "SETNAME") || i + 1 == command.size()) {
        return wrongUse("HELLO");
      }
    }
    resp3 = version.equals("3");
    Map<String, Object> fields = new LinkedHashMap<>();
    fields.put("server", "understudy");
    fields.put("version", "7.2.0");
    fields.put("proto", resp3 ? 3L : 2L);
    fields.put("id", 0L);
    fields.put("mode", "standalone");
    fields.put("role", "master");
    fields.put("modules", List.of());
    return fields;
  }
}
