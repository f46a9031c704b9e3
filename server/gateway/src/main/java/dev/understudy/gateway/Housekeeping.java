package dev.understudy.gateway;

import dev.understudy.remote.Connection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The commands that the gateway answers itself, most of which clients send unasked, and what they
 * have said about one connection.
 */
final class Housekeeping {
  private final Connection cluster;
  private final Catalog catalog;
  private final Resending resending;
  private Replies.@Nullable Failure objectionWithoutId;
  private boolean resp3;

  /** Whether the client has given its name, or has shown what it is by its first commands. */
  private boolean recognized;

  /** A client sends a whole transaction before it reads that MULTI was refused. */
  private boolean inTransaction;

  Housekeeping(Connection cluster, Catalog catalog, Resending resending) {
    this.cluster = cluster;
    this.catalog = catalog;
    this.resending = resending;
  }

  boolean speaksResp3() {
    return resp3;
  }

  /** Why this connection may not make that call, or null if it may. */
  Replies.@Nullable Failure objectionTo(Catalog.Invocation call) {
    recognized = true;
    return call.method().write() && call.id() == null ? objectionWithoutId : null;
  }

  /** The reply, or null if the command is a call to the service. */
  @Nullable Object answer(String name, Command command) {
    if (inTransaction) {
      return answerInTransaction(name);
    }
    String first = command.size() > 1 && name.indexOf('.') < 0 ? command.keyword(1) : "";
    recognize(name, first);
    return switch (name) {
      case "HELLO" -> hello(first.isEmpty() ? (resp3 ? "3" : "2") : first);
      case "MULTI" -> {
        inTransaction = true;
        yield Replies.Failure.usage(
            "the gateway has no transactions, and refuses all commands until EXEC or DISCARD;"
                + " use a plain pipeline, such as redis-py's pipeline(transaction=False)");
      }
      case "NEWID" -> cluster.newId().toString();
      case "METHODS" -> catalog.help();
      case "PING" -> command.size() > 1 ? command.words().get(1) : new Replies.Status("PONG");
      case "ECHO" -> command.size() == 2 ? command.words().get(1) : wrongUse(name);
      case "SELECT" -> first.equals("0") ? Replies.OK : wrongUse(name);
      case "CLIENT" -> first.startsWith("SET") ? onClientInfo(command) : wrongUse(name);
      case "INFO" -> "# Server\r\nserver_name:understudy\r\nloading:0\r\n";
      case "CONFIG" ->
          first.equals("GET") && command.size() == 3 ? Map.of(command.text(2), "") : wrongUse(name);
      case "COMMAND" -> List.of();
      default -> null;
    };
  }

  /**
   * Older libraries give no name, but open with INFO, as ioredis does, or with HELLO, as Lettuce
   * does. The prompt of redis-cli opens with COMMAND DOCS.
   */
  private void recognize(String name, String first) {
    if (!recognized && (name.equals("INFO") || name.equals("HELLO"))) {
      objectionWithoutId = resending.objectionTo("");
    } else if (!recognized && name.equals("COMMAND") && first.equals("DOCS")) {
      recognized = true;
      objectionWithoutId = null;
    }
  }

  private static Replies.Failure wrongUse(String name) {
    return Replies.Failure.usage("the gateway does not support that use of " + name);
  }

  private Object answerInTransaction(String name) {
    inTransaction = !name.equals("EXEC") && !name.equals("DISCARD");
    return switch (name) {
      case "EXEC" ->
          new Replies.Failure("EXECABORT", "the gateway has no transactions: nothing ran");
      case "DISCARD" -> Replies.OK;
      default -> Replies.Failure.usage("not run, since it follows a refused MULTI");
    };
  }

  private Object onClientInfo(Command command) {
    if (command.size() == 4 && command.keyword(2).equals("LIB-NAME")) {
      recognized = true;
      objectionWithoutId = resending.objectionTo(command.keyword(3));
    }
    return Replies.OK;
  }

  private Object hello(String version) {
    if (!version.equals("2") && !version.equals("3")) {
      return new Replies.Failure("NOPROTO", "the gateway speaks versions 2 and 3");
    }
    resp3 = version.equals("3");
    Map<String, Object> fields = new LinkedHashMap<>();
    fields.put("server", "understudy");
    // Some libraries say who they are only to a server that is this new.
    fields.put("version", "7.2.0");
    fields.put("proto", resp3 ? 3L : 2L);
    fields.put("id", 0L);
    fields.put("mode", "standalone");
    fields.put("role", "master");
    fields.put("modules", List.of());
    return fields;
  }
}
