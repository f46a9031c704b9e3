package dev.understudy.protocol;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.protocol.report.ConfigList;
import java.util.List;
import org.junit.jupiter.api.Test;

class OpeningsTest {
  private Openings openings = Openings.ofDoubted(List.of(new EntryId(2, 20)));

  OpeningsTest() {
    for (int term = 3; term <= 100; term++) {
      openings = openings.with(Openings.ofRestarted(List.of(new EntryId(term, 10L * term))));
    }
  }

  @Test
  void plainRestartsPushOutNoDoubtedOpening() {
    assertTrue(openings.exclude(new EntryId(1, 20)));
  }

  @Test
  void whatIsForgottenIsNeitherKnownLostNorKnownHeld() {
    EntryId early = new EntryId(5, 65);
    assertFalse(openings.exclude(early));
    assertTrue(openings.mayExclude(early));
    assertFalse(openings.mayExclude(new EntryId(68, 685)));
    assertTrue(openings.mayExclude(new EntryId(68, 690)));
  }

  @Test
  void allOfItIsStored() {
    Config.Evidence evidence = new Config.Evidence(EntryId.START, List.of(), openings, List.of());
    Config config =
        new Config(
            0,
            1,
            1,
            Member.NOBODY,
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            evidence,
            false,
            NodeIds.NONE,
            Config.Solo.FORBIDDEN,
            0);

    assertEquals(
        List.of(config), ConfigList.CODEC.fromBytes(ConfigList.CODEC.toBytes(List.of(config))));
    assertEquals(config, StoredConfig.fromBytes(new StoredConfig(config).toBytes()).config());
  }
}
