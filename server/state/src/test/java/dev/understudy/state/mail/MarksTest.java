package dev.understudy.state.mail;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.service.rows.SystemGroups;
import dev.understudy.state.rows.GroupTable;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class MarksTest {
  private final GroupTable table = new GroupTable(0);

  private boolean takes(int source, Stamp previous, Stamp stamp) {
    Marks marks = new Marks();
    boolean isTaken = marks.tryRaise(table::rows, source, previous, stamp, true);
    marks.save(table::rows);
    return isTaken;
  }

  @Test
  void aMessageIsTakenOnceAndOnlyAfterTheOneBeforeIt() {
    Stamp first = new Stamp(0, 5, 9, 0);
    Stamp second = first.plus(1);
    assertFalse(takes(1, first, second));
    assertTrue(takes(1, Stamp.NONE, first));
    assertTrue(takes(1, first, second));
    assertFalse(takes(1, Stamp.NONE, first));
    assertFalse(takes(1, first, second));
    assertTrue(takes(2, Stamp.NONE, first));
  }

  @Test
  void messagesThatARecoveryBringsBackAreTakenOnceAndInOrder() {
    Stamp saved = new Stamp(0, 5, 9, 0);
    Stamp givenUp = new Stamp(0, 7, 11, 0);
    Stamp revived = new Stamp(0, 5, 10, 0);
    Stamp later = new Stamp(0, 8, 12, 0);
    assertTrue(takes(1, Stamp.NONE, saved));
    assertTrue(takes(1, Stamp.NONE, givenUp));

    assertFalse(takes(1, Stamp.NONE, saved));
    assertFalse(takes(1, revived, later));
    assertTrue(takes(1, saved, revived));
    assertFalse(takes(1, saved, revived));
    assertTrue(takes(1, revived, later));
    assertFalse(takes(1, Stamp.NONE, revived));
    assertFalse(takes(1, Stamp.NONE, givenUp));
  }

  @Test
  void soAreTheyInARestoredClusterOrAPromotedStandby() {
    Stamp saved = new Stamp(0, 5, 9, 0);
    Stamp givenUp = new Stamp(0, 7, 11, 0);
    Stamp revived = new Stamp(0, 5, 10, 0).restored();
    assertTrue(takes(1, Stamp.NONE, saved));
    assertTrue(takes(1, Stamp.NONE, givenUp));
    byte[] group = SystemGroups.ofPartition(SystemGroups.Space.RECEIVED);
    Map<byte[], byte[]> copied = new TreeMap<>(Arrays::compare);
    table
        .rows(group)
        .ascend(
            new byte[0],
            new byte[] {-1},
            (key, value) -> copied.put(key, Marks.restoredValue(group, value)) == null);
    copied.forEach(table.rows(group)::put);

    assertFalse(takes(1, Stamp.NONE, saved.restored()));
    assertTrue(takes(1, saved.restored(), revived));
    assertFalse(takes(1, saved.restored(), revived));
    assertTrue(takes(1, revived, new Stamp(0, 1, 1, 0)));
    assertFalse(takes(1, Stamp.NONE, givenUp.restored()));
  }

  @Test
  void aTermThatWasNotNotedIsNotTakenAgain() {
    assertTrue(takes(1, Stamp.NONE, new Stamp(0, 5, 9, 0)));
    Stamp unnoted = new Stamp(0, 6, 11, 0);
    Marks marks = new Marks();
    assertTrue(marks.tryRaise(table::rows, 1, Stamp.NONE, unnoted, false));
    marks.save(table::rows);
    assertTrue(takes(1, Stamp.NONE, new Stamp(0, 7, 13, 0)));

    assertFalse(takes(1, Stamp.NONE, unnoted));
  }

  @Test
  void aLaterTermFollowsWhateverItsIndexAndARestoredStampComesFirst() {
    assertTrue(takes(1, Stamp.NONE, new Stamp(0, 900, 900, 0).restored()));
    assertTrue(takes(1, Stamp.NONE, new Stamp(0, 5, 9, 0)));
    assertTrue(takes(1, Stamp.NONE, new Stamp(0, 6, 2, 0)));
  }
}
