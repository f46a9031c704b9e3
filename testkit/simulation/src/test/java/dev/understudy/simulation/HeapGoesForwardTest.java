package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.understudy.api.HeapState;
import dev.understudy.api.Key;
import dev.understudy.api.Read;
import dev.understudy.api.Write;
import dev.understudy.service.BoundService;
import dev.understudy.service.Services;
import dev.understudy.service.Versions;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class HeapGoesForwardTest {
  private static final BoundService OLD = Services.bind(Plain.class);
  private static final BoundService NEW = Services.bind(Noting.class);

  interface Pad {
    @Write
    default void note(@Key String key, String text) {}

    @Read
    default String noted(@Key String key) {
      return "";
    }
  }

  record Count(long count) {}

  record Noted(long count, Optional<String> note) {}

  static final class Plain implements Pad, HeapState<Count> {
    @Override
    public Count save() {
      return new Count(0);
    }

    @Override
    public void load(Count saved) {}
  }

  static final class Noting implements Pad, HeapState<Noted> {
    private Optional<String> note = Optional.empty();

    @Override
    public void note(String key, String text) {
      note = Optional.of(text);
    }

    @Override
    public String noted(String key) {
      return note.orElse("");
    }

    @Override
    public Noted save() {
      return new Noted(0, note);
    }

    @Override
    public void load(Noted saved) {
      note = saved.note;
    }
  }

  @Test
  void aPrimaryThatHasNotHeardOfTheNewVersionDoesNotConvertBack() {
    Versions both = new Versions(List.of(1L, 2L), 2, version -> version == 1 ? OLD : NEW, () -> {});
    try (HeapRig rig = new HeapRig(OLD, new Versions(List.of(1L), 1, version -> OLD, () -> {}))) {
      rig.call("note", "ann", "");
      int last = (rig.primary() + 1) % 3;
      rig.restart((last + 1) % 3, both);
      rig.restart((last + 2) % 3, both);
      rig.nodes.get(last).kill();
      rig.run(3);
      int primary = rig.primary();
      int unaware = 3 - primary - last;
      rig.start(last, both);
      rig.world.cut(List.of(rig.manager), List.of(rig.nodes.get(unaware)));
      rig.await(() -> rig.isRegistered(last));
      rig.nodes.get(last).kill();
      for (int tries = 0; tries < 40 && !rig.call("noted", "ann").equals("new"); tries++) {
        rig.world.runFor(Duration.ofMillis(10));
        rig.call("note", "ann", "new");
      }
      assertEquals("new", rig.call("noted", "ann"));
      rig.leave(primary);
      rig.world.runFor(Duration.ofMillis(300));
      assertEquals(unaware, rig.primary());
      rig.world.heal();
      rig.run(10);

      assertEquals("new", rig.call("noted", "ann"));
    }
  }
}
