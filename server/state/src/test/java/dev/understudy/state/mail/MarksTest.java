package dev.understudy.state.mail;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.state.rows.GroupTable;
import org.junit.jupiter.api.Test;

class MarksTest {
  private final GroupTable table = new GroupTable(0);

  private boolean takes(int source, Stamp previous, Stamp stamp) {
    Marks marks = new Marks();
    boolean isTaken = marks.tryRaise(table::rows, source, previous, stamp);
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
  void aLaterTermFollowsWhateverItsIndexAndARestoredStampComesFirst() {
    assertTrue(takes(1, Stamp.NONE, new Stamp(0, 900, 900, 0).restored()));
    assertTrue(takes(1, Stamp.NONE, new Stamp(0, 5, 9, 0)));
    assertTrue(takes(1, Stamp.NONE, new Stamp(0, 6, 2, 0)));
  }
}
