package dev.understudy.workload.report;

import static dev.understudy.workload.scenario.ReportNumbers.GOODPUT;
import static dev.understudy.workload.scenario.ReportNumbers.LONGEST;
import static dev.understudy.workload.scenario.ReportNumbers.OF_CLUSTER;
import static dev.understudy.workload.scenario.ReportNumbers.OF_OVERLOADS;
import static dev.understudy.workload.scenario.ReportNumbers.SUMMED;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.understudy.protocol.operations.Span;
import java.math.BigDecimal;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.DoubleBinaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** The outcome of a run. It is immutable. */
public final class Report {
  private static final String LONGEST_BY_SECOND = "longest_write_wait_ms_by_s";
  private static final String WRITES_BY_SECOND = "write_us_by_s";
  private static final String UNDECIDED_EXAMPLE = "undecided_example";
  private static final String EXCUSES = "excuses";
  private static final String TIMELINES = "timelines";
  private static final String FOR_MERGE = "for_merge";
  private static final ObjectMapper JSON = new ObjectMapper();

  private final ObjectNode values;
  private final List<String> broken;
  private final Map<String, Double> expect;

  /** Only its histograms count. */
  private final Measurements waits;

  private final boolean mergeable;

  private Report(
      ObjectNode values,
      List<String> broken,
      Map<String, Double> expect,
      Measurements waits,
      boolean mergeable) {
    this.values = values;
    this.broken = broken;
    this.expect = expect;
    this.waits = waits;
    this.mergeable = mergeable;
  }

  /**
   * A report of what clients saw. The cluster's counts are null until they are added.
   *
   * @param mergeable whether its JSON should carry all that {@link #merge} needs
   */
  public static Report of(
      Measurements measured, long durationNanos, Map<String, Double> expect, boolean mergeable) {
    ObjectNode values = JSON.createObjectNode();
    values.put("acked_writes", measured.ackedWrites);
    put(values, "writes_per_s", measured.writesInWindow * 1e9 / durationNanos);
    put(values, "reads_per_s", measured.readsInWindow * 1e9 / durationNanos);
    put(values, GOODPUT, measured.timelyInWindow * 1e9 / durationNanos);
    putPercentiles(
        values, measured.writeMicros, measured.readMicros, measured.longestWriteNanos / 1e6);
    values.put("writes_over_1s", measured.writesOverSecond);
    values.put("unanswered", measured.unanswered);
    values.put("refused", measured.refused);
    values.put("overloads", measured.overloadMicros.getTotalCount());
    put(values, "overload_p50_ms", percentile(measured.overloadMicros, 50, Double.MAX_VALUE));
    put(values, "overload_p99_ms", percentile(measured.overloadMicros, 99, Double.MAX_VALUE));
    OF_CLUSTER.forEach(values::putNull);
    Measurements waits = new Measurements();
    waits.add(measured);
    putSeconds(values, waits.seconds);
    return new Report(values, List.of(), expect, waits, mergeable);
  }

  /** Whether every promise and expectation held, and the run checked all that it was meant to. */
  public boolean ok() {
    return violations().isEmpty();
  }

  /** The broken promises, then the broken expectations; or else what the run left unchecked. */
  public List<String> violations() {
    List<String> breaches = breaches();
    return breaches.isEmpty()
        ? Gaps.describe(this::number, expect.keySet(), text(UNDECIDED_EXAMPLE))
        : breaches;
  }

  /** If it fails only for what it left unchecked, the name of the first such number. */
  public @Nullable String failingGap() {
    return breaches().isEmpty() ? Gaps.first(this::number, expect.keySet()) : null;
  }

  private List<String> breaches() {
    List<String> all = new ArrayList<>(broken);
    expect.forEach(
        (name, limit) -> {
          Double value = number(name);
          if (value == null || value > limit) {
            all.add(
                "expect: %s is %s, and the limit is %s"
                    .formatted(name, value == null ? "null" : plain(value), plain(limit)));
          }
        });
    return all;
  }

  /** A number by its name, or null if it is absent or null. */
  public @Nullable Double number(String name) {
    return number(values, name);
  }

  private static @Nullable Double number(ObjectNode values, String name) {
    return values.path(name).isNumber() ? values.path(name).doubleValue() : null;
  }

  /** A text by its name, or null if there is none. */
  public @Nullable String text(String name) {
    return values.path(name).textValue();
  }

