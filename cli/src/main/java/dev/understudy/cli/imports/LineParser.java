package dev.understudy.cli.imports;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import dev.understudy.protocol.Partitioning;
import dev.understudy.protocol.Write;
import dev.understudy.service.encoding.PlainValues;
import dev.understudy.service.encoding.Scalars;
import dev.understudy.service.schema.Schema;
import dev.understudy.service.schema.Signature;
import dev.understudy.state.imports.Line;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Makes a write of a line such as {@code {"method": "append", "args": ["alice", "hi"]}}. */
record LineParser(Schema schema, int partitions) {
  private static final JsonFactory JSON = new JsonFactory();
  private static final String FORM = "a line is {\"method\": NAME, \"args\": [...]}";

  /** It leaves room for the line's number and the job's. */
  private static final int MOST_CALL_BYTES = Write.MAX_COMMAND_BYTES - 64;

  /** Throws {@link IllegalArgumentException} with the reason if it is bad. */
  Line parse(long number, String text) {
    try (JsonParser in = JSON.createParser(text)) {
      require(in.nextToken() == JsonToken.START_OBJECT, "it is no object");
      String name = null;
      List<@Nullable Object> arguments = null;
      long content = 0;
      for (String field = in.nextFieldName(); field != null; field = in.nextFieldName()) {
        JsonToken token = in.nextToken();
        if (field.equals("method") && name == null && token == JsonToken.VALUE_STRING) {
          name = in.getText();
        } else if (field.equals("args") && arguments == null && token == JsonToken.START_ARRAY) {
          arguments = new ArrayList<>();
          content = readArguments(in, text, arguments);
        } else {
          require(false, "its field " + Scalars.quote(field) + " does not fit");
        }
      }
      require(in.nextToken() == null, "more follows its object");
      if (name == null || arguments == null) {
        throw new IllegalArgumentException("it lacks a field: " + FORM);
      }
      return lineOf(number, Line.mix(content, Partitioning.hashOf(name)), name, arguments);
    } catch (JsonProcessingException bad) {
      throw new IllegalArgumentException("it is not JSON: " + bad.getOriginalMessage(), bad);
    } catch (IOException impossible) {
      throw new UncheckedIOException(impossible);
    }
  }

  /** Returns a hash of their tokens, so that spaces and escapes make no difference. */
  private static long readArguments(JsonParser in, String text, List<@Nullable Object> into)
      throws IOException {
    long hash = 0;
    int depth = 0;
    int start = 0;
    for (JsonToken token = in.nextToken();
        depth > 0 || token != JsonToken.END_ARRAY;
        token = in.nextToken()) {
      String word = in.getText();
      hash = Line.mix(hash + (token == JsonToken.VALUE_STRING ? 1 : 2), Partitioning.hashOf(word));
      if (token.isStructStart() && depth++ == 0) {
        start = (int) in.currentTokenLocation().getCharOffset();
      } else if (token.isStructEnd() && --depth == 0) {
        int end = (int) in.currentTokenLocation().getCharOffset() + 1;
        into.add(PlainValues.fromJson(text.substring(start, end)));
      } else if (depth == 0) {
        into.add(
            switch (token) {
              case VALUE_STRING -> word;
              case VALUE_NULL -> null;
              default -> PlainValues.fromJson(word);
            });
      }
    }
    return hash;
  }

  private Line lineOf(long number, long content, String name, List<@Nullable Object> arguments) {
    Signature method = schema.method(name);
    if (!method.write()) {
      throw new IllegalArgumentException(name + " is no write");
    }
    String objection = schema.objectionToCallers(method);
    if (objection != null) {
      throw new IllegalArgumentException(objection);
    }
    byte[] call = method.encodePlain(arguments);
    if (call.length > MOST_CALL_BYTES) {
      throw new IllegalArgumentException(
          "the call takes %d bytes, and the limit is %d".formatted(call.length, MOST_CALL_BYTES));
    }
    return new Line(number, content, Partitioning.partitionOf(method.key(call), partitions), call);
  }

  private static void require(boolean holds, String complaint) {
    if (!holds) {
      throw new IllegalArgumentException(complaint + ": " + FORM);
    }
  }
}
