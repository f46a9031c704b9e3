package dev.understudy.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assertions.fail;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.understudy.cli.cluster.FreePorts;
import dev.understudy.process.support.Waiting;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.tools.ToolProvider;

/** One command, run in a process of its own as a user would run it. */
record Run(Process process, Path out, Path err) implements AutoCloseable {
  private static final long LIMIT_SECONDS = 180;
  private static final List<String> STARTS_A_CLUSTER = List.of("up", "drill", "demo");
  private static final int PORTS_OF_A_CLUSTER = 24;

  static Run start(Path scratch, Object... arguments) throws IOException {
    return inShell("exec \"$@\"", scratch, arguments);
  }

  /** As {@link #start}, from a shell script that gets the command as its arguments. */
  static Run inShell(String script, Path scratch, Object... arguments) throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of(
                "bash",
                "-c",
                script,
                "bash",
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "@../bin/common.options",
                "-XX:TieredStopAtLevel=1",
                "-XX:+UseSerialGC",
                "-Djava.io.tmpdir=" + scratch,
                "-cp",
                System.getProperty("java.class.path")));
    List<String> words = Arrays.stream(arguments).map(String::valueOf).toList();
    if (words.stream().anyMatch(STARTS_A_CLUSTER::contains)) {
      command.add("-D" + FreePorts.SET_ASIDE + "=" + FreePorts.firstOf(PORTS_OF_A_CLUSTER));
    }
    command.add(Main.class.getName());
    command.addAll(words);
    Path out = Files.createTempFile(scratch, "out", "");
    Path err = Files.createTempFile(scratch, "err", "");
    return new Run(
        new ProcessBuilder(command)
            .redirectOutput(out.toFile())
            .redirectError(err.toFile())
            .start(),
        out,
        err);
  }

  /** Runs the first shell commands of a page in docs/, with their files in the scratch folder. */
  static String recipe(String page, Path scratch, String address) throws Exception {
    Matcher recipe =
        Pattern.compile("```sh\n(.*?)```", Pattern.DOTALL)
            .matcher(Files.readString(Path.of("../docs", page)));
    assertTrue(recipe.find());
    String script =
        """
        set -e; ADDRESS=%s; all=("$@"); all[1]=@$PWD/${all[1]#@}; cd %s
        understudy() { "${all[@]}" "$@"; }
        %s"""
            .formatted(address, scratch, recipe.group(1));
    return inShell(script, scratch).exits(0);
  }

  /** Compiles a user's class Impl, and returns its class path. */
  static Path compile(Path scratch, String source) throws IOException {
    Path classes = Files.createTempDirectory(scratch, "classes");
    Path file = Files.writeString(scratch.resolve("Impl.java"), source);
    assertEquals(
        0,
        ToolProvider.getSystemJavaCompiler()
            .run(null, null, null, "-parameters", "-d", classes.toString(), file.toString()));
    return classes;
  }

  /** Waits for the end, and returns standard output. */
  String exits(int code) throws IOException, InterruptedException {
    if (!process.waitFor(LIMIT_SECONDS, TimeUnit.SECONDS)) {
      close();
      fail("the command did not end:\n" + output());
    }
    assertEquals(code, process.exitValue(), output());
    return Files.readString(out).strip();
  }

  /** Waits for the end, with any code, and returns all that it said. */
  String ends() throws IOException, InterruptedException {
    process.waitFor();
    return output();
  }

  JsonNode json() throws IOException, InterruptedException {
    return new ObjectMapper().readTree(exits(0).lines().reduce("", (earlier, last) -> last));
  }

  void refuses(int code, String advice) throws IOException, InterruptedException {
    exits(code);
    assertTrue(output().contains(advice) && !output().contains("\tat "), output());
  }

  Run awaitOutput(String text) throws IOException {
    long deadline = System.nanoTime() + TimeUnit.SECONDS.toNanos(LIMIT_SECONDS);
    while (!output().contains(text)) {
      assertTrue(process.isAlive() && System.nanoTime() < deadline, output());
      Waiting.millis(20);
    }
    return this;
  }

  void signal(String name) throws IOException, InterruptedException {
    String kill = "kill -" + name + " " + process.pid();
    assertEquals(0, new ProcessBuilder("bash", "-c", kill).start().waitFor());
  }

  private String output() throws IOException {
    return Files.readString(err) + Files.readString(out);
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
