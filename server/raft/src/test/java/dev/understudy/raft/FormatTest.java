package dev.understudy.raft;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.emulator.SeededRandom;
import dev.understudy.env.Address;
import dev.understudy.env.Disk;
import dev.understudy.env.Environment;
import dev.understudy.protocol.wire.MalformedException;
import dev.understudy.protocol.wire.Records;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

class FormatTest {
  @Test
  void mangledMessagesDecodeOrAreRefusedAsMalformed() {
    Address address = new Address("manager0", 7000);
    Membership seats =
        new Membership(List.of(new Seat(0, address, 5, true), new Seat(1, address, 6, false, 7)));
    SnapshotBlock block =
        new SnapshotBlock(
            new RaftSnapshot(1, 2, 3, 4, seats),
            List.of(new SnapshotBlock.Piece(new byte[9], true)),
            true);
    List<RaftMessage> samples =
        List.of(
            new RaftMessage.Standing(
                new DiskMark(1, 2, 3), List.of(address), true, false, true, List.of(7L)),
            new RaftMessage.Append(1, 2, 3, 4, List.of(seats.toEntry(1)), 5),
            new RaftMessage.Install(1, 2, 3, block));
    Envelope.Sender sender = new Envelope.Sender(1, 9, 0, address, new DiskMark(1, 2, 3), 4);
    RandomGenerator random = new SeededRandom(1);
    int refused = 0;
    for (int i = 0; i < 20_000; i++) {
      byte[] bytes =
          Envelope.CODEC.toBytes(new Envelope(sender, 0, samples.get(i % samples.size())));
      assertArrayEquals(bytes, Envelope.CODEC.toBytes(Envelope.CODEC.fromBytes(bytes)));
      bytes[random.nextInt(bytes.length)] = (byte) random.nextInt(256);
      try {
        assertNotNull(Envelope.CODEC.fromBytes(bytes));
      } catch (MalformedException expected) {
        refused++;
      }
    }
    assertTrue(refused > 0);
  }

  /** A snapshot is sent by position, so a released one must be stored again at the same length. */
  @Test
  void aSnapshotBlockOfFormatTwoKeepsItsBytes() {
    record OldSeat(int id, Address address, long disk, boolean voter) {}
    record OldBlock(
        long id,
        long cluster,
        long index,
        long term,
        List<OldSeat> seats,
        List<SnapshotBlock.Piece> pieces,
        boolean last) {}
    Address address = new Address("m0", 7400);
    List<OldSeat> seats =
        List.of(new OldSeat(0, address, -5, true), new OldSeat(1, address, 9, false));
    List<SnapshotBlock.Piece> pieces = List.of(new SnapshotBlock.Piece(new byte[9], true));
    byte[] old =
        Records.codec(OldBlock.class).toBytes(new OldBlock(-1, 2, 300, 4, seats, pieces, true));

    SnapshotBlock block = SnapshotBlock.CODEC.fromBytes(old);

    assertEquals(
        List.of(new Seat(0, address, -5, true), new Seat(1, address, 9, false)),
        block.snapshot().membership().seats());
    assertArrayEquals(old, SnapshotBlock.CODEC.toBytes(block));
  }

  @Test
  void aProofThatNamesNoIncarnationStillCountsBesideAnOldStopRecord() {
    Group group = Group.running(1, 3);
    group.managers.forEach(manager -> manager.machine.kill());
    for (Group.Manager manager : group.managers.subList(0, 2)) {
      Environment env = manager.machine.start();
      byte[] proof = env.bootMemory().atStart();
      env.bootMemory().store(proof, proof.length - Long.BYTES);
      env.disk().open("raft-stopped-1f", Disk.Lane.LOG).close();
      group.world.runFor(Duration.ofMillis(100));
      manager.machine.kill();
      manager.start();
    }

    assertTrue(group.commitsWithin(Duration.ofSeconds(2)));
  }

  @Test
  void everyCutLogIsAPrefixAndEveryFlipBeforeTheLastFrameIsDamage() {
    Group group = Group.running(1, 3);
    group.commitMany(5, 40);
    byte[] whole = group.get(0).machine.drive().read(LogWriter.FILE);
    int frames = LogFileContents.parse(whole).batches().size();
    for (int at = 0; at < whole.length; at++) {
      LogFileContents cut = LogFileContents.parse(Arrays.copyOf(whole, at));
      assertEquals(cut.batches().isEmpty(), cut.damaged());

      byte[] flipped = whole.clone();
      flipped[at] = (byte) (flipped[at] ^ (1 << (at % 8)));
      LogFileContents contents = LogFileContents.parse(flipped);
      assertEquals(cut.batches().size(), contents.batches().size());
      assertEquals(contents.batches().size() < frames - 1, contents.damaged());
    }
  }
}
