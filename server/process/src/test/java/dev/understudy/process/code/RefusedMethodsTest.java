package dev.understudy.process.code;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.service.ClassReloads.Work;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RefusedMethodsTest {
  private static final Work ANY_KEY = new Work("find", "anybody");

  @TempDir private Path root;

  private long nowMillis = 1_000_000;

  private RefusedMethods start() {
    return new RefusedMethods(root.resolve("restarts"), () -> nowMillis);
  }

  @Test
  void aMethodThatIsStoppedWheneverItMayRunIsRefusedTwiceAsLongUpToABound() {
    RefusedMethods refused = start();
    List<Long> seconds = new ArrayList<>();
    for (int key = 0; key < 11; key++) {
      long millis = refused.onReload(new Work("find", "k" + key));
      assertEquals(millis > 0, refused.hasAny() && refused.has(ANY_KEY));
      seconds.add(millis / 1000);
      nowMillis += millis;
      assertFalse(refused.hasAny() || refused.has(ANY_KEY));
    }

    assertEquals(List.of(0L, 0L, 0L, 10L, 20L, 40L, 80L, 160L, 320L, 640L, 640L), seconds);
  }

  @Test
  void rareStopsNeverAddUp() {
    RefusedMethods refused = start();
    for (int key = 0; key < 20; key++) {
      assertEquals(0, refused.onReload(new Work("find", "k" + key)));
      nowMillis += 61_000;
    }
  }

  @Test
  void aRefusalForRestartsOutlastsThemAndEnds() {
    start().onRestart(ANY_KEY);
    assertFalse(start().has(ANY_KEY));

    start().onRestart(new Work("find", "another"));
    assertTrue(start().hasAny() && start().has(ANY_KEY));

    nowMillis += 300_000;
    assertFalse(start().has(ANY_KEY));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "2\n", "1\n2 torn"})
  void aDamagedFileKeepsNoNodeFromStarting(String text) throws IOException {
    Files.writeString(root.resolve("restarts"), text);

    assertFalse(start().hasAny());
  }
}
