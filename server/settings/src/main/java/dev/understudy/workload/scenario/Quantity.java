package dev.understudy.workload.scenario;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Numbers with units, as people write them: {@code 3s}, {@code 3 s}, {@code 1.5GB}. */
public final class Quantity {
  /** In nanoseconds. */
  public static final Quantity TIME =
      new Quantity(
          "a time such as \"3s\" or \"250us\"",
          List.of(
              new Unit("h", 3_600_000_000_000L),
              new Unit("m", 60_000_000_000L),
              new Unit("s", 1_000_000_000L),
              new Unit("ms", 1_000_000),
              new Unit("us", 1000),
              new Unit("ns", 1),
              new Unit("d", 86_400_000_000_000L),
              new Unit("min", 60_000_000_000L),
              new Unit("sec", 1_000_000_000L),
              new Unit("\u00b5s", 1000),
              new Unit("\u03bcs", 1000)));

  /** In bytes. */
  public static final Quantity SIZE =
      new Quantity(
          "a size such as \"60MB\" or \"64KiB\"",
          List.of(
              new Unit("TB", 1_000_000_000_000L),
              new Unit("GiB", 1L << 30),
              new Unit("GB", 1_000_000_000),
              new Unit("MiB", 1L << 20),
              new Unit("MB", 1_000_000),
              new Unit("KiB", 1024),
              new Unit("KB", 1000),
              new Unit("B", 1)));

  private static final Pattern FORM =
      Pattern.compile("\\h*([+-]?[0-9][0-9_]{0,30}(?:\\.[0-9]{1,12})?)\\h*(\\p{L}*)\\h*");

  private record Unit(String name, long worth) {}

  private final String example;
  private final List<Unit> units;

  private Quantity(String example, List<Unit> units) {
    this.example = example;
    this.units = units;
  }

  /** Throws {@link ScenarioException} on bad text. Only zero may go without a unit. */
  public long parse(String text) {
    Matcher parts = FORM.matcher(text);
    if (parts.matches()) {
      BigDecimal number = new BigDecimal(parts.group(1).replace("_", ""));
      if (number.signum() == 0 && parts.group(2).isEmpty()) {
        return 0;
      }
      for (Unit unit : units) {
        if (unit.name.toLowerCase(Locale.ROOT).equals(parts.group(2).toLowerCase(Locale.ROOT))) {
          BigInteger value = number.multiply(BigDecimal.valueOf(unit.worth)).toBigInteger();
          if (value.bitLength() >= Long.SIZE) {
            throw new ScenarioException(Spelling.quote(text) + " is too large");
          }
          return value.longValue();
        }
      }
    }
    throw new ScenarioException(
        "expected " + example + ", with its unit, but found " + Spelling.quote(text));
  }

  /** The value in the largest unit that holds it exactly. */
  public String format(long value) {
    Unit unit = units.stream().filter(each -> value % each.worth == 0).findFirst().orElseThrow();
    return value == 0 ? "0" : value / unit.worth + unit.name;
  }
}
