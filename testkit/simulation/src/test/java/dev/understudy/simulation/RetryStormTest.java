package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.emulator.SeededRandom;
import dev.understudy.simulation.gateway.Conversation;
import java.time.Duration;
import java.util.ArrayDeque;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Redis clients offer twice what the nodes can do, hang up after a second, and try again. */
class RetryStormTest {
  /** Three nodes with calls of 50 ms. */
  private static final int CAPACITY = 60;

  private static final int STEPS_A_SECOND = 2 * CAPACITY;
  private static final int SETTLING_SECONDS = 10;
  private static final int MEASURED_SECONDS = 20;

  private static final int PATIENT_SECONDS = 5;

  private record Attempt(Conversation connection, String command, int step, int retriesLeft) {}

  @ParameterizedTest
  @CsvSource({"60, 0", "60, 2", "12, 2", "600, 2"})
  void mostOfTheCapacityGoesToCallersThatStillWait(int partitions, int retries) {
    try (GatewayStory the =
        new GatewayStory(
            "fleet.nodes", 3, "fleet.partitions", partitions, "settings.cpu_call", "50ms")) {
      SeededRandom random = new SeededRandom(1);
      ArrayDeque<Attempt> open = new ArrayDeque<>();
      Conversation patient = the.connect();
      int answered = 0;
      for (int step = 0; step < (SETTLING_SECONDS + MEASURED_SECONDS) * STEPS_A_SECOND; step++) {
        String write =
            "ID %s AFTER NONE INBOX.APPEND u%d hi"
                .formatted(the.story.client.client.newId(), random.nextInt(1000));
        open.add(attempt(the, write, step, retries));
        if (step % (PATIENT_SECONDS * STEPS_A_SECOND) == 0) {
          assertEquals(step == 0 ? 0 : 1, patient.read().size(), "the patient caller's answers");
          patient.send("ID NONE INBOX.APPEND patient hi");
        }
        while (open.element().step <= step - STEPS_A_SECOND) {
          Attempt ended = open.remove();
          boolean isAnswered = ended.connection.read().toString().matches("\\[[0-9]+]");
          ended.connection.hangUp();
          if (isAnswered) {
            answered += step >= SETTLING_SECONDS * STEPS_A_SECOND ? 1 : 0;
          } else if (ended.retriesLeft > 0) {
            open.add(attempt(the, ended.command, step, ended.retriesLeft - 1));
          }
        }
        the.story.run(Duration.ofSeconds(1).dividedBy(STEPS_A_SECOND));
      }

      int aSecond = answered / MEASURED_SECONDS;
      assertTrue(aSecond >= CAPACITY * 3 / 4, aSecond + " writes were answered each second");
    }
  }

  private static Attempt attempt(GatewayStory the, String command, int step, int retriesLeft) {
    Conversation connection = the.connect();
    connection.send(command);
    return new Attempt(connection, command, step, retriesLeft);
  }
}
