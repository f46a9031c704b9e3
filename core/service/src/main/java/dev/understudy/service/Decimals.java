package dev.understudy.service;

import dev.understudy.protocol.wire.MalformedException;
import java.math.BigDecimal;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.SortedMap;
import java.util.SortedSet;

/** Decimals as text. Only those of callers are limited. */
final class Decimals {
  /** Tells 1.0 from 1.00, as {@code equals} does and the natural order does not. */
  static final Comparator<Object> EXACT_ORDER =
      Comparator.comparing(
          BigDecimal.class::cast,
          Comparator.<BigDecimal>naturalOrder().thenComparingInt(BigDecimal::scale));

  private Decimals() {}

  /** Whether a set or map is known to do so. A view or an immutable copy may be of a tree. */
  @SuppressWarnings("ReferenceEquality") // Comparators have no other equality.
  static boolean areKeptApartBy(Object keys) {
    return keys instanceof HashSet<?>
        || keys instanceof HashMap<?, ?>
        || (keys instanceof SortedSet<?> set && set.comparator() == EXACT_ORDER)
        || (keys instanceof SortedMap<?, ?> map && map.comparator() == EXACT_ORDER);
  }

  /** Adding 1 to 1e999999999 would hold up every replica for minutes. */
  static BigDecimal ofCaller(String text) {
    if (text.length() > 1000 || Math.abs((long) new BigDecimal(text).scale()) > 1000) {
      throw new IllegalArgumentException();
    }
    return new BigDecimal(text);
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
