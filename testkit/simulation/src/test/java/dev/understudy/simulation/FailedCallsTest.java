package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.api.Codec;
import dev.understudy.api.Key;
import dev.understudy.api.Outbox;
import dev.understudy.api.Read;
import dev.understudy.api.Rows;
import dev.understudy.api.Store;
import dev.understudy.api.Timers;
import dev.understudy.api.Write;
import dev.understudy.emulator.Machine;
import dev.understudy.protocol.Partitioning;
import dev.understudy.service.BoundService;
import dev.understudy.service.Services;
import dev.understudy.service.call.DroppedResults;
import dev.understudy.state.machine.ListPutOff;
import dev.understudy.state.machine.ResolveFailed;
import dev.understudy.state.machine.Visit;
import java.math.BigDecimal;
import java.time.Clock;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What a call cannot decode ends no node, commits nothing, and holds up nobody unseen. */
class FailedCallsTest {
  private static final byte[] GARBAGE = {99};
  private static final byte[] BASIC = {5, 'B', 'A', 'S', 'I', 'C'};
  private static final byte[] GOLD = {4, 'G', 'O', 'L', 'D'};
  private static final BoundService FIRST = Services.bind(First.class);
  private static final BoundService SENDING = Services.bind(Sending.class);

  interface Till {
    /** Counts before it decodes. */
    @Write
    void take(@Key String key, byte[] tier, boolean catches);

    @Write
    void add(BigDecimal amount, @Key String key);

    @Write
    default void forward(@Key String key, String to, List<byte[]> tiers) {}

    @Write
    default void invest(@Key String key, int days) {}

    @Write
    default void remind(@Key String key, String name, byte[] tier) {}

    /** Sends a call that decodes the tier, and appends the digit to the count. */
    @Write
    default void dictate(@Key String key, String to, byte[] tier, int digit) {}

    @Write
    void append(@Key String key, byte[] tier, int digit);

    @Read
    long count(@Key String key);
  }

  enum Tier {
    BASIC
  }

  enum LaterTier {
    BASIC,
    GOLD
  }

  static class First implements Till {
    private final Store store;
    private final Codec<?> tiers;

    public First(Store store, Codec<Tier> tiers) {
      this(tiers, store);
    }

    First(Codec<?> tiers, Store store) {
      this.store = store;
      this.tiers = tiers;
    }

    @Override
    public void take(String key, byte[] tier, boolean catches) {
      add(BigDecimal.ONE, key);
      try {
        tiers.decode(tier);
      } catch (Throwable thrown) {
        if (!catches) {
          throw thrown;
        }
      }
    }

    @Override
    public void add(BigDecimal amount, String key) {
      store.own("count").put(new byte[0], Rows.key(count(key) + amount.longValue()));
    }

    @Override
    public void append(String key, byte[] tier, int digit) {
      tiers.decode(tier);
      add(BigDecimal.valueOf(9 * count(key) + digit), key);
    }

    @Override
    public long count(String key) {
      byte[] row = store.own("count").get(new byte[0]);
      return row == null ? 0 : Rows.number(row);
    }
  }

  static final class Golden extends First {
    private final Outbox<Till> outbox;

    Golden(Store store, Codec<LaterTier> tiers, Outbox<Till> outbox, Timers<Till> unusedTimers) {
      super(tiers, store);
      this.outbox = outbox;
    }

    @Override
    public void dictate(String key, String to, byte[] tier, int digit) {
      outbox.send(till -> till.append(to, tier, digit));
    }
  }

  static final class Sending extends First {
    private final Outbox<Till> outbox;
    private final Timers<Till> timers;
    private final Clock clock;

    Sending(Store store, Codec<Tier> tiers, Outbox<Till> outbox, Timers<Till> timers, Clock clock) {
      super(store, tiers);
      this.outbox = outbox;
      this.timers = timers;
      this.clock = clock;
    }

    @Override
    public void forward(String key, String to, List<byte[]> tiers) {
      tiers.forEach(tier -> outbox.send(till -> till.take(to, tier, false)));
    }

    @Override
    public void remind(String key, String name, byte[] tier) {
      timers.set(name, clock.instant().plusSeconds(2), till -> till.take(key, tier, false));
    }

    @Override
    public void dictate(String key, String to, byte[] tier, int digit) {
      outbox.send(till -> till.append(to, tier, digit));
    }

    @Override
    public void invest(String key, int days) {
      BigDecimal due = new BigDecimal("1.0001").pow(days);
      timers.set("due", clock.instant().plusSeconds(5), till -> till.add(due, key));
    }
  }

  @Test
  void aTimerMayCarryADecimalThatNoCallerCouldSend() {
    try (HeapRig rig = new HeapRig(FIRST, SENDING)) {
      rig.call("invest", "ann", 365);
      rig.run(6);

      assertEquals(1L, rig.call("count", "ann"));
    }
  }

