package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.api.Key;
import dev.understudy.api.KeyState;
import dev.understudy.api.Read;
import dev.understudy.api.Timers;
import dev.understudy.api.Write;
import dev.understudy.protocol.Partitioning;
import dev.understudy.service.BoundService;
import dev.understudy.service.Services;
import java.time.Clock;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Timers get their share of a busy worker by what they take, and not by what callers do. */
class TimersBesideSlowReadsTest {
  private static final BoundService REMINDERS = Services.bind(Reminding.class);
  private static final int PARTITIONS = 12;
  private static Runnable takeTime = () -> {};

  interface Reminders {
    @Read
    long report(@Key String key);

    @Write
    void remind(@Key String key);

    @Write
    void fire(@Key String key, long dueMillis);

    @Read
    long lateMillis(@Key String key);
  }

  static final class Reminding implements Reminders, KeyState<Long> {
    private final Timers<Reminders> timers;
    private final Clock clock;
    private long lateMillis = Long.MAX_VALUE;

    Reminding(Timers<Reminders> timers, Clock clock) {
      this.timers = timers;
      this.clock = clock;
    }

    @Override
    public long report(String key) {
      takeTime.run();
      return 0;
    }

    @Override
    public void remind(String key) {
      var due = clock.instant().plusSeconds(5);
      timers.set("once", due, own -> own.fire(key, due.toEpochMilli()));
    }

    @Override
    public void fire(String key, long dueMillis) {
      lateMillis = clock.millis() - dueMillis;
    }

    @Override
    public long lateMillis(String key) {
      return lateMillis;
    }

    @Override
    public Long save() {
      return lateMillis;
    }

    @Override
    public void load(Long saved) {
      lateMillis = saved;
    }
  }

  private static void keepReading(HeapRig rig, int times) {
    if (times > 0) {
      var unused = rig.send("report", "slow").thenRun(() -> keepReading(rig, times - 1));
    }
  }

  private static List<Object> callAll(HeapRig rig, String method) {
    var sent = IntStream.range(0, 2400).mapToObj(key -> rig.send(method, "user" + key)).toList();
    return sent.stream().map(rig::await).toList();
  }

  @Test
  void cheapOnesAreNotChargedAtThePaceOfTheReads() {
    try (HeapRig rig = new HeapRig(REMINDERS, REMINDERS, PARTITIONS, 3)) {
      var busy = rig.nodes.get(rig.primaryOf(Partitioning.partitionOf("slow", PARTITIONS)));
      takeTime = () -> busy.blockWorker(14_000_000);
      callAll(rig, "remind");
      IntStream.range(0, 30).forEach(caller -> keepReading(rig, 50));
      rig.run(30);

      long latest =
          callAll(rig, "lateMillis").stream().mapToLong(late -> (Long) late).max().orElseThrow();
      assertTrue(latest < 5000, "a timer was " + latest + " ms late");
    }
  }
}