  /** Adds a value, such as {@code seed} or {@code trace_hash}. */
  public Report with(String name, @Nullable Object value) {
    ObjectNode more = values.deepCopy();
    if (value instanceof Double number) {
      put(more, name, number);
    } else {
      more.set(name, JSON.valueToTree(value));
    }
    return new Report(more, broken, expect, waits, mergeable);
  }

  public Report with(ClusterCounts counts) {
    return with("reconfigurations", counts.reconfigurations())
        .with("full_copies", counts.fullCopies())
        .with("bytes_copied", counts.bytesCopied())
        .with("under_replicated_s", counts.underReplicatedSeconds())
        .with("manager_messages_per_s", counts.managerMessagesPerSecond());
  }

  /** Adds each fault's timeline, given the steps that the managers have heard of. */
  public Report with(FaultLog faults, List<Span> steps) {
    return with(TIMELINES, faults.timelines(waits.moments, steps));
  }

  /** Adds why one key was left undecided, if any was. */
  public Report withUndecided(@Nullable String example) {
    return example == null ? this : with(UNDECIDED_EXAMPLE, example);
  }

  /** Adds the failures that a lasting fault may explain, and that therefore do not count. */
  public Report withExcuses(List<String> excuses) {
    return excuses.isEmpty() ? this : with(EXCUSES, excuses);
  }

  public List<String> excuses() {
    return values.path(EXCUSES).valueStream().map(JsonNode::asText).toList();
  }

  /** Adds promises that checkers found broken. */
  public Report withViolations(List<String> more) {
    return new Report(
        values, Stream.concat(broken.stream(), more.stream()).toList(), expect, waits, mergeable);
  }

  /** One line. */
  public String toJson() {
    ObjectNode all = JSON.createObjectNode().put("ok", ok());
    violations().forEach(all.putArray("violations")::add);
    all.setAll(values);
    if (mergeable) {
      ObjectNode extra =
          all.putObject(FOR_MERGE)
              .put("format", 1)
              .put("broken_promises", broken.size())
              .put("write_us", encode(waits.writeMicros))
              .put("read_us", encode(waits.readMicros));
      ArrayNode seconds = extra.putArray(WRITES_BY_SECOND);
      waits.seconds.all.forEach(second -> seconds.add(encode(second.micros)));
      expect.forEach(extra.putObject("expect")::put);
    }
    return all.toString();
  }

  /** The main figures in one line, without a verdict. */
  public String summary() {
    return Stream.of("writes_per_s", "write_p50_ms", "write_p99_ms", LONGEST, "unanswered")
        .map(name -> name + " " + values.path(name).asText())
        .collect(Collectors.joining(", "));
  }

  /** A table for a person, and the verdict. */
  public String toText() {
    StringBuilder text = new StringBuilder();
    values
        .propertyStream()
        .filter(entry -> !entry.getValue().isArray() && !entry.getKey().equals(UNDECIDED_EXAMPLE))
        .forEach(
            entry ->
                text.append(
                    "%-24s %s\n"
                        .formatted(
                            entry.getKey(),
                            entry.getValue().isNull() ? "-" : entry.getValue().asText())));
    values.path(TIMELINES).forEach(timeline -> text.append(FaultLog.describe(timeline)));
    excuses().forEach(excuse -> text.append("EXCUSED: ").append(excuse).append('\n'));
    String label = failingGap() != null ? "" : "BROKEN: ";
    violations().forEach(violation -> text.append(label).append(violation).append('\n'));
    if (failingGap() == null && values.path("undecided_keys").asLong() > 0) {
      text.append(
          "UNDECIDED: " + values.get("undecided_keys") + " keys were only partly checked\n");
    }
    return text.append(ok() ? "ok" : "FAILED").toString();
  }

