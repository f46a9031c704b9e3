package dev.understudy.workload.check;

import dev.understudy.workload.history.Request;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** A request to the inbox, boiled down to numbers. */
final class InboxCall {
  /** The inbox's methods. */
  enum Op {
    APPEND,
    MARK_READ,
    DELETE,
    LIST,
    UNREAD
  }

  private static final long[] NONE = {};

  final Op op;

  /** Its position in the key's list of requests. */
  final int source;

  final int client;
  final long start;
  final long end;

  /** The id, the limit, or a hash of the body. */
  final long argument;

  /** The id, the count, or 1 for true. */
  final long result;

  /** For each listed message: its id, a hash of its body, and 1 if it was read. */
  final long[] listed;

  /** Its number among the answered or the unanswered calls, appends apart. */
  int number;

  /** The call cannot have run once a higher id than this existed. */
  int lastFittingId = Integer.MAX_VALUE;

  /** By {@link Turns}, it ran once the first of these ids existed, and before the second did. */
  long turnFromId = Long.MAX_VALUE;

  long turnUntilId;

  /** For a delete: the lists that show its message, and so came first. */
  List<InboxCall> shownBy = List.of();

  /** The next call that may have deleted the same message. */
  @Nullable InboxCall nextDeleter;

  /** Throws {@link IllegalArgumentException} if a value has the wrong type. */
  InboxCall(Request request, int source) {
    this.source = source;
    client = request.client();
    op =
        switch (request.op()) {
          case "append" -> Op.APPEND;
          case "markRead" -> Op.MARK_READ;
          case "delete" -> Op.DELETE;
          case "list" -> Op.LIST;
          case "unread" -> Op.UNREAD;
          default -> throw new IllegalArgumentException("the inbox has no method " + request.op());
        };
    start = request.startNanos();
    end = request.answered() ? request.endNanos() : Timeline.OPEN;
    argument =
        op == Op.UNREAD
            ? 0
            : op == Op.APPEND ? hash(request.args().get(0)) : number(request.args().get(0));
    Object answer = request.result();
    listed = request.answered() && op == Op.LIST ? listed(answer) : NONE;
    result =
        !request.answered() || op == Op.LIST ? 0 : op == Op.DELETE ? flag(answer) : number(answer);
  }

  boolean answered() {
    return end != Timeline.OPEN;
  }

  boolean mayHaveDeleted() {
    return op == Op.DELETE && (result == 1 || !answered());
  }

  int messages() {
    return listed.length / 3;
  }

  long id(int message) {
    return listed[3 * message];
  }

  long body(int message) {
    return listed[3 * message + 1];
  }

  boolean wasRead(int message) {
    return listed[3 * message + 2] == 1;
  }

  private static long[] listed(@Nullable Object answer) {
    List<?> messages = as(List.class, answer, "a list of messages");
    long[] listed = new long[3 * messages.size()];
    for (int i = 0; i < messages.size(); i++) {
      Map<?, ?> message = as(Map.class, messages.get(i), "a message");
      listed[3 * i] = number(message.get("id"));
      listed[3 * i + 1] = hash(message.get("body"));
      listed[3 * i + 2] = flag(message.get("read"));
    }
    return listed;
  }

  private static long number(@Nullable Object value) {
    return as(Number.class, value, "a number").longValue();
  }

  private static long flag(@Nullable Object value) {
    return as(Boolean.class, value, "true or false") ? 1 : 0;
  }

  /** A checksum, which sees any local damage, beside the length and the first letters. */
  private static long hash(@Nullable Object value) {
    byte[] body = as(String.class, value, "text").getBytes(StandardCharsets.UTF_8);
    CRC32C checksum = new CRC32C();
    checksum.update(body);
    long head = body.length;
    for (int i = 0; i < Math.min(body.length, 16); i++) {
      head = head * 131 + body[i];
    }
    return Prefix.scramble(head) ^ checksum.getValue();
  }

  private static <T> T as(Class<T> type, @Nullable Object value, String expected) {
    if (!type.isInstance(value)) {
      throw new IllegalArgumentException("expected " + expected + ", but found " + value);
    }
    return type.cast(value);
  }
}
