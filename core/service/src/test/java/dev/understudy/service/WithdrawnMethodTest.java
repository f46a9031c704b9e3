package dev.understudy.service;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.api.Codec;
import dev.understudy.api.Key;
import dev.understudy.api.Store;
import dev.understudy.api.Timers;
import dev.understudy.api.Write;
import dev.understudy.service.schema.CodeHistory;
import dev.understudy.service.schema.Field;
import dev.understudy.service.schema.Schema;
import dev.understudy.service.schema.Shape;
import dev.understudy.service.schema.Signature;
import dev.understudy.service.schema.StoredType;
import dev.understudy.service.schema.UpgradeRules;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@SuppressWarnings("SameNameButDifferent") // Versions of a service share its name.
class WithdrawnMethodTest {
  record First(Store store, Timers<Bank> timers) implements Bank {}

  interface Bank {
    @Write
    default void hold(@Key String user) {}
  }

  interface Tried {
    interface Bank extends WithdrawnMethodTest.Bank {
      @Write
      default void refund(@Key String user, long amount, long fee) {}
    }

    record Code(Store store, Timers<Bank> timers) implements Bank {}
  }

  interface Swapped {
    interface Bank extends WithdrawnMethodTest.Bank {
      @Write
      default void refund(@Key String user, long fee, long amount) {}
    }

    record Code(Store store, Timers<Bank> timers) implements Bank {}
  }

  @Test
  void aMethodThatOneNodesTimersMayNameKeepsItsParameters() {
    byte[] first = Services.bind(First.class).schema();
    byte[] tried = Services.bind(Tried.Code.class).schema();
    byte[] enabled = UpgradeRules.noting(first, List.of(first, tried));
    String objection =
        String.valueOf(UpgradeRules.objection(Services.bind(Swapped.Code.class).schema(), enabled));

    assertTrue(objection.contains("refund"), objection);
    assertNull(UpgradeRules.objection(first, enabled));
    assertNull(UpgradeRules.objection(tried, enabled));
  }

  enum Tier {
    BASIC
  }

  record Tiered(Store store, Timers<Bank> timers, Codec<Tier> tiers) implements Bank {}

  @ParameterizedTest
  @ValueSource(classes = {Tried.Code.class, Tiered.class})
  void aRestoreNeedsWhatOneNodeMayHaveStored(Class<?> version) {
    byte[] first = Services.bind(First.class).schema();
    byte[] tried = Services.bind(version).schema();
    byte[] saved = UpgradeRules.noting(first, List.of(first, tried));

    assertNotNull(UpgradeRules.lackOfTriedVersion(first, saved));
    assertNull(UpgradeRules.lackOfTriedVersion(tried, saved));
    assertNull(UpgradeRules.lackOfTriedVersion(first, UpgradeRules.noting(first, List.of(first))));
  }

  private static byte[] withoutNames(long version) {
    Shape number = Shape.of(Shape.Kind.LONG);
    Signature refund =
        Signature.of(
            "refund",
            true,
            0,
            List.of(new Field("arg0", number), new Field("arg1", number)),
            Shape.VOID);
    return new Schema(
            "Bank",
            List.of(refund),
            Shape.VOID,
            List.of(),
            List.of(version),
            List.of(StoredType.TIMERS))
        .encode();
  }

  @Test
  void savedTimersAreNotRestoredOntoNewCodeThatMayHaveSwappedTheirArguments() {
    byte[] saved = UpgradeRules.noting(withoutNames(1), List.of(withoutNames(1)));

    assertNotNull(UpgradeRules.doubtOfSavedCalls(withoutNames(2), saved));
    assertNull(UpgradeRules.doubtOfSavedCalls(withoutNames(1), saved));
  }

  @Test
  void aVersionThatInheritsAnothersDataComesAfterIt() {
    CodeHistory restored =
        Schema.decode(
                UpgradeRules.inheriting(
                    UpgradeRules.noting(withoutNames(2), List.of(withoutNames(2))),
                    UpgradeRules.noting(withoutNames(1), List.of(withoutNames(1)))))
            .lineage();

    assertTrue(restored.isSuperseded(1));
    assertFalse(restored.isSuperseded(2));
  }

  @Test
  void theCurrentVersionIsTheLatestThatNoNodeHasLeft() {
    byte[] both = UpgradeRules.noting(withoutNames(1), List.of(withoutNames(1), withoutNames(2)));
    byte[] back = UpgradeRules.notingChange(both, withoutNames(2), withoutNames(1));

    assertTrue(Schema.decode(both).lineage().isCurrent(2));
    assertFalse(Schema.decode(both).lineage().isCurrent(1));
    assertTrue(Schema.decode(back).lineage().isCurrent(1));
    assertFalse(Schema.decode(back).lineage().isCurrent(2));
  }

  /**
   * Release 0.6 has written this: two versions, both checked, of which the second was withdrawn.
   */
  @Test
  void aLineageThatListsCheckedVersionsIsReadWhole() {
    CodeHistory read =
        Schema.decode(
                HexFormat.of()
                    .parseHex(
                        "01014101016101000f01016b090000000000000100000000000000636f64656373310000000000000000006c696e61676531000002010000000000000002000000000000000000000201000000000000000200000000000000010001020000000000000000000000000000"))
            .lineage();

    assertEquals(List.of(1L, 2L), read.versions());
    assertEquals(List.of(2L), read.withdrawn());
  }
}
