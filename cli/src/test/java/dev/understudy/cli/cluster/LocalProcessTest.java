package dev.understudy.cli.cluster;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.cli.support.Failure;
import java.util.List;
import org.junit.jupiter.api.Test;

class LocalProcessTest {
  @Test
  void onlyTextThatAServerWouldMisreadIsRefused() {
    List<String> command = List.of("--setting", "greeting=grüß");
    LocalProcess.requireTextArrives(command, UTF_8);
    LocalProcess.requireTextArrives(List.of("--setting", "keep=3"), ISO_8859_1);

    Failure refusal =
        assertThrows(Failure.class, () -> LocalProcess.requireTextArrives(command, ISO_8859_1));

    assertTrue(String.valueOf(refusal.getMessage()).contains("LC_ALL"));
  }
}
