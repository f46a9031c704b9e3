package dev.understudy.process.code;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KeptVersionsTest {
  @Test
  void aCopyDoesNotFollowItsManifestBackToTheLiveLibrary(@TempDir Path root) throws IOException {
    Path library = Files.createDirectory(root.resolve("a library"));
    Files.writeString(library.resolve("fee"), "1");
    Manifest manifest = new Manifest();
    manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
    manifest.getMainAttributes().put(Attributes.Name.CLASS_PATH, library.toUri().getRawPath());
    Path jar = root.resolve("bank.jar");
    new JarOutputStream(Files.newOutputStream(jar), manifest).close();

    try (LeashedLoader kept =
        KeptVersions.copyOf(root.resolve("./a library/../node 1+;"), "Bank", List.of(jar))) {
      Files.writeString(library.resolve("fee"), "30");

      try (InputStream fee = kept.getResourceAsStream("fee")) {
        assertEquals("1", new String(fee.readAllBytes(), UTF_8));
      }
    }
  }
}