  @Test
  void aWriteThatCannotDecodeChangesNothingUnlessItHandlesBadBytes() {
    try (HeapRig rig = new HeapRig(FIRST, FIRST)) {
      rig.call("take", "ann", GARBAGE, false);
      rig.call("take", "ann", GOLD, false);
      rig.call("take", "ann", GOLD, true);
      assertEquals(0L, rig.call("count", "ann"));

      rig.call("take", "ann", GARBAGE, true);
      assertEquals(1L, rig.call("count", "ann"));
    }
  }

  @Test
  void withNoOtherVersionAMessageThatCannotDecodeFailsAndIsPassed() {
    try (HeapRig rig = new HeapRig(FIRST, SENDING)) {
      rig.call("forward", "ann", "bob", List.of(GARBAGE, GOLD, BASIC, BASIC));
      rig.run(3);

      assertEquals(2L, rig.call("count", "bob"));
      assertEquals(2, rig.status().laterCalls().failed());
    }
  }

  @Test
  void aJobPassesAKeyThatCannotDecode() {
    try (HeapRig rig = new HeapRig(FIRST, FIRST)) {
      byte[] call = FIRST.contract().method("take").encode("ann", GARBAGE, false);

      assertTrue(DroppedResults.is(rig.operate(0, new Visit(1, 1, null, "ann", call), true)));
    }
  }

  @Test
  void aMessageThatWaitsForAVersionIsListedAndCanBeDiscarded() {
    try (HeapRig rig = new HeapRig(FIRST, SENDING)) {
      rig.restart((rig.primary() + 1) % 3, Services.bind(Golden.class));
      rig.call("forward", "ann", "bob", List.of(GOLD, BASIC, BASIC));
      rig.run(1);
      ListPutOff.Page page =
          ListPutOff.Page.CODEC.fromBytes(rig.operate(0, new ListPutOff(new byte[0]), false));
      rig.run(4);
      assertEquals(0L, rig.call("count", "bob"));
      assertEquals(1, page.calls().size());

      rig.operate(0, new ResolveFailed(page.calls(), false), true);
      rig.run(4);
      assertEquals(2L, rig.call("count", "bob"));
    }
  }

  @Test
  void aWithdrawnVersionsTimersAndMessagesRun() {
    try (HeapRig rig = new HeapRig(FIRST, FIRST, 12, 3)) {
      rig.restart(0, SENDING);
      rig.run(60);
      int users = 40;
      for (int user = 0; user < users; user++) {
        rig.call("forward", "payer" + user, "payee" + user, List.of(BASIC));
        rig.call("invest", "payer" + user, 1);
      }
      long owed =
          IntStream.range(0, users)
              .filter(user -> rig.primaryOf(Partitioning.partitionOf("payer" + user, 12)) == 0)
              .count();
      rig.restart(0, FIRST);
      rig.run(10);

      assertTrue(owed > 0);
      for (String role : List.of("payer", "payee")) {
        assertEquals(
            owed,
            IntStream.range(0, users)
                .mapToLong(user -> (Long) rig.call("count", role + user))
                .sum(),
            role);
      }
    }
  }

  @Test
  void aCallThatMeetsALaterVersionsConstantWaitsForThatVersion() {
    try (HeapRig rig = new HeapRig(FIRST, SENDING)) {
      rig.restart((rig.primary() + 1) % 3, Services.bind(Golden.class));
      rig.call("forward", "ann", "bob", List.of(GOLD, BASIC));
      rig.run(7);
      assertEquals(0L, rig.call("count", "bob"));
      rig.restartAll(Services.bind(Golden.class));

      assertEquals(2L, rig.call("count", "bob"));
      assertTrue(rig.alarms.toString().contains("put off a timer"), rig.alarms.toString());
    }
  }

  @Test
  void timersThatMeetALaterVersionsConstantFireUnderThatVersion() {
    try (HeapRig rig = new HeapRig(FIRST, SENDING)) {
      rig.restart((rig.primary() + 1) % 3, Services.bind(Golden.class));
      rig.call("remind", "ann", "first", GOLD);
      rig.call("remind", "ann", "second", GOLD);
      rig.run(7);
      assertEquals(2, rig.status().laterCalls().putOff());
      rig.restartAll(Services.bind(Golden.class));

      assertEquals(2L, rig.call("count", "ann"));
      assertTrue(rig.alarms.toString().contains("put off a timer"), rig.alarms.toString());
    }
  }

  @Test
  void messagesFromBeforeDuringAndAfterAWaitForAVersionKeepTheirOrder() {
    try (HeapRig rig = new HeapRig(FIRST, SENDING)) {
      BoundService golden = Services.bind(Golden.class);
      rig.restart((rig.primary() + 1) % 3, golden);
      for (int digit = 1; digit <= 3; digit++) {
        rig.call("dictate", "ann", "bob", digit == 2 ? GOLD : BASIC, digit);
        rig.run(2);
      }
      assertEquals(2, rig.status().laterCalls().putOff());
      rig.nodes.forEach(Machine::kill);
      IntStream.range(0, 3).forEach(node -> rig.start(node, golden));
      for (int digit = 4; digit <= 9; digit++) {
        rig.call("dictate", "ann", "bob", BASIC, digit);
        rig.run(1);
      }

      assertEquals(123_456_789L, rig.call("count", "bob"));
    }
  }
}
