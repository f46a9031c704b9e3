package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.understudy.emulator.Drive;
import dev.understudy.emulator.Machine;
import dev.understudy.marks.ExpectedToFail;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * Where P4 gives way to P1. A rebooted machine cannot show that its disk is no old image, and the
 * absent one may hold what such an image lacks. A majority is up here, with intact disks.
 */
class RebootBesideAnAbsenceTest {
  @Test
  @ExpectedToFail(
      value = "rebooted members wait for the absent one",
      with = "still waiting",
      at = "after")
  void twoOfThreeMembersGoOnAfterAPowerLoss() {
    try (Story story = new Story(1)) {
      story.client.append("before");
      List<Integer> returning = story.backups();
      story.config().nodes().forEach(node -> story.stop(node, Machine::powerLoss));
      returning.forEach(story::start);
      assertEquals(2L, story.client.append("after"));
    }
  }

  @Test
  @ExpectedToFail(
      value = "rebooted members wait for the copy that an image has replaced",
      with = "still waiting",
      at = "after")
  void twoOfThreeMembersGoOnBesideAnExposedImage() {
    try (Story story = new Story(1)) {
      int old = story.backups().get(0);
      Drive.Snapshot image = story.image(old);
      story.client.append("before");
      story.run(Duration.ofSeconds(2));
      story.config().nodes().forEach(node -> story.stop(node, Machine::powerLoss));
      story.rollBack(old, image);
      story.config().nodes().forEach(story::start);
      assertEquals(2L, story.client.append("after"));
    }
  }

  @Test
  @ExpectedToFail(
      value = "rebooted managers wait for the absent one",
      with = "still waiting",
      at = "after")
  void twoOfThreeManagersReplaceAPrimaryAfterAPowerLoss() {
    try (Story story = new Story(1)) {
      story.client.append("before");
      story.cluster.managers.forEach(manager -> manager.hold(Machine::powerLoss));
      story.stop(story.primary(), Machine::powerLoss);
      story.cluster.managers.subList(0, 2).forEach(Host::release);
      assertEquals(2L, story.client.append("after"));
    }
  }
}
