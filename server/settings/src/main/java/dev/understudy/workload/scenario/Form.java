package dev.understudy.workload.scenario;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * How one kind of value is read, with its limits, and written back.
 *
 * @param reader throws {@link ScenarioException} on a bad value
 */
record Form<T>(Function<JsonNode, T> reader, Function<T, String> writer) {
  /** No time may be longer, so that sums of times cannot overflow. */
  static final long LONGEST_NANOS = Duration.ofDays(3650).toNanos();

  static final Form<Boolean> FLAG =
      new Form<>(
          node -> require(node, node.isBoolean(), "true or false").booleanValue(), String::valueOf);
  static final Form<Long> TIME = time(0);
  static final Form<Long> SIZE = size(0, 1L << 50);

  static final Form<List<Target>> TARGETS =
      new Form<>(
          node ->
              items(require(node, !node.isArray() || !node.isEmpty(), "a target")).stream()
                  .map(item -> Target.parse(text(item)))
                  .toList(),
          targets ->
              targets.size() == 1
                  ? quote(targets.get(0))
                  : targets.stream().map(Form::quote).collect(Collectors.joining(", ", "[", "]")));

  static final Form<String> TEXT = new Form<>(Form::text, Form::quote);

  static final Form<Map<String, String>> TEXTS_BY_NAME =
      new Form<>(
          node -> {
            Map<String, String> texts = new TreeMap<>();
            require(node, node.isObject(), "settings, such as { keep = \"100\" }")
                .properties()
                .forEach(entry -> texts.put(entry.getKey(), text(entry.getValue())));
            return Collections.unmodifiableMap(texts);
          },
          texts ->
              texts.entrySet().stream()
                  .map(entry -> quote(entry.getKey()) + " = " + quote(entry.getValue()))
                  .collect(Collectors.joining(", ", "{ ", " }")));

  static final Form<List<Origin.Call>> CALLS =
      new Form<>(
          node -> items(node).stream().map(Form::readCall).toList(),
          calls -> calls.stream().map(Form::writeCall).collect(Collectors.joining("", "[\n", "]")));

  private static Origin.Call readCall(JsonNode node) {
    require(node, node.isArray() && node.size() == 3, "a time, a method and its arguments as JSON");
    return new Origin.Call(TIME.reader.apply(node.get(0)), text(node.get(1)), text(node.get(2)));
  }

  /** Between apostrophes, JSON needs no second escaping. */
  private static String writeCall(Origin.Call call) {
    String args = call.args().matches("[ -&(-~]*+") ? "'" + call.args() + "'" : quote(call.args());
    return "  [%s, %s, %s],\n".formatted(TIME.writer.apply(call.atNanos()), quote(call.op()), args);
  }

  static Form<Long> whole(long least, long most) {
    return new Form<>(
        node -> {
          boolean fits =
              node.isNumber()
                  && node.canConvertToExactIntegral()
                  && node.doubleValue() >= least
                  && node.doubleValue() <= most;
          return require(node, fits, "a whole number from " + least + " to " + most).longValue();
        },
        String::valueOf);
  }

  static Form<Double> real(double least, double most) {
    return new Form<>(
        node -> {
          boolean fits =
              node.isNumber() && node.doubleValue() >= least && node.doubleValue() <= most;
          return require(node, fits, "a number from " + plain(least) + " to " + plain(most))
              .doubleValue();
        },
        Form::plain);
  }

  static Form<Long> time(long least) {
    return quantity(Quantity.TIME, least, LONGEST_NANOS, "");
  }

  /** A bare number is a count of bytes. */
  static Form<Long> size(long least, long most) {
    return quantity(Quantity.SIZE, least, most, "B");
  }

  static <E> Form<E> choice(String what, E[] constants) {
    return new Form<>(node -> Spelling.choose(what, text(node), constants), Form::quote);
  }

  /** A pair of sizes, the smaller first. One size stands for both. */
  static Form<List<Long>> range(long most) {
    Form<Long> end = size(0, most);
    return new Form<>(
        node -> {
          require(node, !node.isArray() || node.size() == 2, "two sizes, such as [40, 400]");
          List<Long> ends = items(node).stream().map(end.reader).toList();
          long low = ends.get(0);
          long high = ends.get(ends.size() - 1);
          require(node, low <= high, "the smaller size first");
          return List.of(low, high);
        },
        List::toString);
  }

  /** One value, or a list of them. */
  static <T> Form<List<T>> oneOrMore(Form<T> item) {
    return new Form<>(
        node ->
            items(require(node, !node.isArray() || !node.isEmpty(), "a value")).stream()
                .map(item.reader)
                .toList(),
        values -> values.stream().map(item.writer).collect(Collectors.joining(", ", "[", "]")));
  }

  static Form<Map<String, Double>> weights() {
    Form<Double> weight = real(0, 1e9);
    return new Form<>(
        node -> {
          Map<String, Double> weights = new LinkedHashMap<>();
          require(node, node.isObject(), "weights, such as { append = 60, list = 40 }")
              .properties()
              .forEach(entry -> weights.put(entry.getKey(), weight.reader.apply(entry.getValue())));
          require(
              node,
              weights.values().stream().anyMatch(each -> each > 0),
              "at least one weight above 0");
          return Collections.unmodifiableMap(weights);
        },
        weights ->
            weights.entrySet().stream()
                .map(
                    entry ->
                        (entry.getKey().matches("\\w+") ? entry.getKey() : quote(entry.getKey()))
                            + " = "
                            + plain(entry.getValue()))
                .collect(Collectors.joining(", ", "{ ", " }")));
  }

  static String plain(double number) {
    return BigDecimal.valueOf(number).stripTrailingZeros().toPlainString();
  }

  private static Form<Long> quantity(Quantity kind, long least, long most, String bareUnit) {
    return new Form<>(
        node -> {
          long value = kind.parse(node.isNumber() ? node.asText() + bareUnit : text(node));
          require(
              node,
              value >= least && value <= most,
              "from " + kind.format(least) + " to " + kind.format(most));
          return value;
        },
        value -> quote(kind.format(value)));
  }

  private static String text(JsonNode node) {
    return require(node, node.isTextual(), "text in quotes").textValue();
  }

  private static List<JsonNode> items(JsonNode node) {
    return node.isArray() ? node.valueStream().toList() : List.of(node);
  }

  /** JSON's quoting is valid in TOML. */
  private static String quote(Object value) {
    return new TextNode(value.toString()).toString();
  }

  private static JsonNode require(JsonNode node, boolean holds, String expected) {
    if (!holds) {
      throw new ScenarioException("expected " + expected + ", but found " + Spelling.quote(node));
    }
    return node;
  }
}
