package dev.understudy.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** One option moves every native library out of a temporary directory that cannot take them. */
@Timeout(300)
class NativeLibrariesTest {
  @TempDir private Path scratch;

  private Run backup(OneNode of, String options) throws Exception {
    String script =
        "_JAVA_OPTIONS='-Djava.io.tmpdir=%s %s' exec \"$@\""
            .formatted(scratch.resolve("no-directory"), options);
    return Run.inShell(script, scratch, "backup", of.option(), "--to", scratch.resolve("backup"));
  }

  @Test
  void theErrorsAdviceWorks() throws Exception {
    Files.createFile(scratch.resolve("no-directory"));
    OneNode source = new OneNode(scratch, "source").up();
    try {
      source.run("call", "append", "ann", "hello ".repeat(500)).exits(0);
      backup(source, "").refuses(2, "-Dio.netty.native.workdir=DIR");
      Path natives = scratch.resolve("not/yet/made");
      backup(source, "-Dio.netty.native.workdir=" + natives).exits(0);
      try (Stream<Path> left = Files.list(natives)) {
        assertEquals(List.of(), left.toList());
      }
    } finally {
      source.down();
    }
  }
}
