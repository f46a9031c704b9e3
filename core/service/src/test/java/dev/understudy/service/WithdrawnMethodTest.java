package dev.understudy.service;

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
  void aVersionIsStillCheckedOnceALaterOneHasRun() {
    byte[] schema = withoutNames(1);
    for (int version = 1; version <= 3; version++) {
      schema = UpgradeRules.noting(schema, List.of(withoutNames(version)));
    }

    assertFalse(Schema.decode(schema).lineage().checksLoadsOf(1));
    assertTrue(Schema.decode(schema).lineage().checksLoadsOf(2));
  }

  @Test
  void aVersionThatInheritsAnothersDataComesAfterIt() {
    CodeHistory restored =
        Schema.decode(
                UpgradeRules.inheriting(
                    UpgradeRules.noting(withoutNames(2), List.of(withoutNames(2))),
                    UpgradeRules.noting(withoutNames(1), List.of(withoutNames(1)))))
            .lineage();

    assertTrue(restored.checksLoadsOf(2));
    assertFalse(restored.isSuperseded(2));
  }

  private static Schema arrivedChecked(int version) {
    return Schema.decode(withoutNames(version)).withLineage(CodeHistory.ofArrival(version, true));
  }

  private static byte[] leftByAnEarlierLeader() {
    return Schema.decode(withoutNames(1))
        .withLineage(
            new CodeHistory(
                List.of(1L, 2L, 3L), List.of(), List.of(), List.of(), true, null, List.of()))
        .encode();
  }

  @Test
  void underALeaderOfAnEarlierReleaseANodeChecksTheVersionThatIsNewToIt() {
    CodeHistory told = Schema.decode(leftByAnEarlierLeader()).lineage();

    assertTrue(told.settledBy(List.of(arrivedChecked(3))).checksLoadsOf(3));
    assertFalse(told.settledBy(List.of(Schema.decode(withoutNames(3)))).checksLoadsOf(3));
  }

  @Test
  void theNextLeaderGoesByTheFirstNodeThatHadEachVersion() {
    List<byte[]> admitted =
        List.of(withoutNames(2), arrivedChecked(2).encode(), arrivedChecked(3).encode());
    CodeHistory settled =
        Schema.decode(UpgradeRules.noting(leftByAnEarlierLeader(), admitted)).lineage();

    assertFalse(settled.checksLoadsOf(2));
    assertTrue(settled.checksLoadsOf(3));
  }

  @Test
  void aPrimaryOfAnEarlierReleaseDoesNotTurnOffACheckForTheReadersOfItsLog() {
    byte[] old = leftByAnEarlierLeader();
    byte[] settled = UpgradeRules.noting(old, List.of(withoutNames(2), arrivedChecked(3).encode()));

    for (byte[] heard :
        List.of(UpgradeRules.newer(old, settled), UpgradeRules.newer(settled, old))) {
      assertTrue(Schema.decode(heard).lineage().checksLoadsOf(3));
      assertFalse(Schema.decode(heard).lineage().checksLoadsOf(2));
    }
  }

  @Test
  void aPartitionThatHeardOnlyAnEarlierReleaseDoesNotTurnOffACheck() {
    byte[] old = leftByAnEarlierLeader();
    byte[] settled = UpgradeRules.noting(old, List.of(withoutNames(2), arrivedChecked(3).encode()));
    byte[] promoted =
        UpgradeRules.reconciled(List.of(old, new byte[0], settled)).stream()
            .reduce(withoutNames(3), UpgradeRules::inheriting);

    assertTrue(Schema.decode(promoted).lineage().checksLoadsOf(3));
    assertFalse(Schema.decode(promoted).lineage().checksLoadsOf(2));
  }

  @Test
  void aNewDiskDoesNotChangeWhatIsSettled() {
    byte[] settled = UpgradeRules.noting(leftByAnEarlierLeader(), List.of(withoutNames(3)));

    assertFalse(
        Schema.decode(settled).lineage().settledBy(List.of(arrivedChecked(3))).checksLoadsOf(3));
  }

  @Test
  void aVersionThatCameUnderAnEarlierReleaseMayMigrateWithoutAMark() {
    byte[] released =
        Schema.decode(withoutNames(1))
            .withLineage(new CodeHistory(List.of(1L, 2L), List.of(), List.of(), List.of()))
            .encode();
    byte[] upgraded = UpgradeRules.noting(released, List.of(withoutNames(2), withoutNames(3)));
    byte[] restored =
        UpgradeRules.inheriting(
            UpgradeRules.noting(withoutNames(2), List.of(withoutNames(2))), released);

    assertFalse(Schema.decode(upgraded).lineage().checksLoadsOf(2));
    assertTrue(Schema.decode(upgraded).lineage().checksLoadsOf(3));
    assertFalse(Schema.decode(restored).lineage().checksLoadsOf(2));
  }
}
