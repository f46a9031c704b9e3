package dev.understudy.architecture;

import static java.util.stream.Collectors.toCollection;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** The known issues name the very test methods that expect a failure. */
class KnownIssuesTest {
  private static final Path ROOT = Path.of("../..");
  private static final Set<String> NO_SOURCES = Set.of(".git", "target", "node_modules");
  private static final Pattern MARK = Pattern.compile("(?ms)^ *@ExpectedToFail.*?^ *void (\\w+)");
  private static final Pattern NAME = Pattern.compile("`(\\w+Test(\\.\\w+)?)`");

  @Test
  void eachMarkedTestIsNamed() throws IOException {
    assertEquals(List.of(), without(marked(), named()), "Add a row for each");
  }

  @Test
  void eachNamedTestIsMarked() throws IOException {
    assertEquals(List.of(), without(named(), marked()), "Remove their rows if they are cured");
  }

  private static List<String> without(Set<String> names, Set<String> others) {
    return names.stream().filter(name -> !others.contains(name)).toList();
  }

  private static Set<String> named() throws IOException {
    String readme = Files.readString(ROOT.resolve("README.md"));
    String gravest = readme.substring(readme.indexOf("## Known issues")).split("\n## ", 2)[0];
    return NAME.matcher(gravest + Files.readString(ROOT.resolve("docs/known-issues.md")))
        .results()
        .map(found -> found.group(1))
        .collect(toCollection(TreeSet::new));
  }

  private static Set<String> marked() throws IOException {
    Set<String> marked = new TreeSet<>();
    Files.walkFileTree(
        ROOT,
        new SimpleFileVisitor<>() {
          @Override
          public FileVisitResult preVisitDirectory(Path directory, BasicFileAttributes unused) {
            return NO_SOURCES.stream().anyMatch(directory::endsWith)
                ? FileVisitResult.SKIP_SUBTREE
                : FileVisitResult.CONTINUE;
          }

          @Override
          public FileVisitResult visitFile(Path file, BasicFileAttributes unused)
              throws IOException {
            String name = file.toFile().getName();
            if (name.endsWith("Test.java")) {
              MARK.matcher(Files.readString(file))
                  .results()
                  .forEach(mark -> marked.add(name.replace(".java", "." + mark.group(1))));
            }
            return FileVisitResult.CONTINUE;
          }
        });
    return marked;
  }
}
