package dev.understudy.workload.scenario;

import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;

/** Says what a mistyped name was probably meant to be. */
public final class Spelling {
  private static final int LONGEST_SHOWN = 60;

  private Spelling() {}

  /** The error for a name that is not among the valid ones. */
  public static ScenarioException unknown(String what, String name, Collection<String> valid) {
    String typed =
        name.substring(0, Math.min(name.length(), LONGEST_SHOWN)).toLowerCase(Locale.ROOT);
    String nearest = Collections.min(valid, Comparator.comparingInt(each -> distance(typed, each)));
    return new ScenarioException(
        "unknown %s %s; did you mean '%s'?".formatted(what, quote(name), nearest));
  }

  /** The constant whose {@code toString} is the name. */
  static <E> E choose(String what, String name, E[] constants) {
    List<String> valid = Arrays.stream(constants).map(Object::toString).toList();
    if (!valid.contains(name)) {
      throw unknown(what, name, valid);
    }
    return constants[valid.indexOf(name)];
  }

  static String quote(Object value) {
    String text = value.toString().replaceAll("\\p{Cntrl}", "?");
    return "'"
        + (text.length() > LONGEST_SHOWN ? text.substring(0, LONGEST_SHOWN) + "..." : text)
        + "'";
  }

  /** Edit distance, in which missing letters are cheap, since people shorten names. */
  private static int distance(String typed, String valid) {
    int[] row = new int[valid.length() + 1];
    Arrays.setAll(row, j -> j);
    for (int i = 1; i <= typed.length(); i++) {
      int diagonal = row[0];
      row[0] = 3 * i;
      for (int j = 1; j <= valid.length(); j++) {
        int changed = diagonal + (typed.charAt(i - 1) == valid.charAt(j - 1) ? 0 : 3);
        diagonal = row[j];
        row[j] = Math.min(changed, Math.min(row[j] + 3, row[j - 1] + 1));
      }
    }
    return row[valid.length()];
  }
}
