package dev.understudy.workload.history;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.understudy.client.Outcome;
import dev.understudy.protocol.wire.Encoder;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A history in JSON Lines: one line for each request. */
public final class HistoryFile {
  private static final ObjectMapper JSON =
      JsonMapper.builder(
              // The keys of a service's maps are names here, and may be as long as a call.
              JsonFactory.builder()
                  .streamReadConstraints(
                      StreamReadConstraints.builder().maxNameLength(Integer.MAX_VALUE).build())
                  .build())
          .enable(
              DeserializationFeature.USE_LONG_FOR_INTS,
              DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .disable(SerializationFeature.FLUSH_AFTER_WRITE_VALUE)
          .build();

  private static final String BYTE_ORDER_MARK = "\uFEFF";
  private static final Pattern SURROGATE_OR_BACKSLASH =
      Pattern.compile("\\\\(?:u([dD][89a-fA-F]\\p{XDigit}{2})|\\\\)");

  private HistoryFile() {}

  /** Each line carries any settings, so that a part of the file can be checked too. */
  public static void write(History history, Path file) throws IOException {
    try (JsonGenerator out = JSON.createGenerator(Files.newOutputStream(file))) {
      out.setRootValueSeparator(null);
      history.forEach(request -> write(request, history.settings(), out));
    } catch (UncheckedIOException failure) {
      throw new IOException(file + ": " + failure.getMessage(), failure);
    }
  }

  /**
   * Reads a file, or throws {@link IllegalArgumentException} with the line and the cause.
   *
   * @param validator may throw the same for a request that makes no sense
   */
  public static History read(Path file, Consumer<Request> validator) throws IOException {
    RequestLog log =
        new RequestLog(
            new Chunks(), (key, position, array, in) -> request(tree(Bodies.unpack(array, in))));
    Map<String, String> settings = new TreeMap<>();
    Encoder packed = new Encoder(256);
    long number = 0;
    try (BufferedReader lines = Files.newBufferedReader(file)) {
      for (String line; (line = lines.readLine()) != null; ) {
        number++;
        if (line.isBlank()) {
          continue;
        }
        byte[] bytes = line.getBytes(StandardCharsets.UTF_8);
        JsonNode node = tree(bytes);
        Request request = request(node);
        validator.accept(request);
        node.path("settings")
            .properties()
            .forEach(entry -> settings.put(entry.getKey(), entry.getValue().asText()));
        byte[] begun = RequestLog.begin(request.key(), packed).toBytes();
        packed.clear();
        Bodies.pack(bytes, packed);
        log.add(begun, packed, 1);
      }
    } catch (CharacterCodingException bad) {
      throw new IllegalArgumentException(file + ": a history must be in UTF-8", bad);
    } catch (IllegalArgumentException bad) {
      throw new IllegalArgumentException(file + ": line " + number + ": " + bad.getMessage(), bad);
    }
    return new History(List.of(log), settings);
  }

  private static void write(Request request, Map<String, String> settings, JsonGenerator out) {
    try {
      out.writeStartObject();
      out.writeNumberField("client", request.client());
      out.writeStringField("id", request.id());
      out.writeStringField("op", request.op());
      out.writeStringField("key", request.key());
      out.writeObjectField("args", request.args());
      out.writeNumberField("start_ns", request.startNanos());
      out.writeNumberField("end_ns", request.endNanos());
      out.writeStringField("outcome", request.outcome().name().toLowerCase(Locale.ROOT));
      if (request.error() != null) {
        out.writeStringField("error", request.error());
      } else if (request.answered()) {
        out.writeObjectField("result", request.result());
      }
      if (!settings.isEmpty()) {
        out.writeObjectField("settings", settings);
      }
      out.writeEndObject();
      out.writeRaw('\n');
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private static JsonNode tree(byte[] line) {
    try {
      String text = new String(line, StandardCharsets.UTF_8);
      return JSON.readTree(
          withBareSurrogates(text.startsWith(BYTE_ORDER_MARK) ? text.substring(1) : text));
    } catch (JsonProcessingException bad) {
      throw new IllegalArgumentException(
          "this is not one JSON object: " + bad.getOriginalMessage(), bad);
    }
  }

  /** The parser takes half a pair in a name only if it is not escaped. */
  private static String withBareSurrogates(String line) {
    return SURROGATE_OR_BACKSLASH
        .matcher(line)
        .replaceAll(
            found ->
                found.group(1) == null
                    ? "$0"
                    : Character.toString(Integer.parseInt(found.group(1), 16)));
  }

  private static Request request(JsonNode line) {
    Outcome outcome =
        switch (line.path("outcome").asText()) {
          case "ok" -> Outcome.OK;
          case "refused" -> Outcome.REFUSED;
          case "unknown" -> Outcome.UNKNOWN;
          default ->
              throw new IllegalArgumentException(
                  "'outcome' must be \"ok\", \"refused\" or \"unknown\"");
        };
    require(line.path("op").isTextual(), "'op' must be the method's name");
    require(
        line.path("key").isTextual() || line.path("key").isIntegralNumber(), "'key' must be text");
    require(line.path("args").isArray() || !line.hasNonNull("args"), "'args' must be a list");
    long start = time(line, "start_ns");
    long end = outcome != Outcome.OK && !line.hasNonNull("end_ns") ? start : time(line, "end_ns");
    require(start <= end, "'end_ns' is before 'start_ns'");
    List<@Nullable Object> args = new ArrayList<>();
    line.path("args").forEach(arg -> args.add(plain(arg)));
    return new Request(
        line.path("client").asInt(),
        line.path("id").asText(""),
        line.path("op").asText(),
        line.path("key").asText(),
        args,
        start,
        end,
        outcome,
        line.has("result") ? plain(line.path("result")) : null,
        line.hasNonNull("error") ? line.path("error").asText() : null);
  }

  private static long time(JsonNode line, String name) {
    JsonNode time = line.path(name);
    require(
        time.canConvertToExactIntegral()
            && time.canConvertToLong()
            && time.longValue() < Long.MAX_VALUE,
        "'" + name + "' must be a whole number");
    return time.longValue();
  }

  private static @Nullable Object plain(JsonNode node) {
    return node.isTextual()
        ? node.textValue()
        : node.isLong() ? (Object) node.longValue() : JSON.convertValue(node, Object.class);
  }

  private static void require(boolean holds, String complaint) {
    if (!holds) {
      throw new IllegalArgumentException(complaint);
    }
  }
}
