package dev.understudy.cli.backup;

import static dev.understudy.cli.backup.HandmadeArchive.BEGAN;
import static dev.understudy.cli.backup.HandmadeArchive.START;
import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.understudy.protocol.Effect;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.Write;
import dev.understudy.state.machine.Deliver;
import dev.understudy.state.machine.Settle;
import dev.understudy.state.mail.Parcel;
import dev.understudy.state.mail.Stamp;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Where a restore stops if partitions' archives end on different sides of a message. */
class CommonCutTest {
  private static final byte[] NOTHING = {};

  @TempDir private Path directory;
  private final HandmadeArchive archive = new HandmadeArchive();
  private final long[] last = {START.index(), START.index(), START.index()};
  private @Nullable Instant at;
  private long nowMillis;

  @Test
  void aMessageThatWasSentDeliveredAndSettledIsKept() throws IOException {
    long delivered = deliver(1, 0, write(0));
    long settled = settle(0, 1, delivered);

    assertCuts(settled, delivered, write(2));
  }

  @Test
  void aDeliveryIsLeftOutWithTheWriteThatSentIt() throws IOException {
    long before = write(1);
    deliver(1, 0, write(0) + 1);
    write(1);

    assertCuts(last[0], before, write(2));
  }

  @Test
  void aSettlementIsLeftOutWithItsDelivery() throws IOException {
    long sent = write(0);
    settle(0, 1, write(1) + 1);

    assertCuts(sent, last[1], write(2));
  }

  @Test
  void whatIsLeftOutTakesAlongWhatNeedsItHoweverFarBack() throws IOException {
    deliver(1, 2, write(2) + 1);
    deliver(0, 1, write(1));
    for (int i = 0; i < 5000; i++) {
      write(1);
    }

    assertCuts(START.index(), START.index(), last[2]);
  }

  @Test
  void aTimeKeepsASettlementWhoseReceiptNamesAnEntryThatDidNotRun() throws IOException {
    long delivered = deliver(1, 0, write(0));
    settle(0, 1, log(1, NOTHING, Effect.Kind.REPEATED));
    at = Instant.ofEpochMilli(BEGAN + 5000);
    assertCuts(write(0), delivered, write(2));
  }

  @Test
  void aReceiptFromAPartitionThatWasOutOfSightMayBeOfARecovery() throws IOException {
    long reused = write(1);
    long sent = write(0);
    nowMillis = 30_000;
    settle(0, 1, reused);
    assertCuts(sent, reused, write(2));
  }

  private long write(int partition) throws IOException {
    return log(partition, new byte[1]);
  }

  private long deliver(int target, int source, long sentIndex) throws IOException {
    Stamp stamp = new Stamp(0, START.term(), sentIndex, 0);
    Parcel.Message message = new Parcel.Message(NOTHING, NOTHING, NOTHING);
    return log(target, new Deliver(source, sentIndex, Stamp.NONE, stamp, message).encode());
  }

  private long settle(int source, int target, long deliveredIndex) throws IOException {
    return log(
        source, new Settle(List.of(new Settle.Taken(target, deliveredIndex, List.of()))).encode());
  }

  private long log(int partition, byte[] command) throws IOException {
    return log(partition, command, Effect.Kind.RAN);
  }

  private long log(int partition, byte[] command, Effect.Kind kind) throws IOException {
    long index = ++last[partition];
    Entry entry =
        new Entry(
            START.term(), index, BEGAN + nowMillis, 0, new Write(1, index, BEGAN, 0, command));
    archive.add(partition, entry.withEffect(new Effect(kind, NOTHING)), nowMillis);
    return index;
  }

  private void assertCuts(Long... expected) throws IOException {
    try (SavedBackup backup = archive.after(List.of(START, START, START), directory)) {
      List<ArchiveCut> cuts = new ArrayList<>();
      for (int partition = 0; partition < last.length; partition++) {
        cuts.add(backup.cut(partition, at));
      }
      CommonCut.lower(backup, cuts);
      assertEquals(List.of(expected), cuts.stream().map(ArchiveCut::index).toList());
    }
  }
}
