import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Writes copies of the source files that a bug changes: {@code Plant BUG CHECKOUT OUT}.
 *
 * <p>A bug file has a description, then groups of three lines: {@code in MODULE/PACKAGE/CLASS},
 * {@code - OLD} and {@code + NEW}. The old text must occur exactly once, however it is laid out.
 */
final class Plant {
  public static void main(String[] args) throws IOException {
    List<String> lines = Files.readAllLines(Path.of(args[0]));
    Map<String, String> changed = new LinkedHashMap<>();
    for (int i = 0; i < lines.size(); i++) {
      if (lines.get(i).startsWith("in ")) {
        String name = lines.get(i).substring(3);
        String source = changed.getOrDefault(name, Files.readString(find(args[1], name)));
        changed.put(name, replace(source, lines.get(i + 1), lines.get(i + 2), args[0]));
      }
    }
    for (Map.Entry<String, String> source : changed.entrySet()) {
      Path name = Path.of(source.getKey() + ".java").getFileName();
      Files.writeString(Path.of(args[2]).resolve(name), source.getValue());
    }
  }

  private static Path find(String checkout, String name) throws IOException {
    String module = name.substring(0, name.indexOf('/'));
    Path source = Path.of(module, "src/main/java/dev/understudy", name + ".java");
    return Stream.of("core", "client", "server", ".")
        .map(group -> Path.of(checkout, group).resolve(source))
        .filter(Files::exists)
        .findFirst()
        .orElseThrow(() -> new NoSuchFileException(source.toString()));
  }

  private static String replace(String source, String minus, String plus, String bug) {
    String anyLayout =
        Pattern.compile("\\w+|\\S")
            .matcher(minus.substring(1))
            .results()
            .map(token -> Pattern.quote(token.group()))
            .collect(Collectors.joining("\\s*"));
    List<MatchResult> found = Pattern.compile(anyLayout).matcher(source).results().toList();
    if (found.size() != 1) {
      System.err.printf("%s: this occurs %d times, not once: %s%n", bug, found.size(), minus);
      System.exit(2);
    }
    return source.substring(0, found.get(0).start())
        + plus.substring(1)
        + source.substring(found.get(0).end());
  }
}
