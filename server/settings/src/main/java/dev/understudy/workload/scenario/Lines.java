package dev.understudy.workload.scenario;

import java.util.HashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Finds the line of a key in valid TOML, which the parser's tree does not remember. */
final class Lines {
  private static final Pattern HEADER =
      Pattern.compile("\\s*(\\[\\[?)([^\\[\\],]+)\\]\\]?\\s*(#.*)?");
  private static final Pattern ASSIGNMENT = Pattern.compile("\\s*([^=#]+)=.*");

  private final Map<String, Integer> lines = new HashMap<>();

  Lines(String toml) {
    Map<String, Integer> counts = new HashMap<>();
    String table = "";
    int number = 0;
    for (String line : toml.lines().toList()) {
      number++;
      Matcher header = HEADER.matcher(line);
      Matcher assignment = ASSIGNMENT.matcher(line);
      if (header.matches()) {
        String name = bare(header.group(2));
        table =
            header.group(1).length() == 1
                ? name
                : name + "." + (counts.merge(name, 1, Integer::sum) - 1);
        note(table, number);
        table += ".";
      } else if (assignment.matches()) {
        note(table + bare(assignment.group(1)), number);
      }
    }
  }

  /** The line of a path such as {@code fault.2.at}, or else of the nearest table that holds it. */
  int of(String path) {
    Integer line = lines.get(path);
    int dot = path.lastIndexOf('.');
    return line != null ? line : dot < 0 ? 1 : of(path.substring(0, dot));
  }

  private void note(String path, int line) {
    lines.putIfAbsent(path, line);
    int dot = path.indexOf('.');
    lines.putIfAbsent(dot < 0 ? path : path.substring(0, dot), line);
  }

  private static String bare(String key) {
    return key.replaceAll("[\\s\"']", "");
  }
}
