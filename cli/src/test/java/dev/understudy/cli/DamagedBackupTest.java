package dev.understudy.cli;

import static dev.understudy.cli.SavedInboxes.assertRestores;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.cli.backup.storage.LocalStorage;
import dev.understudy.cli.support.Failure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A damaged file never restores wrongly, and the next run that succeeds has mended it. That run may
 * refuse only where it cannot tell whether the backup is the only copy of a write.
 */
@Timeout(3600)
@Order(0)
class DamagedBackupTest {
  @TempDir private Path scratch;

  private enum Harm {
    REMOVED,
    FLIPPED_AT_START,
    FLIPPED_IN_MIDDLE,
    FLIPPED_AT_END,
    HALVED;

    void apply(Path file) throws IOException {
      byte[] bytes = Files.readAllBytes(file);
      Files.delete(file);
      if (this == HALVED) {
        Files.write(file, Arrays.copyOf(bytes, bytes.length / 2));
      } else if (this != REMOVED) {
        bytes[
                this == FLIPPED_AT_START
                    ? 9
                    : this == FLIPPED_AT_END ? bytes.length - 2 : bytes.length / 2] ^=
            1;
        Files.write(file, bytes);
      }
    }
  }

  /** From 512 partitions on they share files, of which the first few stand for all. */
  @ParameterizedTest
  @CsvSource({"2, false", "2, true", "512, false", "512, true"})
  void eachFileInTurn(int partitions, boolean archives) throws Exception {
    SavedInboxes source = new SavedInboxes(scratch, partitions);
    try {
      Path sound = scratch.resolve("sound");
      List<String> saved = new ArrayList<>(source.write(200));
      source.save(new LocalStorage(sound), archives);
      saved.addAll(source.write(4));
      source.save(new LocalStorage(sound), archives);
      List<Path> packs = filesIn(sound, ".*\\.pack");
      assertEquals(partitions == 2, packs.isEmpty());
      List<Path> victims = new ArrayList<>(Cases.some(filesIn(sound, "[bl].*"), 1, partitions));
      victims.addAll(Cases.some(filesIn(sound, ".*\\.snapshot").stream().limit(3).toList(), 1, 1));
      for (Path victim : victims) {
        for (Harm harm : Cases.some(List.of(Harm.values()), 1, partitions)) {
          tryOne(source, archives, victim, harm, saved);
        }
      }
      for (Path victim : Cases.some(packs.stream().limit(3).toList(), 1, 1)) {
        for (Harm harm : List.of(Harm.REMOVED, Harm.FLIPPED_AT_START, Harm.FLIPPED_AT_END)) {
          tryOne(source, archives, victim, harm, saved);
        }
      }
    } finally {
      source.down();
    }
  }

  private static List<Path> filesIn(Path directory, String names) throws IOException {
    try (Stream<Path> all = Files.list(directory)) {
      return all.filter(each -> each.getFileName().toString().matches(names)).sorted().toList();
    }
  }

  private void tryOne(
      SavedInboxes source, boolean archives, Path victim, Harm harm, List<String> saved)
      throws IOException {
    String name = victim.getFileName().toString();
    String story = name + " is " + harm;
    Path copy = Files.createTempDirectory(scratch, "copy");
    for (Path each : filesIn(victim.resolveSibling(""), ".+\\..+")) {
      Files.copy(each, copy.resolve(each.getFileName()));
    }
    harm.apply(copy.resolve(name));
    try {
      assertRestores(saved, new LocalStorage(copy), story);
    } catch (IllegalArgumentException | CompletionException refused) {
      assertTrue(String.valueOf(refused.getMessage()).contains(name), story + ": " + refused);
    }
    try {
      source.save(new LocalStorage(copy), archives);
    } catch (IllegalArgumentException | Failure refused) {
      assertFalse(name.startsWith("partition"), story + ": " + refused);
      return;
    }
    assertRestores(saved, new LocalStorage(copy), story);
    source.save(new LocalStorage(copy), archives);
    assertRestores(saved, new LocalStorage(copy), story + ", two runs ago");
  }

  @Test
  void aFinishedBackupLeavesNothingOfAnInterruptedOneInTransit() throws Exception {
    SavedInboxes source = new SavedInboxes(scratch, 2);
    try {
      Path incoming = Files.createDirectories(scratch.resolve("backup/incoming"));
      for (String name : List.of("draft-77", "alone-78", "copy-1-79", "archive")) {
        Files.writeString(incoming.resolve(name), "an erased user's message");
      }
      source.save(new LocalStorage(scratch.resolve("backup")), false);
      assertEquals(List.of(), filesIn(incoming, "(?!lock|probe).*"));
    } finally {
      source.down();
    }
  }
}
