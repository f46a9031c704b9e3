package dev.understudy.state.mail;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.understudy.state.rows.GroupTable;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class InheritedParcelsTest {
  @Test
  void oneThatComesTwiceLeavesNoBacklogOnceItIsSettled() {
    GroupTable table = new GroupTable(0);
    OutboxTable outbox = new OutboxTable(table::rows);
    byte[] any = {1};
    Parcel parcel = Parcel.of(new Stamp(1, 5, 9, 0), List.of(new Parcel.Message(any, any, any)), 6);
    outbox.inherit(parcel, 0, 1, 0);
    outbox.inherit(parcel, 0, 1, 0);
    outbox.remove(0, List.of(parcel.stamp()), 0);

    List<Backlog> left = new ArrayList<>();
    outbox.visitBacklogsFrom(0, left::add);
    assertEquals(List.of(), left);
  }
}
