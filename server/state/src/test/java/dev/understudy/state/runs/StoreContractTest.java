package dev.understudy.state.runs;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.protocol.Entries;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.Write;
import dev.understudy.service.call.DroppedResults;
import dev.understudy.state.copy.Snapshots;
import dev.understudy.state.engine.LiveState;
import dev.understudy.state.machine.Position;
import dev.understudy.state.runs.EngineRig.Kind;
import dev.understudy.state.runs.file.Catalog;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** What every store must do, checked against a map of sorted maps. */
class StoreContractTest {
  private ModelStore model = new ModelStore();

  @ParameterizedTest
  @EnumSource
  void answersAsTheModelDoes(Kind kind) {
    EngineRig rig = new EngineRig(kind);
    applyAndCompare(rig, 6000);
  }

  @ParameterizedTest
  @EnumSource
  void aPrimaryRunsAheadOfItsCommitsAndABackupNeedsOnlyItsEntries(Kind kind) {
    EngineRig primary = new EngineRig(kind);
    EngineRig backup = new EngineRig(kind);
    Random random = new Random(1);
    ArrayDeque<Entry> uncommitted = new ArrayDeque<>();
    for (long index = 1; index <= 3000 || !uncommitted.isEmpty(); ) {
      // The lead over the commit point swells and shrinks.
      if (index <= 3000 && random.nextInt(1 + (int) (index % 100)) >= uncommitted.size()) {
        uncommitted.add(runAndCompare(primary, EngineRig.entry(index++), random.nextInt(50) == 0));
      } else {
        Entry committed = uncommitted.remove();
        primary.state.apply(committed, null);
        backup.state.apply(Entry.view(Entries.of(committed).at(committed.index())), null);
      }
    }
    primary.await(then -> primary.state.run(EngineRig.entry(3001), then::accept));
    primary.state.endTerm();
    applyAndCompare(primary, 0);
    applyAndCompare(backup, 0);
  }

  private Entry runAndCompare(EngineRig primary, Entry plain, boolean failing) {
    byte[] command = Arrays.copyOf(plain.write().command(), Long.BYTES + (failing ? 1 : 0));
    Entry draft = new Entry(1, plain.index(), 0, 0, new Write(7, plain.index(), 0, 0, command));
    Entry ran = primary.await(then -> primary.state.run(draft, then::accept));
    if (failing) {
      assertTrue(DroppedResults.is(ran.effect().result()));
    } else {
      assertArrayEquals(ScriptedService.run(model, command), ran.effect().result(), ran.toString());
    }
    return ran;
  }

  @ParameterizedTest
  @EnumSource
  void aCrashLeavesTheExactStateOfSomeEntryFromTheCheckpointOn(Kind kind) {
    EngineRig rig = new EngineRig(kind);
    for (int round = 0; round < 4; round++) {
      applyAndCompare(rig, 400);
      rig.checkpoint();
      long promised = rig.durable.index();
      applyAndCompare(rig, 50 + 200 * round);
      rig.state.checkpoint();
      rig.world.runFor(Duration.ofMillis(round));
      rig.crash();

      rig.start();
      assertTrue(rig.durable.index() >= promised);
      rebuildModel(rig.durable.index());
      applyAndCompare(rig, 0);
    }
  }

  @ParameterizedTest
  @EnumSource
  void anExportIsFrozenAndEveryStoreTakesIt(Kind kind) {
    List<byte[]> blocks;
    EngineRig source = new EngineRig(kind);
    applyAndCompare(source, 2000);
    Snapshots.Export export = source.await(source.state::export);
    applyAndCompare(source, 1000);
    assertEquals(2000, export.index());
    blocks = source.drain(export);
    for (Kind other : Kind.values()) {
      EngineRig target = new EngineRig(other);
      rebuildModel(0);
      applyAndCompare(target, 2500);
      Snapshots.Import copy = target.startImport(new Position(2000, 1), blocks);
      assertNull(target.<IOException>await(then -> copy.finish(then::accept)));
      target.crash();
      target.start();

      rebuildModel(2000);
      assertArrayEquals(
          blocks.toArray(), target.drain(target.await(target.state::export)).toArray());
      applyAndCompare(target, 300);
    }
  }

