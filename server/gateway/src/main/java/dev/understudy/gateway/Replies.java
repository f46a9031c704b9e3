package dev.understudy.gateway;

import dev.understudy.api.ServiceException;
import dev.understudy.gateway.pipeline.Reply;
import dev.understudy.gateway.pipeline.Reply.Failure;
import dev.understudy.gateway.pipeline.Reply.Result;
import dev.understudy.gateway.pipeline.Reply.Status;
import dev.understudy.protocol.wire.MalformedException;
import dev.understudy.service.Shape;
import dev.understudy.service.events.StoredEvent;
import io.netty.buffer.ByteBuf;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Writes replies. Netty's encoder knows only RESP2, and newer clients ask for RESP3, which differs
 * here in its null and its maps.
 */
final class Replies {
  private Replies() {}

  /** Writes a {@link Reply}, a plain value or bytes. */
  static void write(@Nullable Object reply, boolean resp3, ByteBuf out) {
    if (reply == null) {
      line(resp3 ? '_' : '$', resp3 ? "" : "-1", out);
    } else if (reply instanceof Result result) {
      write(decode(result), resp3, out);
    } else if (reply instanceof Reply.Streams streams) {
      writeStreams(streams, resp3, out);
    } else if (reply instanceof Long number) {
      line(':', number.toString(), out);
    } else if (reply instanceof Boolean truth) {
      line(':', truth ? "1" : "0", out);
    } else if (reply instanceof Status status) {
      line('+', status.word(), out);
    } else if (reply instanceof Failure failure) {
      line('-', failure.code() + " " + failure.text().replaceAll("[\r\n]", " "), out);
    } else if (reply instanceof List<?> items) {
      line('*', Integer.toString(items.size()), out);
      items.forEach(item -> write(item, resp3, out));
    } else if (reply instanceof Map<?, ?> fields) {
      line(resp3 ? '%' : '*', Integer.toString(fields.size() * (resp3 ? 1 : 2)), out);
      fields.forEach(
          (name, value) -> {
            write(name, resp3, out);
            write(value, resp3, out);
          });
    } else {
      byte[] bytes =
          reply instanceof byte[] raw ? raw : reply.toString().getBytes(StandardCharsets.UTF_8);
      line('$', Integer.toString(bytes.length), out);
      out.writeBytes(bytes).writeByte('\r').writeByte('\n');
    }
  }

  /** RESP2 has a null of its own for an array, and here has a pair for each key. */
  private static void writeStreams(Reply.Streams streams, boolean resp3, ByteBuf out) {
    if (streams.keys().isEmpty()) {
      line(resp3 ? '_' : '*', resp3 ? "" : "-1", out);
      return;
    }
    line(resp3 ? '%' : '*', Integer.toString(streams.keys().size()), out);
    for (List<StoredEvent> events : streams.keys()) {
      if (!resp3) {
        line('*', "2", out);
      }
      write(events.get(0).key(), resp3, out);
      line('*', Integer.toString(events.size()), out);
      for (StoredEvent event : events) {
        write(List.of(event.cursor(), streams.type().fieldsOf(event.value())), resp3, out);
      }
    }
  }

  private static @Nullable Object decode(Result result) {
    try {
      return withBytes(result.method().result(), result.method().plainResult(result.encoded()));
    } catch (ServiceException thrown) {
      return new Failure("THROWN", String.valueOf(thrown.getMessage()));
    } catch (MalformedException | IllegalArgumentException bad) {
      return new Failure("UNKNOWN", "the result cannot be read: " + bad.getMessage());
    }
  }

  /** The protocol carries bytes as they are, so a result that is only bytes needs no Base64. */
  private static @Nullable Object withBytes(Shape shape, @Nullable Object value) {
    return switch (shape.required().kind()) {
      case VOID -> Reply.OK;
      case BYTES -> value == null ? null : Base64.getDecoder().decode((String) value);
      default -> value;
    };
  }

  private static void line(char type, String text, ByteBuf out) {
    out.writeByte(type).writeCharSequence(text, StandardCharsets.UTF_8);
    out.writeByte('\r').writeByte('\n');
  }
}
