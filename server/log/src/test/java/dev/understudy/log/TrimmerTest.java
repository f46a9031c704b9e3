package dev.understudy.log;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import org.junit.jupiter.api.Test;

/** What happens between the turns in which a segment is dropped. */
class TrimmerTest {
  private static final int PARTITIONS = 12;
  private static final int LAST = PARTITIONS - 1;
  private static final int ROUNDS = 20;

  private final Host host = new Host(1, LogSettings.TINY).open();

  @Test
  void aStateThatIsLostMeanwhileKeepsItsEntries() {
    fill();
    beginDropping();
    assertEquals(0, host.partition(LAST).baseIndex());

    host.partition(LAST).checkpointed(0);
    host.settle();

    assertEquals(ROUNDS, host.verify(LAST));
    assertFalse(host.partition(LAST).isDamaged());
  }

  @Test
  void entriesThatMoveToAVisitedLogDoNotOutliveTheirSegment() {
    fill();
    host.partition(0).checkpointed(ROUNDS);
    host.log().shelve(0, 50, 2);
    host.sync();
    beginDropping();

    host.log().unshelve(0);
    assertEquals(0, host.partition(0).baseIndex());
    host.settle();

    long base = host.partition(1).baseIndex();
    assertEquals(base, host.partition(0).baseIndex());
    assertEquals(ROUNDS - base, host.verify(0));
  }

  private void fill() {
    for (int round = 1; round <= ROUNDS; round++) {
      for (int partition = 0; partition < PARTITIONS; partition++) {
        host.append(partition, 1);
        host.partition(partition).uncacheThrough(round);
      }
      host.sync();
    }
    host.settle();
  }

  private void beginDropping() {
    for (int partition = 0; partition < PARTITIONS; partition++) {
      host.partition(partition).checkpointed(ROUNDS);
    }
    host.log().makeRoom();
    host.world.await(() -> host.partition(1).baseIndex() > 0, Host.PATIENCE);
  }
}
