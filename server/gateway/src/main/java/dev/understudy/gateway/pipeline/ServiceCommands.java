package dev.understudy.gateway.pipeline;

import dev.understudy.client.Client;
import dev.understudy.client.Outcome;
import dev.understudy.client.RequestId;
import dev.understudy.env.Environment;
import dev.understudy.protocol.TraceContext;
import dev.understudy.protocol.wire.Levels;
import dev.understudy.service.EventType;
import dev.understudy.service.UnknownPart;
import dev.understudy.service.schema.Schema;
import dev.understudy.service.schema.Shape;
import dev.understudy.service.schema.Signature;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Turns commands such as {@code INBOX.APPEND alice hi} into calls to the hosted service. */
final class ServiceCommands {
  private static final long MOST_AHEAD_MILLIS = 300_000;

  private static final String NEEDS_ID =
      "a write needs an id, so that it applies once if it is sent again: %1$s ARG... ID <a new"
          + " UUIDv7, or an id from NEWID> AFTER NONE. From a client that never resends, such as"
          + " redis-cli: ID NONE %1$s ARG...";

  private static final String NEEDS_ORDER =
      "a write with an id must state its order, since libraries resend out of order: %1$s ARG..."
          + " ID id AFTER <the id of the key's previous write, while that is unanswered>, or else"
          + " %1$s ARG... ID id AFTER NONE. The gateway's --allow-unordered-writes states AFTER"
          + " NONE for all its clients";

  /**
   * A call that is ready to be made.
   *
   * @param id null if it came without one, and for a read without AFTER
   * @param after null unless it has that word
   */
  record Invocation(
      Signature method,
      String key,
      byte[] command,
      @Nullable RequestId id,
      @Nullable After after,
      @Nullable TraceContext trace) {}

  /** The command that one must follow, or null if its sender says that there is none. */
  record After(@Nullable RequestId id) {}

  final SchemaNews news;

  private final Client client;
  private final InternalMethods internal = new InternalMethods();
  private final WriteDefaults defaults;
  private final Map<String, Signature> methods = new LinkedHashMap<>();
  private Schema schema;

  ServiceCommands(Environment env, Client client, WriteDefaults defaults) {
    this.client = client;
    this.defaults = defaults;
    load();
    news = new SchemaNews(env, client, this::load);
  }

  /** Takes the schema as the client last heard it. */
  private void load() {
    schema = Schema.decode(client.schema());
    internal.onSchema(schema, client.clusterMillis());
    for (Signature method : schema.methods()) {
      methods.put(commandName(method), method);
    }
  }

  private String commandName(Signature method) {
    return schema.fullNameOf(method).toUpperCase(Locale.ROOT);
  }

  /**
   * Calls back later with the version of a call's method by which to read a result that has new
   * parts, or with nothing if neither a manager nor the primary can tell.
   */
  void findLatest(Signature method, String key, byte[] result, Consumer<Optional<Signature>> then) {
    news.await(
        fresh -> {
          if (fresh) {
            then.accept(Optional.of(methods.getOrDefault(commandName(method), method)));
          } else {
            client.read(
                key,
                Schema.question(),
                (outcome, own) ->
                    then.accept(
                        outcome == Outcome.OK
                            ? Optional.ofNullable(Schema.decode(own).counterpart(method))
                                .filter(latest -> latest.knowsAllOf(result))
                            : Optional.empty()));
          }
        });
  }

  /** Throws {@link IllegalArgumentException} if the service has no events. */
  EventType eventType() {
    return EventType.of(schema);
  }

  /** See {@link Schema#requireUsualSpelling}. */
  void requireUsualSpelling(String key) {
    schema.requireUsualSpelling(key);
  }

  /** A line for each method that clients may call. */
  List<String> help() {
    return schema.callableMethods().stream().map(each -> commandName(each) + ": " + each).toList();
  }

  /** Whether a command that cannot be parsed may have an id. */
  static boolean mayHaveId(Command command) {
    return startsWithId(command) || idWordsAtEnd(command) > 0;
  }

  private static boolean startsWithId(Command command) {
    return command.size() > 2 && command.isKeyword(0, "ID");
  }

  private static boolean hasAfter(Command command) {
    return command.size() > 4 && startsWithId(command) && command.isKeyword(2, "AFTER");
  }

  private static int namePosition(Command command) {
    return hasAfter(command) ? 4 : startsWithId(command) ? 2 : 0;
  }

  /** How many of the last words read as {@code ID id} or {@code ID id AFTER id}. */
  private static int idWordsAtEnd(Command command) {
    int size = command.size();
    if (size > 4 && command.isKeyword(size - 4, "ID") && command.isKeyword(size - 2, "AFTER")) {
      return 4;
    }
    return size > 2 && command.isKeyword(size - 2, "ID") ? 2 : 0;
  }