  /** Reads what {@link #toJson} wrote, or throws {@link IllegalArgumentException}. */
  public static Report fromJson(String json) {
    try {
      if (!(JSON.readTree(json) instanceof ObjectNode values)
          || !values.path("violations").isArray()) {
        throw new IllegalArgumentException("this is not a report: it has no list of violations");
      }
      List<String> violations =
          values.path("violations").valueStream().map(JsonNode::asText).toList();
      JsonNode extra = values.path(FOR_MERGE);
      values.remove(List.of("ok", "violations", FOR_MERGE));
      if (extra.path("format").asInt() != 1) {
        // Its limits are not in the text, but its gaps have been judged already.
        return new Report(
            values,
            violations,
            Gaps.allowing(name -> number(values, name)),
            new Measurements(),
            false);
      }
      Map<String, Double> expect = new LinkedHashMap<>();
      extra
          .path("expect")
          .properties()
          .forEach(entry -> expect.put(entry.getKey(), entry.getValue().asDouble()));
      Measurements waits = new Measurements();
      waits.writeMicros.add(decode(extra.path("write_us").asText()));
      waits.readMicros.add(decode(extra.path("read_us").asText()));
      JsonNode seconds = extra.path(WRITES_BY_SECOND);
      for (int i = 0; i < seconds.size(); i++) {
        long longestMicros = Math.round(1e3 * values.path(LONGEST_BY_SECOND).path(i).asDouble());
        waits.seconds.at(i).add(decode(seconds.path(i).asText()), longestMicros);
      }
      return new Report(
          values,
          violations.stream().limit(extra.path("broken_promises").asInt()).toList(),
          expect,
          waits,
          true);
    } catch (JsonProcessingException bad) {
      throw new IllegalArgumentException("this is not a report: " + bad.getOriginalMessage(), bad);
    } catch (DataFormatException | BufferUnderflowException bad) {
      throw new IllegalArgumentException("this report's histograms are damaged", bad);
    }
  }

  /** One report for loads that ran side by side. Expectations are judged again, on the whole. */
  public static Report merge(List<Report> parts) {
    if (parts.isEmpty() || !parts.stream().allMatch(part -> part.mergeable)) {
      throw new IllegalArgumentException("only the reports of loads run with --part can be merged");
    }
    Measurements all = new Measurements();
    ObjectNode values = JSON.createObjectNode();
    parts.forEach(part -> all.add(part.waits));
    SUMMED.forEach(name -> put(values, name, combine(parts, name, Double::sum)));
    putPercentiles(
        values,
        all.writeMicros,
        all.readMicros,
        Objects.requireNonNullElse(combine(parts, LONGEST, Math::max), 0.0));
    Stream.concat(OF_OVERLOADS.stream(), OF_CLUSTER.stream())
        .forEach(name -> put(values, name, combine(parts, name, Math::max)));
    putSeconds(values, all.seconds);
    List<String> broken = parts.stream().flatMap(part -> part.broken.stream()).toList();
    return new Report(values, broken, parts.get(0).expect, all, true);
  }

  /** Null if any part has no such number. */
  private static @Nullable Double combine(
      List<Report> parts, String name, DoubleBinaryOperator both) {
    double result = 0;
    for (Report part : parts) {
      Double value = part.number(name);
      if (value == null) {
        return null;
      }
      result = both.applyAsDouble(result, value);
    }
    return result;
  }

  private static void putPercentiles(
      ObjectNode values, Histogram writes, Histogram reads, double longestMillis) {
    put(values, "write_p50_ms", percentile(writes, 50, longestMillis));
    put(values, "write_p99_ms", percentile(writes, 99, longestMillis));
    put(values, "write_p999_ms", percentile(writes, 99.9, longestMillis));
    put(values, "read_p99_ms", percentile(reads, 99, Double.MAX_VALUE));
    put(values, LONGEST, longestMillis);
  }

  private static void putSeconds(ObjectNode values, Seconds seconds) {
    ArrayNode longest = values.putArray(LONGEST_BY_SECOND);
    ArrayNode p99 = values.putArray("write_p99_ms_by_s");
    for (Seconds.Second second : seconds.all) {
      longest.add(second.longestMicros / 1e3);
      p99.add(percentile(second.micros, 99, second.longestMicros / 1e3));
    }
  }

  /** The histogram rounds up, which must not lift a percentile above the exact maximum. */
  private static double percentile(Histogram micros, double percent, double mostMillis) {
    return Math.min(mostMillis, micros.getValueAtPercentile(percent) / 1e3);
  }

  private static void put(ObjectNode values, String name, @Nullable Double value) {
    if (value == null) {
      values.putNull(name);
    } else if (value == Math.rint(value)) {
      values.put(name, value.longValue());
    } else {
      values.put(name, Math.round(value * 1000) / 1000.0);
    }
  }

  private static String plain(double number) {
    return BigDecimal.valueOf(number).stripTrailingZeros().toPlainString();
  }

  private static String encode(Histogram histogram) {
    ByteBuffer bytes = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
    int length = histogram.encodeIntoCompressedByteBuffer(bytes);
    return Base64.getEncoder().encodeToString(Arrays.copyOf(bytes.array(), length));
  }

  private static Histogram decode(String text) throws DataFormatException {
    return Histogram.decodeFromCompressedByteBuffer(
        ByteBuffer.wrap(Base64.getDecoder().decode(text)), 0);
  }
}
