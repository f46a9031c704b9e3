package dev.understudy.state.machine;

import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.protocol.Entry;
import dev.understudy.protocol.Write;
import dev.understudy.service.Services;
import dev.understudy.service.rows.SystemGroups;
import dev.understudy.state.Counters;
import dev.understudy.state.ids.IdAccount;
import dev.understudy.state.mail.Marks;
import dev.understudy.state.mail.Stamp;
import dev.understudy.state.rows.GroupTable;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;

class RestoringTest {
  private static final int SOURCE = 1;

  @Test
  void aRestoredPartitionTakesMessagesFromTheNewClustersLowerTerms() {
    GroupTable old = new GroupTable(1);
    Marks marks = new Marks();
    marks.tryRaise(old::rows, SOURCE, Stamp.NONE, new Stamp(0, 900, 900, 0), true);
    marks.save(old::rows);
    byte[] group = SystemGroups.ofPartition(SystemGroups.Space.RECEIVED);
    byte[] key = ByteBuffer.allocate(Integer.BYTES).putInt(SOURCE).array();

    GroupTable restored = restore(group, new RestoreStep.Row(key, old.rows(group).get(key), false));

    assertTrue(
        new Marks()
            .tryRaise(
                restored::rows, SOURCE, new Stamp(1, 900, 900, 0), new Stamp(0, 1, 5, 0), true));
  }

  private static GroupTable restore(byte[] group, RestoreStep.Row row) {
    GroupTable rows = new GroupTable(1);
    PartitionMachine machine =
        new PartitionMachine(
            Services.bind(Counters.Stored.class),
            60_000,
            () -> rows,
            Position.EMPTY,
            new byte[0],
            new IdAccount(bytes -> {}));
    RestoreStep step =
        new RestoreStep(
            1, 0, false, new byte[0], List.of(new RestoreStep.Run(group, List.of(row))));
    Write write = SystemCommand.writeOf(0, 0, step.encode());
    machine.apply(new Entry(1, 1, 0, 0, write).withEffect(Restoring.run(machine, step, write)));
    return rows;
  }
}
