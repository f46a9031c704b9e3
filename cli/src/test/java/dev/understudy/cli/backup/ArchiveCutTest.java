package dev.understudy.cli.backup;

import static dev.understudy.cli.backup.HandmadeArchive.BEGAN;
import static dev.understudy.cli.backup.HandmadeArchive.START;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.protocol.Entries;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.Write;
import dev.understudy.state.machine.Position;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Where a restore stops in archives whose clocks or histories are amiss. */
class ArchiveCutTest {
  private static final long HOUR = 3_600_000;
  private static final Instant AT = Instant.ofEpochMilli(BEGAN + 5000);

  @TempDir private Path directory;
  private final HandmadeArchive archive = new HandmadeArchive();
  private long index = START.index();

  @Test
  void theTimeOfAnOpeningEntryDoesNotCount() throws IOException {
    archive.add(0, Entry.opening(2, ++index, BEGAN + HOUR, 60_000), 1000);
    write(2, 2000, 2000);
    write(2, 6000, 6000);

    assertEquals(3, cut(START).index());
  }

  @Test
  void timesThatRunBackwardsAcrossTheCutAreRefused() throws IOException {
    write(1, 30_000, 1000);
    write(2, 2000, 2000);

    assertRefused("the later entry 3");
  }

  @Test
  void aLastWriteThatWasLoggedAnHourAheadIsNotDroppedInSilence() throws IOException {
    write(1, HOUR, 1000);

    assertRefused("archived at about");
  }

  @Test
  void aLaterWriteThatWasLoggedAnHourBehindIsNotKeptInSilence() throws IOException {
    write(1, -HOUR, 8000);

    assertRefused("archived at about");
  }

  @Test
  void aWriteThatWasLoggedSecondsAheadShowsInTheTimeThatIsReported() throws IOException {
    write(1, 42_000, 2000);
    assertEquals(BEGAN + 1000, cut(START).throughMillis());
  }

  @Test
  void aCopyThatEndsEarlyServesThroughItsLastWholeMoment() throws IOException {
    write(1, 2000, 2000);
    write(1, 7000, 7000);
    write(1, 9000, 9000);
    try (SavedBackup whole = archive.after(List.of(START), directory);
        FileChannel file =
            FileChannel.open(whole.directory.archive(whole.manifest), StandardOpenOption.WRITE)) {
      file.truncate(file.size() - 1);
    }
    try (SavedBackup copy = new SavedBackup(directory)) {
      Instant end = Instant.ofEpochMilli(BEGAN + 6000);
      String advice =
          assertThrows(IllegalArgumentException.class, () -> copy.aimAt(null, false)).getMessage();
      assertTrue(advice.contains("--at " + end), advice);
      assertEquals(2, copy.cut(0, end).index());
      assertThrows(IllegalArgumentException.class, () -> copy.cut(0, end.plusMillis(1)));
    }
  }

  @Test
  void aSmallStepBackShowsInTheTimeThatIsReported() throws IOException {
    write(1, 5002, 5100);
    write(2, 4999, 5100);

    assertEquals(BEGAN + 4999, cut(START).throughMillis());
  }

  @Test
  void anArchiveThatEndsBeforeAPartitionWasSavedHasNoCommonMoment() throws IOException {
    write(1, 1000, 1000);
    try (SavedBackup backup = archive.after(List.of(new Position(3, 1)), directory)) {
      assertThrows(IllegalArgumentException.class, () -> backup.requireArchivedThroughSaved(0));
    }
  }

  @Test
  void entriesAreNotPutOnAStateOfAnotherHistory() throws IOException {
    write(1, 1000, 1000);
    write(1, 2000, 2000);

    try (SavedBackup backup = archive.after(List.of(new Position(2, 7)), directory)) {
      assertTrue(backup.isSpliced(0));
      assertEquals(2, backup.cut(0, null).index());
    }
  }

  @Test
  void anArchiveThatEndsInAnEarlierTermIsUndecidedUntilItGoesOn() {
    ArchivedTerms lineage = new ArchivedTerms(START);
    Position saved = new Position(3, 5);
    assertFalse(lineage.agreesWith(saved) || lineage.contradicts(saved));

    lineage.add(Entries.of(Entry.opening(5, 2, BEGAN, 1)));
    assertTrue(lineage.agreesWith(saved));

    lineage.add(Entries.of(Entry.opening(6, 3, BEGAN, 1)));
    assertTrue(lineage.contradicts(saved));
  }

  private void assertRefused(String reason) {
    String message = assertThrows(IllegalArgumentException.class, () -> cut(START)).getMessage();
    assertTrue(message.contains(reason), message);
  }

  private void write(long term, long loggedMillis, long arrivedMillis) throws IOException {
    Write write = new Write(1, ++index, BEGAN, 0, new byte[1]);
    archive.add(0, new Entry(term, index, BEGAN + loggedMillis, 0, write), arrivedMillis);
  }

  private ArchiveCut cut(Position saved) throws IOException {
    try (SavedBackup backup = archive.after(List.of(saved), directory)) {
      return backup.cut(0, AT);
    }
  }
}
