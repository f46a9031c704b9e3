package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.understudy.inbox.StoredInbox;
import dev.understudy.service.BoundService;
import dev.understudy.service.Services;
import dev.understudy.state.ids.RequestIds;
import dev.understudy.state.machine.RestoreStep;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A term opens none of a stream's partitions, so its primary must find those that are closed. */
class RestoringStreamsTest {
  private static final int PARTITIONS = 30;

  @Test
  void whatARestoreHasClosedIsNotCountedAsServingAfterARestart() {
    BoundService service = Services.bind(StoredInbox.class);
    try (HeapRig rig = HeapRig.inStreams(service, PARTITIONS)) {
      RestoreStep first = new RestoreStep(1, 0, false, new RequestIds(1000).encode(), List.of());
      IntStream.range(0, PARTITIONS).forEach(partition -> rig.operate(partition, first, true));
      // Once it is stored, no replay shows a node which are closed.
      rig.run(100);
      assertEquals(0, rig.status().serving());

      rig.restartAll(service);

      assertEquals(0, rig.status().serving());
    }
  }
}
