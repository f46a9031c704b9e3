package dev.understudy.simulation.fuzz;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import dev.understudy.protocol.wire.Family;
import java.io.IOException;
import java.lang.reflect.Method;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.platform.commons.support.ReflectionSupport;

/**
 * The last release must understand this build. So each line that describes its messages must begin
 * one of today's, and a line that ends in a full stop cannot grow. Before a release, and after a
 * mere renaming, copy {@code target/messages.txt} and {@code target/records.txt} over the files.
 */
class ReleasedMessagesTest {
  private static final Pattern DERIVED =
      Pattern.compile("(?:Records\\.(codec|growing)\\(|kind\\(\"\\w+\", )([\\w.]+)\\.class\\)");
  private static final Pattern PACKAGE = Pattern.compile("\\b[a-z][a-z.]*\\.");
  private static final List<String> FAMILIES =
      List.of(
          "protocol.CallMessage",
          "protocol.routes.RouteMessage",
          "protocol.report.ReportMessage",
          "protocol.operations.OperatorMessage",
          "service.events.WatchMessage",
          "node.link.PeerMessage",
          "node.mail.MailMessage",
          "state.copy.CopyMessage",
          "state.archive.LogMessage",
          "raft.RaftMessage");

  private final Set<String> lines = new TreeSet<>();

  @Test
  void tagsFieldsAndConstantsAreOnlyAdded() throws IOException, ReflectiveOperationException {
    for (String name : FAMILIES) {
      Class<?> family = Class.forName("dev.understudy." + name);
      for (Family.Tagged member : ((Family<Object>) WireFuzzTest.codecOf(family)).members()) {
        lines.add("%s %03d is %s.".formatted(nameOf(family), member.tag(), nameOf(member.type())));
        describe(member.type(), member.frozen());
      }
    }
    assertBeginWith("messages.txt");
  }

  /**
   * These are nearly all stored, so their released layouts must be read for ever. To change one,
   * give it a new format number, keep the old record for reading, and rename that in the file.
   */
  @Test
  void everyOtherDerivedLayoutIsStillDeclared() throws IOException {
    for (String modules : List.of("../../core", "../../server")) {
      try (DirectoryStream<Path> all = Files.newDirectoryStream(Path.of(modules))) {
        for (Path module : all) {
          // A recording needs the build that made it.
          if (!module.endsWith("process")) {
            describeDerivedIn(module.resolve("src/main/java"));
          }
        }
      }
    }
    assertBeginWith("records.txt");
  }

  private void describeDerivedIn(Path sources) throws IOException {
    try (Stream<Path> files = Files.isDirectory(sources) ? Files.walk(sources) : Stream.of()) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        String source = Files.readString(file);
        String user = sources.relativize(file).toString().replace(".java", "").replace('/', '.');
        for (MatchResult use : DERIVED.matcher(source).results().toList()) {
          describe(resolve(use.group(2), user, source), !"growing".equals(use.group(1)));
        }
      }
    }
  }

  /** The class that a name stands for in another's source. */
  private static Class<?> resolve(String name, String user, String source) {
    Matcher imported =
        Pattern.compile("import ([\\w.]+\\.)" + name.split("\\.", -1)[0] + ";").matcher(source);
    String home =
        imported.find() ? imported.group(1) : user.substring(0, user.lastIndexOf('.') + 1);
    String nested = name.replace('.', '$');
    return ReflectionSupport.tryToLoadClass(user + "$" + nested)
        .orElse(
            () ->
                ReflectionSupport.tryToLoadClass(
                    home.replaceAll("([A-Z]\\w*)\\.", "$1\\$") + nested))
        .getOrThrow(IllegalStateException::new);
  }

  private void assertBeginWith(String file) throws IOException {
    Files.write(Path.of("target", file), lines);

    List<String> released = Files.readAllLines(Path.of("src/test/resources/released-" + file));
    assertFalse(released.isEmpty());
    assertEquals(
        List.of(),
        released.stream()
            .filter(old -> lines.stream().noneMatch(now -> now.startsWith(old)))
            .toList());
  }

  private void describe(Type type, boolean frozen) {
    if (type instanceof ParameterizedType list) {
      describe(list.getActualTypeArguments()[0], frozen);
    } else if (type instanceof Class<?> named && named.isEnum()) {
      StringBuilder line = new StringBuilder(nameOf(named) + ":");
      for (Object constant : named.getEnumConstants()) {
        line.append(' ').append(((Enum<?>) constant).name()).append(';');
      }
      lines.add(line.toString());
    } else if (type instanceof Class<?> named && named.isRecord()) {
      StringBuilder line = new StringBuilder(nameOf(named) + ":");
      for (RecordComponent part : encodedPartsOf(named)) {
        String mark = part.getAnnotatedType().isAnnotationPresent(Nullable.class) ? "?" : "";
        line.append(" %s%s %s;".formatted(nameOf(part.getGenericType()), mark, part.getName()));
      }
      if (lines.add(line + (frozen ? "." : ""))) {
        Stream.of(encodedPartsOf(named)).forEach(part -> describe(part.getGenericType(), frozen));
      }
    }
  }

  private static RecordComponent[] encodedPartsOf(Class<?> type) {
    return ReflectionSupport.findMethod(type, "recoded")
        .<Class<?>>map(Method::getReturnType)
        .orElse(type)
        .getRecordComponents();
  }

  private static String nameOf(Type type) {
    return PACKAGE.matcher(type.getTypeName()).replaceAll("");
  }
}
