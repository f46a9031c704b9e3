package dev.understudy.gateway;

import dev.understudy.remote.Cluster;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The commands that the gateway answers itself, most of which clients send unasked. */
final class Housekeeping {
  private final Cluster cluster;
  private final Catalog catalog;

  Housekeeping(Cluster cluster, Catalog catalog) {
    this.cluster = cluster;
    this.catalog = catalog;
  }

  /** The reply, or null if the command is not one of these. */
  @Nullable Object answer(String name, Command command) {
    String first = command.size() > 1 && name.indexOf('.') < 0 ? command.keyword(1) : "";
    return switch (name) {
      case "NEWID" -> cluster.newId().toString();
      case "METHODS" -> catalog.help();
      case "PING" -> command.size() > 1 ? command.words().get(1) : new Replies.Status("PONG");
      case "ECHO" -> command.size() == 2 ? command.words().get(1) : wrongUse(name);
      case "SELECT" -> first.equals("0") ? Replies.OK : wrongUse(name);
      case "CLIENT" -> first.startsWith("SET") ? Replies.OK : wrongUse(name);
      case "INFO" -> "# Server\r\nserver_name:understudy\r\nloading:0\r\n";
      case "CONFIG" ->
          first.equals("GET") && command.size() == 3 ? Map.of(command.text(2), "") : wrongUse(name);
      case "COMMAND" -> List.of();
      default -> null;
    };
  }

  private static Replies.Failure wrongUse(String name) {
    return Replies.Failure.usage("the gateway does not support that use of " + name);
  }

  static Map<String, Object> hello(boolean resp3) {
    Map<String, Object> fields = new LinkedHashMap<>();
    fields.put("server", "understudy");
    fields.put("version", "7.0.0");
    fields.put("proto", resp3 ? 3L : 2L);
    fields.put("id", 0L);
    fields.put("mode", "standalone");
    fields.put("role", "master");
    fields.put("modules", List.of());
    return fields;
  }
}