  @ParameterizedTest
  @EnumSource
  void anUnfinishedImportLeavesNothingBehind(Kind kind) {
    EngineRig rig = new EngineRig(kind);
    applyAndCompare(rig, 1000);
    List<byte[]> blocks = rig.drain(rig.await(rig.state::export));
    Snapshots.Import cutShort =
        rig.startImport(new Position(1000, 1), blocks.subList(0, blocks.size() - 1));
    assertNotNull(rig.<IOException>await(then -> cutShort.finish(then::accept)));
    LiveState neighbour = rig.engine.attach(4, Position.EMPTY);
    neighbour.apply(EngineRig.entry(1), null);
    neighbour.checkpoint();
    rig.world.await(() -> rig.durable.index() == 1, Duration.ofDays(30));
    rig.crash();

    rig.start();
    assertEquals(Position.EMPTY, rig.durable);
    rebuildModel(0);
    applyAndCompare(rig, 100);
    rig.checkpoint();
    applyAndCompare(rig, 100);
  }

  @Test
  void anIdleStoreFlushesItsLastChangeWithinAMinute() {
    EngineRig rig = new EngineRig(Kind.DISK);
    rig.apply(EngineRig.entry(1));
    rig.world.await(() -> rig.durable.index() == 1, Duration.ofSeconds(61));
  }

  @Test
  void aCrashBetweenACopyAndItsListingLeavesNothingBehind() {
    List<byte[]> blocks = largeExport();
    EngineRig rig = new EngineRig(Kind.DISK);
    Snapshots.Import copy = rig.startImport(new Position(8000, 1), blocks);
    rig.world.await(() -> hasRuns(rig), Duration.ofSeconds(1));
    copy.finish(failure -> {});
    rig.world.await(
        () -> rig.machine.drive().list().containsKey(Catalog.DRAFT), Duration.ofSeconds(9));
    rig.crash();

    rig.start();
    assertEquals(Position.EMPTY, rig.durable);
    rebuildModel(0);
    applyAndCompare(rig, 100);
  }

  @Test
  void aCopyThatIsAbandonedOrCutShortLeavesNoFileAndCanBeRepeated() {
    List<byte[]> blocks = largeExport();
    Position position = new Position(8000, 1);
    EngineRig rig = new EngineRig(Kind.DISK);
    rig.startImport(position, blocks);
    rig.crash();
    rig.start();
    rig.world.runFor(Duration.ofSeconds(1));
    assertFalse(hasRuns(rig));

    rig.startImport(position, blocks).abandon();
    rig.world.runFor(Duration.ofSeconds(1));
    assertFalse(hasRuns(rig));

    Snapshots.Import copy = rig.startImport(position, blocks);
    assertNull(rig.<IOException>await(then -> copy.finish(then::accept)));
    rig.crash();
    rig.start();
    applyAndCompare(rig, 100);
  }

  @ParameterizedTest
  @EnumSource
  void theOldStateStaysBesideAnImportUntilThatHasFinished(Kind kind) {
    EngineRig rig = new EngineRig(kind);
    applyAndCompare(rig, 1000);
    for (int copied = 8000; copied <= 10_000; copied += 1000) {
      rig.checkpoint();
      long old = rig.state.appliedIndex();
      Position position = new Position(copied, 1);
      List<byte[]> blocks = exportOf(copied);
      rig.startImportBeside(position, blocks);
      rig.crash();
      rig.start();
      rig.startImportBeside(position, blocks).abandon();
      rebuildModel(old);
      applyAndCompare(rig, 100);

      Snapshots.Import copy = rig.startImportBeside(position, blocks);
      assertNull(rig.<IOException>await(then -> copy.finish(then::accept)));
      rig.crash();
      rig.start();
      assertEquals(position, rig.durable);
      rebuildModel(copied);
      applyAndCompare(rig, 100);
    }
  }

  private List<byte[]> largeExport() {
    return exportOf(8000);
  }

  private List<byte[]> exportOf(int entries) {
    EngineRig source = new EngineRig(Kind.MEMORY);
    rebuildModel(0);
    applyAndCompare(source, entries);
    return source.drain(source.await(source.state::export));
  }

  private static boolean hasRuns(EngineRig rig) {
    return rig.machine.drive().list().keySet().stream().anyMatch(StoreFiles::isOfRuns);
  }

  private void applyAndCompare(EngineRig rig, int entries) {
    for (int count = 0; count < entries; count++) {
      Entry entry = EngineRig.entry(rig.state.appliedIndex() + 1);
      assertArrayEquals(
          ScriptedService.run(model, entry.write().command()), rig.apply(entry), entry.toString());
    }
    assertArrayEquals(ScriptedService.run(model, ScriptedService.EVERYTHING), rig.readEverything());
    assertEquals(List.of(), rig.damage);
  }

  private void rebuildModel(long throughIndex) {
    model = new ModelStore();
    for (long index = 1; index <= throughIndex; index++) {
      ScriptedService.run(model, EngineRig.entry(index).write().command());
    }
  }
}
