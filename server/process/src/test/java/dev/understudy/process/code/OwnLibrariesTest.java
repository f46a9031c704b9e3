package dev.understudy.process.code;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertSame;

import dev.understudy.api.Store;
import dev.understudy.process.options.ServiceOptions;
import dev.understudy.service.BoundService;
import dev.understudy.service.call.TypedMethod;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import javax.tools.ToolProvider;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

/** A hosted class sees its class path as it would on one machine. */
class OwnLibrariesTest {
  private static final Store UNUSED =
      group -> {
        throw new UnsupportedOperationException();
      };

  private static final String SERVICE =
      """
      import dev.understudy.api.*;
      import java.util.*;
      interface Asked { @Read String ask(@Key String what); }
      class Base implements Asked {
        static final String AT_LOAD = plugins();
        final String atConstruction = plugins();
        static String plugins() {
          return "" + ServiceLoader.load(Runnable.class).stream().count();
        }
        public String ask(String what) {
          return switch (what) {
            case "library" -> picocli.CommandLine.whose();
            case "load" -> AT_LOAD;
            case "construction" -> atConstruction;
            default -> plugins();
          };
        }
      }
      class Stored extends Base { Stored(Store store) {} }
      class OnHeap extends Base implements HeapState<Long> {
        public Long save() { return 0L; }
        public void load(Long state) {}
      }
      """;

  @TempDir private Path root;
  private Path classes;

  @BeforeEach
  void build() throws IOException {
    classes = root.resolve("classes");
    List<String> arguments = new ArrayList<>(List.of("-d", classes.toString()));
    arguments.add(write("Source.java", SERVICE));
    arguments.add(
        write("Plugin.java", "public class Plugin implements Runnable { public void run() {} }"));
    arguments.add(
        write(
            "CommandLine.java",
            "package picocli; public class CommandLine {"
                + " public static String whose() { return \"its own\"; } }"));
    assertEquals(
        0,
        ToolProvider.getSystemJavaCompiler()
            .run(null, null, null, arguments.toArray(String[]::new)));
    write("classes/META-INF/services/java.lang.Runnable", "Plugin");
  }

  @ParameterizedTest
  @ValueSource(strings = {"Stored", "OnHeap"})
  void itsOwnVersionOfALibraryComesBeforeUnderstudys(String className) throws IOException {
    assertEquals("its own", ask(className, "library"));
  }

  @ParameterizedTest
  @CsvSource({
    "Stored, load", "Stored, construction", "Stored, call",
    "OnHeap, load", "OnHeap, construction", "OnHeap, call"
  })
  void aServiceLoaderFindsItsPlugins(String className, String when) throws IOException {
    ClassLoader before = Thread.currentThread().getContextClassLoader();
    assertEquals("1", ask(className, when));
    assertSame(before, Thread.currentThread().getContextClassLoader());
  }

  @Test
  void aJarMayBundleWhatItSharesWithUnderstudyOrTheJdk() throws Exception {
    for (Class<?> shared :
        List.of(
            Store.class, Nullable.class, org.slf4j.Logger.class, javax.xml.XMLConstants.class)) {
      write("classes/" + shared.getName().replace('.', '/') + ".class", "never read");
      try (LeashedLoader loader = new LeashedLoader(List.of(classes))) {
        assertSame(shared, loader.loadClass(shared.getName()));
      }
    }
  }

  private String write(String name, String text) throws IOException {
    Files.createDirectories(root.resolve(name).getParent());
    return Files.writeString(root.resolve(name), text).toString();
  }

  private @Nullable Object ask(String className, String what) throws IOException {
    ServiceOptions options =
        CommandLine.populateCommand(
            new ServiceOptions(), "--service=" + className, "--classpath=" + classes);
    BoundService bound = options.bindCopyIn(root.resolve("node"));
    TypedMethod ask = bound.contract().method("ask");
    return ask.decode(
        options.host(bound, root.resolve("node")).open(UNUSED).read(ask.encode(what)));
  }
}
