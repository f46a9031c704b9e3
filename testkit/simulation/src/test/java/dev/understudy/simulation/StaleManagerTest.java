package dev.understudy.simulation;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import dev.understudy.emulator.Machine;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** A manager that is cut from the others may not have heard of the service's new version. */
class StaleManagerTest {
  private static AtomicBoolean refresh(StoryClient caller) {
    AtomicBoolean answered = new AtomicBoolean();
    caller.env.schedule(0, () -> caller.client.refreshSchema(() -> answered.set(true)));
    return answered;
  }

  @Test
  void aCutOffManagerDoesNotConfirmAClientsSchema() {
    try (Story story = new Story(1)) {
      List<Machine> others = story.managers().subList(1, story.managers().size());
      story.world.cut(story.managers().subList(0, 1), others);
      story.world.cut(List.of(story.client.machine), others);
      story.run(ofSeconds(5));
      AtomicBoolean answered = refresh(story.client);
      story.run(ofSeconds(10));
      assertFalse(answered.get());
      story.world.heal();
      story.await(answered::get);
    }
  }

  @Test
  void aClientLeavesACutOffManagerForOneThatKnows() {
    for (int alone = 0; alone < 3; alone++) {
      try (Story story = new Story(1)) {
        Machine cut = story.managers().get(alone);
        story.world.cut(
            List.of(cut), story.managers().stream().filter(each -> !each.equals(cut)).toList());
        story.run(ofSeconds(5));
        story.await(refresh(story.client)::get);
      }
    }
  }

  @Test
  void aNewClientStartsThoughNoManagerKnowsBetter() {
    try (Story story = new Story(1)) {
      List<Machine> others = story.managers().subList(1, story.managers().size());
      story.world.cut(
          others, story.world.machines().stream().filter(each -> !others.contains(each)).toList());
      story.world.cut(others.subList(0, 1), others.subList(1, others.size()));
      story.run(ofSeconds(5));
      assertEquals(1, new StoryClient(story).append("without a leader"));
      story.world.heal();
    }
  }
}
