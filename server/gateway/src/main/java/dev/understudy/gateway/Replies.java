package dev.understudy.gateway;

import dev.understudy.api.ServiceException;
import dev.understudy.gateway.pipeline.Reply;
import dev.understudy.gateway.pipeline.Reply.Failure;
import dev.understudy.gateway.pipeline.Reply.Result;
import dev.understudy.gateway.pipeline.Reply.Status;
import dev.understudy.protocol.wire.MalformedException;
import dev.understudy.service.call.ResultParts;
import dev.understudy.service.consumers.EventId;
import dev.understudy.service.encoding.Strings;
import dev.understudy.service.events.StoredEvent;
import dev.understudy.service.schema.Shape;
import io.netty.buffer.ByteBuf;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Writes replies. Netty's encoder knows only RESP2, and newer clients ask for RESP3, which differs
 * here in its null and its maps.
 */
final class Replies extends ResultParts {
  /** Some parsers add the last digit's character code to a double, and then take off that of 0. */
  private static final long LARGEST_SAFE_IN_A_DOUBLE = (1L << 53) - '0';

  private final boolean resp3;
  private final ByteBuf out;
  private final long lastIndex;
  private boolean largeLongsAsText;

  private static final class TooLong extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private Replies(boolean resp3, ByteBuf out, long mostBytes) {
    this.resp3 = resp3;
    this.out = out;
    lastIndex = out.writerIndex() + mostBytes;
  }

  /**
   * Writes a {@link Reply}, a plain value or bytes.
   *
   * @param mostBytes an error replaces a longer reply. Each record repeats its fields' names, so
   *     the limit on results does not bound it.
   */
  static void write(Object reply, boolean resp3, long mostBytes, ByteBuf out) {
    int start = out.writerIndex();
    Failure instead;
    try {
      new Replies(resp3, out, mostBytes).onValue(reply);
      return;
    } catch (ServiceException thrown) {
      instead = new Failure("THROWN", String.valueOf(thrown.getMessage()));
    } catch (MalformedException | IllegalArgumentException bad) {
      instead = new Failure("UNKNOWN", "the result cannot be read: " + bad.getMessage());
    } catch (TooLong tooLong) {
      instead = Failure.ranBut("its reply is over this gateway's limit of " + mostBytes + " bytes");
    }
    write(instead, out.writerIndex(start).capacity(start));
    if (reply instanceof Reply.Entries entries) {
      entries.whenReplaced().accept(instead);
    }
  }

  static void write(Failure failure, ByteBuf out) {
    line('-', failure.code() + " " + failure.text().replaceAll("[\r\n]", " "), out);
  }

  @Override
  protected void onValue(@Nullable Object reply) {
    if (out.writerIndex() > lastIndex) {
      throw new TooLong();
    } else if (reply == null) {
      line(resp3 ? '_' : '$', resp3 ? "" : "-1", out);
    } else if (reply instanceof Result result) {
      writeResult(result);
    } else if (reply instanceof Reply.Streams streams) {
      writeStreams(streams);
    } else if (reply instanceof Reply.Entries entries) {
      writeEntries(entries);
    } else if (reply instanceof Long number && !(largeLongsAsText && isLarge(number))) {
      line(':', number.toString(), out);
    } else if (reply instanceof Boolean truth) {
      line(':', truth ? "1" : "0", out);
    } else if (reply instanceof Status status) {
      line('+', status.word(), out);
    } else if (reply instanceof Failure failure) {
      write(failure, out);
    } else if (reply instanceof List<?> items) {
      onList(items.size());
      items.forEach(this::onValue);
    } else if (reply instanceof Map<?, ?> fields) {
      onMap(fields.size());
      fields.forEach(
          (name, value) -> {
            onValue(name);
            onValue(value);
          });
    } else {
      onBytes(reply instanceof byte[] raw ? raw : Strings.bytesOf(reply.toString()));
    }
  }

  private static boolean isLarge(long number) {
    return number > LARGEST_SAFE_IN_A_DOUBLE || number < -LARGEST_SAFE_IN_A_DOUBLE;
  }

  @Override
  protected void onBytes(byte[] bytes) {
    line('$', Integer.toString(bytes.length), out);
    out.writeBytes(bytes).writeByte('\r').writeByte('\n');
  }

  @Override
  protected void onList(int items) {
    line('*', Integer.toString(items), out);
  }

  @Override
  protected void onMap(int entries) {
    line(resp3 ? '%' : '*', Integer.toString(entries * (resp3 ? 1 : 2)), out);
  }

  private void writeResult(Result result) {
    largeLongsAsText = result.largeLongsAsText();
    if (result.method().result().kind() == Shape.Kind.VOID) {
      // It throws if the method did.
      var unused = result.method().plainResult(result.encoded());
      onValue(Reply.OK);
    } else {
      read(result.method(), result.encoded());
    }
  }

  /** RESP2 has a null of its own for an array, and here has a pair for each key. */
  private void writeStreams(Reply.Streams streams) {
    if (streams.keys().isEmpty()) {
      line(resp3 ? '_' : '*', resp3 ? "" : "-1", out);
      return;
    }
    line(resp3 ? '%' : '*', Integer.toString(streams.keys().size()), out);
    for (List<StoredEvent> events : streams.keys()) {
      beginStream(events.get(0).key(), events.size());
      for (StoredEvent event : events) {
        List<Object> fields = streams.type().fieldsOf(event.value());
        // Redis has no entry without a field, and some libraries misread one.
        onValue(List.of(event.cursor(), fields.isEmpty() ? List.of("value", "") : fields));
      }
    }
  }

  private void beginStream(String name, int entries) {
    if (!resp3) {
      onList(2);
    }
    onValue(name);
    onList(entries);
  }

  /** A field of the event's own that is named {@code key} becomes {@code value.key}. */
  private void writeEntries(Reply.Entries entries) {
    line(resp3 ? '%' : '*', "1", out);
    beginStream(Reply.Entries.STREAM, entries.events().size());
    for (StoredEvent event : entries.events()) {
      List<Object> fields = new ArrayList<>(List.of("key", event.key()));
      for (Object next : entries.type().fieldsOf(event.value())) {
        fields.add(fields.size() % 2 == 0 && next.equals("key") ? "value.key" : next);
      }
      onValue(List.of(EventId.of(event), fields));
    }
  }

  private static void line(char type, String text, ByteBuf out) {
    out.writeByte(type).writeCharSequence(text, StandardCharsets.UTF_8);
    out.writeByte('\r').writeByte('\n');
  }
}
