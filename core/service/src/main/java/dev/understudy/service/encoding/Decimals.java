package dev.understudy.service.encoding;

import dev.understudy.protocol.wire.MalformedException;
import java.math.BigDecimal;
import java.util.Comparator;

/** Decimals as text. Only those of callers are limited. */
final class Decimals {
  /** Tells 1.0 from 1.00, as {@code equals} does and the natural order does not. */
  static final Comparator<BigDecimal> EXACT_ORDER =
      Comparator.<BigDecimal>naturalOrder().thenComparingInt(BigDecimal::scale);

  private static final int LIMIT = 1000;

  private Decimals() {}

  /** Adding 1 to 1e999999999 would hold up every replica for minutes. */
  static BigDecimal ofCaller(String text) {
    BigDecimal number = text.length() > LIMIT ? null : new BigDecimal(text);
    // It travels in its normal form, which can be longer, and which a node checks again.
    if (number == null
        || Math.abs((long) number.scale()) > LIMIT
        || number.toString().length() > LIMIT) {
      throw new IllegalArgumentException();
    }
    return number;
  }

  /** Undoes {@code toString}, whose exponent can be past what Java 17's constructor takes. */
  static BigDecimal read(String text) {
    try {
      int mark = text.indexOf('E');
      if (mark < 0) {
        return new BigDecimal(text);
      }
      BigDecimal digits = new BigDecimal(text.substring(0, mark));
      long scale = digits.scale() - Long.parseLong(text.substring(mark + 1));
      return new BigDecimal(digits.unscaledValue(), Math.toIntExact(scale));
    } catch (NumberFormatException | ArithmeticException bad) {
      throw new MalformedException(Scalars.quote(text) + " is not a decimal");
    }
  }
}
