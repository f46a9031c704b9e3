package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.understudy.protocol.operations.OperatorMessage.Status;
import java.util.List;
import org.junit.jupiter.api.Test;

class FullDisksTest {
  @Test
  void statusTellsThemFromNodesThatAreGone() {
    try (Story story = new Story(1)) {
      story.client.append("saved");
      StoryOperator operator = new StoryOperator(story);
      int full = story.backups().get(0);
      story.node(full).drive().fill(true);
      story.client.append("x".repeat(200_000));

      operator.awaitStatus(status -> fullDisks(status).size() == 1);
      assertEquals(List.of("node:" + full), fullDisks(operator.status()));

      story.node(full).drive().fill(false);
      operator.awaitWhole();
      assertEquals(List.of(), fullDisks(operator.status()));
    }
  }

  private static List<String> fullDisks(Status status) {
    return status.warnings().stream()
        .filter(warning -> warning.contains("its disk takes no writes"))
        .map(warning -> warning.substring(0, warning.indexOf(' ')))
        .toList();
  }
}
