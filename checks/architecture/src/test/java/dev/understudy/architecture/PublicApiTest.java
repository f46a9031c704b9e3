package dev.understudy.architecture;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaModifier;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.tools.DiagnosticCollector;
import javax.tools.JavaCompiler;
import javax.tools.JavaFileObject;
import javax.tools.StandardJavaFileManager;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Holds the code to docs/public-api.md. */
class PublicApiTest {
  private static final Path CHECKOUT = Path.of("../..");
  private static final Pattern ROW = Pattern.compile("`(dev\\.understudy[a-z.]+)` \\| ([^|]+) \\|");
  private static final JavaClasses PRODUCT =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("dev.understudy");

  private static List<JavaClass> whollyPublic;
  private static List<JavaClass> listed;

  @BeforeAll
  static void readThePage() throws IOException {
    String page = Files.readString(CHECKOUT.resolve("docs/public-api.md"));
    whollyPublic = typesIn(page.substring(0, page.indexOf("\n## ")));
    listed = typesIn(page);
    assertFalse(whollyPublic.isEmpty());
  }

  @Test
  void publicTypesHandOutNothingInternal() {
    Stream<JavaClass> handedOut =
        whollyPublic.stream()
            .flatMap(type -> type.getMembers().stream())
            .filter(member -> member.getModifiers().contains(JavaModifier.PUBLIC))
            .flatMap(member -> member.getAllInvolvedRawTypes().stream());
    assertEquals(List.of(), internalAmong(handedOut));
  }

  @Test
  void theSampleServiceNeedsNothingInternal() {
    Stream<JavaClass> needed =
        PRODUCT.getPackage("dev.understudy.inbox").getClassDependenciesFromThisPackage().stream()
            .map(dependency -> dependency.getTargetClass().getBaseComponentType());
    assertEquals(List.of(), internalAmong(needed));
  }

  @Test
  void everyPublicTypeAndMemberHasJavadoc(@TempDir Path classes) throws IOException {
    JavaCompiler compiler = ToolProvider.getSystemJavaCompiler();
    DiagnosticCollector<JavaFileObject> findings = new DiagnosticCollector<>();
    try (StandardJavaFileManager files = compiler.getStandardFileManager(null, null, null);
        Stream<Path> checkout = Files.walk(CHECKOUT)) {
      List<Path> sources = checkout.filter(PublicApiTest::isPublicSource).toList();
      assertEquals(
          whollyPublic.stream().filter(JavaClass::isTopLevelClass).count(), sources.size());
      List<String> options =
          List.of("-Xdoclint:missing/public", "-Xmaxwarns", "1000", "-d", classes.toString());
      compiler
          .getTask(null, files, findings, options, null, files.getJavaFileObjectsFromPaths(sources))
          .call();
    }
    assertEquals(
        List.of(),
        findings.getDiagnostics().stream()
            .filter(finding -> !finding.getMessage(Locale.ROOT).startsWith("no @"))
            .map(Object::toString)
            .toList());
  }

  private static boolean isPublicSource(Path file) {
    return whollyPublic.stream()
        .anyMatch(
            type -> file.endsWith("src/main/java/" + type.getName().replace('.', '/') + ".java"));
  }

  private static List<String> internalAmong(Stream<JavaClass> types) {
    return types
        .filter(type -> type.getName().startsWith("dev.understudy.") && !listed.contains(type))
        .map(JavaClass::getName)
        .distinct()
        .toList();
  }

  private static List<JavaClass> typesIn(String tables) {
    return ROW.matcher(tables)
        .results()
        .flatMap(row -> typesIn(row.group(1), row.group(2)))
        .toList();
  }

  private static Stream<JavaClass> typesIn(String packageName, String cell) {
    return cell.equals("All")
        ? PRODUCT.getPackage(packageName).getClasses().stream()
            .filter(type -> !type.isArray() && type.getModifiers().contains(JavaModifier.PUBLIC))
        : Stream.of(cell.replace("`", "").split(", "))
            .map(name -> PRODUCT.get(packageName + "." + name.replace('.', '$')));
  }
}
