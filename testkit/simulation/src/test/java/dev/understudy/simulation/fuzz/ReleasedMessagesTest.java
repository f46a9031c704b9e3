package dev.understudy.simulation.fuzz;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import dev.understudy.protocol.wire.Family;
import java.io.IOException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/**
 * The last release must understand this build. So each line that describes its messages must begin
 * one of today's, and a line that ends in a full stop cannot grow. Before a release, and after a
 * mere renaming, copy {@code target/messages.txt} over the file.
 */
class ReleasedMessagesTest {
  private static final Path RELEASED = Path.of("src/test/resources/released-messages.txt");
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
    Files.write(Path.of("target/messages.txt"), lines);

    List<String> released = Files.readAllLines(RELEASED);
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
      for (RecordComponent part : named.getRecordComponents()) {
        String mark = part.getAnnotatedType().isAnnotationPresent(Nullable.class) ? "?" : "";
        line.append(" %s%s %s;".formatted(nameOf(part.getGenericType()), mark, part.getName()));
      }
      if (lines.add(line + (frozen ? "." : ""))) {
        Stream.of(named.getRecordComponents())
            .forEach(part -> describe(part.getGenericType(), frozen));
      }
    }
  }

  private static String nameOf(Type type) {
    return PACKAGE.matcher(type.getTypeName()).replaceAll("");
  }
}
