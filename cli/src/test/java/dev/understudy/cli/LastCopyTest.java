package dev.understudy.cli;

import dev.understudy.cli.cluster.FreePorts;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a supervisor sees of a real node that it stops. */
class LastCopyTest {
  @TempDir private Path scratch;
  private final int port = FreePorts.firstOf(3);

  @Test
  void aNodeWhosePeerHasDiedStopsWithAnAlarmAndAFailure() throws Exception {
    try (Run manager = start(0, "manager --id=0 --init --nodes=2 --replicas=2 --partitions=2");
        Run last = start(1, "node --id=0 --rack=0 --store=memory");
        Run peer = start(2, "node --id=1 --rack=1 --store=memory")) {
      last.awaitOutput("is ready");
      peer.awaitOutput("is ready");
      Run.start(scratch, "call", "--cluster=127.0.0.1:" + port, "append", "ann", "hi").exits(0);
      peer.signal("KILL");
      manager.awaitOutput("of its peers say so");

      last.signal("TERM");
      last.refuses(1, "stops with the last whole copy of 2 partitions");
    }
  }

  private Run start(int number, String words) throws IOException {
    String place = " --dir=%s --port=%d --managers=127.0.0.1:%d";
    String all = words + place.formatted(scratch.resolve("dir" + number), port + number, port);
    return Run.start(scratch, (Object[]) all.split(" ", -1));
  }
}
