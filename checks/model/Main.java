import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Runs one search, as named on the command line, or every search in a file. */
final class Main {
  private Main() {}

  public static void main(String[] arguments) throws IOException {
    if (arguments[0].equals("--check")) {
      System.exit(check(Files.readAllLines(Path.of(arguments[1]))));
    }
    if (arguments[0].equals("waits")) {
      System.exit(showWaits() ? 0 : 1);
    }
    Search.Result result = search(List.of(arguments));
    result.trace().forEach(step -> System.out.println("    " + step));
    System.exit(result.holds() ? 0 : 1);
  }

  /** A search with every rule must hold. Each rule must be taken out once, and that must fail. */
  private static int check(List<String> lines) {
    List<String> problems = new ArrayList<>();
    for (String line : lines) {
      if (!line.isBlank() && !line.startsWith("#")) {
        boolean shouldHold = !line.contains("without=");
        if (search(List.of(line.trim().split(" +"))).holds() != shouldHold) {
          problems.add((shouldHold ? "Does not hold: " : "Should have failed: ") + line);
        }
      }
    }
    for (Enum<?>[] rules :
        List.of(
            PartitionRules.Rule.values(), GroupRules.Rule.values(), RebuildRules.Rule.values(),
            ImageRules.Rule.values(), RecoverRules.Rule.values(), KeeperRules.Rule.values(), StreamRules.Rule.values(),
            AbsenceRules.Rule.values())) {
      for (Enum<?> rule : rules) {
        if (lines.stream().noneMatch(line -> line.endsWith("without=" + rule))) {
          problems.add("No search goes without " + rule);
        }
      }
    }
    if (!showWaits()) {
      problems.add("A wait lacks its two runs");
    }
    problems.forEach(System.err::println);
    return problems.isEmpty() ? 0 : 1;
  }

  private static boolean showWaits() {
    return Arrays.stream(LookAlikes.Wait.values()).allMatch(LookAlikes::show);
  }

  private static Search.Result search(List<String> words) {
    Map<String, String> settings = new HashMap<>();
    for (String word : words.subList(1, words.size())) {
      String[] parts = word.split("=", 2);
      settings.put(parts[0], parts.length == 2 ? parts[1] : "1");
    }
    Search<?> search = new Search<>(model(words.get(0), settings), take(settings, "bits", 24));
    boolean isShortest = take(settings, "shortest", 0) == 1;
    if (!settings.isEmpty()) {
      throw new IllegalArgumentException("Unknown settings: " + settings.keySet());
    }
    Search.Result result = isShortest ? search.breadthFirst() : search.depthFirst();
    String verdict = result.holds() ? "holds" : "FAILS: " + result.brokenPromise();
    System.out.printf("%s: %s (%,d states)%n", String.join(" ", words), verdict, result.states());
    return result;
  }

  private static Model<?> model(String name, Map<String, String> settings) {
    int writes = take(settings, "writes", 1);
    int faults = take(settings, "faults", Model.ANY);
    return switch (name) {
      case "partition" ->
          new PartitionRules(
              new PartitionRules.Bounds(
                  take(settings, "terms", 2),
                  writes,
                  faults,
                  take(settings, "fewest", 1),
                  take(settings, "leases", 0) == 1,
                  take(settings, "bytes", 0) == 1),
              rules(PartitionRules.Rule.class, settings));
      case "managers" ->
          new GroupRules(
              new GroupRules.Bounds(
                  take(settings, "managers", 3), take(settings, "terms", 2), writes, faults),
              rules(GroupRules.Rule.class, settings));
      case "rebuild" ->
          new RebuildRules(
              new RebuildRules.Bounds(take(settings, "versions", 3), writes, faults),
              rules(RebuildRules.Rule.class, settings));
      case "images" -> new ImageRules(take(settings, "decisions", 6), writes, rules(ImageRules.Rule.class, settings));
      case "recover" ->
          new RecoverRules(take(settings, "terms", 2), faults, rules(RecoverRules.Rule.class, settings));
      case "streams" ->
          new StreamRules(
              new StreamBounds(
                  take(settings, "partitions", 2),
                  take(settings, "streams", 1),
                  take(settings, "members", 2),
                  writes,
                  take(settings, "decisions", 2),
                  faults == Model.ANY ? 1 : faults,
                  StreamBounds.plan(settings.remove("plan"))),
              rules(StreamRules.Rule.class, settings));
      case "absence" ->
          new AbsenceRules(
              writes, faults == Model.ANY ? 1 : faults, rules(AbsenceRules.Rule.class, settings));
      case "keeper" -> new KeeperRules(writes, faults, take(settings, "sectors", 0), rules(KeeperRules.Rule.class, settings));
      default -> throw new IllegalArgumentException("No model is named " + name);
    };
  }

  private static <R extends Enum<R>> Set<R> rules(Class<R> type, Map<String, String> settings) {
    Set<R> rules = EnumSet.allOf(type);
    String without = settings.remove("without");
    if (without != null) {
      rules.remove(Enum.valueOf(type, without));
    }
    return rules;
  }

  private static int take(Map<String, String> settings, String name, int otherwise) {
    String value = settings.remove(name);
    return value == null ? otherwise : Integer.parseInt(value);
  }
}