  /** Throws {@link IllegalArgumentException} if the command is not a valid call. */
  Invocation parse(String firstWord, Command command) {
    if (startsWithId(command)) {
      RequestId id = command.isKeyword(1, "NONE") ? null : parseId(command.text(1));
      int first = namePosition(command) + 1;
      Signature method = method(command.keyword(first - 1));
      After after = hasAfter(command) ? parseAfter(command.text(3), id) : null;
      return invocation(method, command, first, command.size() - first, id, after);
    }
    Signature method = method(firstWord);
    int count = command.size() - 1;
    int before = count - idWordsAtEnd(command);
    if (before == count || before < method.requiredArguments()) {
      return invocation(method, command, 1, count, null, null);
    } else if (count <= method.parameters().size()
        && takesText(method, before)
        && !isNeededId(method, command.text(before + 1))) {
      throw new IllegalArgumentException(
          ("the last words could be a request id or arguments of %s, so put the id first:"
                  + " ID id AFTER id %s ARG..., or ID NONE %s ARG...")
              .formatted(method.name(), firstWord, firstWord));
    }
    RequestId id = parseId(command.text(before + 2));
    After after = count > before + 2 ? parseAfter(command.text(count), id) : null;
    return invocation(method, command, 1, before, id, after);
  }

  private After parseAfter(String text, @Nullable RequestId id) {
    if (id == null) {
      throw new IllegalArgumentException("only a command with an id can have AFTER");
    }
    RequestId after = text.equalsIgnoreCase("NONE") ? null : parseId(text);
    if (id.equals(after)) {
      throw new IllegalArgumentException("a command cannot come after itself");
    } else if (after != null && client.level() < Levels.SECOND) {
      throw new IllegalArgumentException(
          "an id after AFTER needs feature level 2, which is not yet enabled");
    }
    return new After(after);
  }

  /**
   * Whether a write ends as the manual has it, and would be refused if those words were arguments.
   * Its meaning must not change when a new version adds optional parameters.
   */
  private boolean isNeededId(Signature method, String keyword) {
    return method.write() && !defaults.idNone() && keyword.equals("ID");
  }

  /** Whether the word ID, in some case, could be that argument. */
  private static boolean takesText(Signature method, int position) {
    Shape shape = method.parameters().get(position).shape().required();
    return switch (shape.kind()) {
      case STRING, BYTES -> true;
      case ENUM -> shape.parts().stream().anyMatch(each -> each.name().equalsIgnoreCase("ID"));
      default -> false;
    };
  }

  private Signature method(String name) {
    Signature method = methods.get(name);
    if (method == null) {
      String text =
          "unknown command '%.60s'; the service has %s"
              .formatted(
                  name,
                  String.join(
                      ", ", schema.callableMethods().stream().map(this::commandName).toList()));
      // With a dot it may be of a service that has been added since.
      throw name.contains(".") ? new UnknownPart(text) : new IllegalArgumentException(text);
    }
    return method;
  }

  private static Invocation invocation(
      Signature method,
      Command command,
      int first,
      int count,
      @Nullable RequestId id,
      @Nullable After after) {
    if (count > method.parameters().size()) {
      throw new UnknownPart("wrong number of arguments (" + count + ") for " + method);
    }
    List<@Nullable Object> arguments = new ArrayList<>(count);
    for (int i = 0; i < count; i++) {
      boolean raw = method.parameters().get(i).shape().required().kind() == Shape.Kind.BYTES;
      arguments.add(
          raw ? command.words().get(first + i) : method.plainArgument(i, command.text(first + i)));
    }
    byte[] encoded = method.encodePlain(arguments);
    TraceContext trace = command.trace();
    // Programs may give every command an id, and a read that of a write.
    boolean isRemembered = method.write() || after != null;
    return new Invocation(
        method, method.key(encoded), encoded, isRemembered ? id : null, after, trace);
  }

  /** The error for a write that is internal, or leaves its id or its order unsaid. */
  Reply.@Nullable Failure objectionTo(Invocation call, Command command) {
    if (!call.method().write()) {
      return null;
    }
    String barred = schema.objectionToCallers(call.method());
    if (barred != null) {
      return internal.mayHaveRun(call.method(), call.id())
          ? new Reply.Failure("UNKNOWN", barred + ". An earlier copy of this command may have run")
          : Reply.Failure.usage(barred);
    } else if (call.id() == null) {
      return defaults.idNone() || startsWithId(command) ? null : usage(NEEDS_ID, call);
    }
    return defaults.afterNone() || call.after() != null ? null : usage(NEEDS_ORDER, call);
  }

  private Reply.Failure usage(String form, Invocation call) {
    return Reply.Failure.usage(form.formatted(commandName(call.method())));
  }

  /** A partition keeps an id until its time has passed, so a wrong clock would fill its table. */
  private RequestId parseId(String text) {
    RequestId id = RequestId.parse(text);
    long aheadMillis = id.issuedMillis() - client.newId().issuedMillis();
    // The cluster's own ids are ahead on purpose after its clocks have been put back.
    if (aheadMillis > MOST_AHEAD_MILLIS && !text.equals(id.toString())) {
      throw new IllegalArgumentException(
          "the id is dated %d s ahead of the cluster's time: set the clock of its maker, or use one that gives several ids the same millisecond"
              .formatted(aheadMillis / 1000));
    }
    return id;
  }
}
