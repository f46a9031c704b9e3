package dev.understudy.cli;

import dev.understudy.cli.cluster.FreePorts;
import dev.understudy.runtime.tls.Keys;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(180)
class OwnKeysTest {
  @TempDir private Path scratch;

  @Test
  void anOperatorWithoutAClientsPairCallsWithItsOwn() throws Exception {
    Path keys = scratch.resolve("keys");
    Keys.generate(keys, List.of("127.0.0.1"), Duration.ofDays(9), 2, 1);
    Files.delete(keys.resolve("client.pem"));
    Files.writeString(keys.resolve("operator.pem"), "");

    Run.start(
            scratch,
            "call",
            "--cluster=127.0.0.1:" + FreePorts.firstOf(1),
            "--tls=" + keys,
            "unread",
            "ann")
        .refuses(2, "operator.pem holds no certificate");
  }

  /** Its own pair is spoilt, so the refusal shows which one it took. */
  @ParameterizedTest
  @CsvSource({
    "gateway, gateway --cluster=%2$s",
    "gateway, dashboard --cluster=%2$s",
    "node-1, node --id=1 --rack=0 --store=memory --dir=%1$s --managers=%2$s",
    "manager-0, manager --id=0 --dir=%1$s --managers=%2$s"
  })
  void aProcessPrefersItsOwnPairToTheServers(String pair, String command) throws Exception {
    Path keys = scratch.resolve("keys");
    Keys.generate(keys, List.of("127.0.0.1"), Duration.ofDays(9), 2, 1);
    Files.writeString(keys.resolve(pair + ".pem"), "");
    int port = FreePorts.firstOf(1);
    Object[] arguments =
        Stream.concat(
                Stream.of(command.split(" ", -1))
                    .map(word -> word.formatted(scratch.resolve("data"), "127.0.0.1:" + port)),
                Stream.of("--port=" + port, "--tls=" + keys))
            .toArray();
    try (Run run = Run.start(scratch, arguments)) {
      run.refuses(2, pair + ".pem holds no certificate");
    }
  }
}
