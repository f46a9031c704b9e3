package dev.understudy.process.code;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class KeptVersionsTest {
  @Test
  void aCopyDoesNotFollowItsManifestBackToTheLiveLibrary(@TempDir Path root) throws IOException {
    Path library = Files.createDirectory(root.resolve("a library"));
    Files.writeString(library.resolve("fee"), "1");
    Path jar = jarNaming(library.toUri().getRawPath(), root);

    try (LeashedLoader kept =
        KeptVersions.copyOf(root.resolve("./a library/../node 1+;"), "Bank", List.of(jar))) {
      Files.writeString(library.resolve("fee"), "30");

      try (InputStream fee = kept.getResourceAsStream("fee")) {
        assertEquals("1", new String(fee.readAllBytes(), UTF_8));
      }
    }
  }

  @Test
  void aJarThatNamesTheFolderOfTheNodeIsUsedInPlace(@TempDir Path root) throws IOException {
    Files.writeString(root.resolve("fee"), "1");
    Path node = Files.createDirectories(root.resolve("data/n0"));

    try (LeashedLoader used = KeptVersions.copyOf(node, "Bank", List.of(jarNaming(".", root)))) {
      assertNotNull(used.getResource("fee"));
      assertFalse(Files.exists(node.resolve("versions")));
    }
  }

  @Test
  void aJarIsReadFromAFolderWhoseNameEndsInAnExclamationMark(@TempDir Path root)
      throws IOException {
    Path jar = jarNaming("", root);

    try (LeashedLoader kept = KeptVersions.copyOf(root.resolve("data!/n0"), "Bank", List.of(jar));
        InputStream manifest = kept.findResource("META-INF/MANIFEST.MF").openStream()) {
      assertNotNull(new Manifest(manifest).getMainAttributes().getValue("Manifest-Version"));
    }
  }

  @Test
  void aNameThatIsNoUriIsPassedOverAsJavaDoes(@TempDir Path root) throws IOException {
    Path jar = jarNaming("lib\\x.jar", root);

    assertEquals(List.of(jar), Classpath.withReferenced(List.of(jar)));
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void aFolderIsCopiedThoughOneOfItsFilesChangesMeanwhile(@TempDir Path root) throws IOException {
    Path app = Files.createDirectory(root.resolve("app"));
    Files.writeString(app.resolve("fee"), "1");
    Files.createSymbolicLink(app.resolve("log"), Path.of("/proc/sys/kernel/random/uuid"));

    try (LeashedLoader kept = KeptVersions.copyOf(root.resolve("node"), "Bank", List.of(app))) {
      assertNotNull(kept.getResource("fee"));
    }
  }

  private static Path jarNaming(String classPath, Path root) throws IOException {
    Manifest manifest = new Manifest();
    manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
    manifest.getMainAttributes().put(Attributes.Name.CLASS_PATH, classPath);
    Path jar = root.resolve("bank.jar");
    new JarOutputStream(Files.newOutputStream(jar), manifest).close();
    return jar;
  }
}
