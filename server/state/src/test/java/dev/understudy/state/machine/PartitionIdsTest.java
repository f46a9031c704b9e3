package dev.understudy.state.machine;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.marks.ExpectedToFail;
import dev.understudy.protocol.Effect;
import dev.understudy.protocol.Effect.Kind;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.IdRules;
import dev.understudy.protocol.Write;
import dev.understudy.service.Services;
import dev.understudy.state.Counters;
import dev.understudy.state.ids.IdAccount;
import dev.understudy.state.rows.GroupTable;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** The request ids of a partition whose entries are made as a primary makes them. */
class PartitionIdsTest {
  private static final int WINDOW = 60_000;
  private static final long HOUR = 3_600_000;

  private final AtomicLong counted = new AtomicLong();
  private long mostBytes = Long.MAX_VALUE;
  private PartitionMachine machine = load(Position.EMPTY, new byte[0]);
  private long wall = 1000 * HOUR;
  private long clients;

  private void runAgain(Write write, long term) {
    Entry entry = new Entry(term, machine.position().index() + 1, wall, 1, write);
    machine.apply(entry.withEffect(new Effect(Kind.RAN, new byte[1])));
  }

  @Test
  void aWriteThatOnePrimaryHasRunTwiceIsNotApplied() {
    open();
    Write write = writeFor(2000).get(0);

    String refusal = assertThrows(IllegalStateException.class, () -> runAgain(write, 1)).toString();
    assertTrue(refusal.contains("ran twice"), refusal);
  }

  @Test
  void oneThatALaterPrimaryRunsAgainIsReportedSinceThatMayHaveLostItsIds() {
    open();
    Write write = writeFor(500).get(0);
    machine.apply(Entry.opening(2, machine.position().index() + 1, wall, WINDOW));
    runAgain(newWrite(), 2);
    assertEquals(0, machine.takeRerunIndex());

    runAgain(write, 2);
    assertEquals(machine.position().index(), machine.takeRerunIndex());
  }

  @Test
  void resultsInArraysOfTheirOwnAreKeptAsOnAReplicaThatHasJustLoadedThem() {
    open();
    Random random = new Random(1);
    for (int sequence = 1; sequence < 120; sequence++) {
      PartitionMachine loaded = load(machine.position(), machine.encodeIds());
      int passed = random.nextInt(40) == 0 ? WINDOW / 2 : random.nextInt(500);
      wall += passed;
      int client = random.nextInt(3);
      Write write = new Write(client, sequence, wall, client == 0 ? sequence - 5 : 0, new byte[1]);
      byte[] result = new byte[random.nextBoolean() ? 2000 : random.nextInt(3 << 20)];
      random.nextBytes(result);
      Entry entry = new Entry(1, machine.position().index() + 1, wall, passed, write);
      machine.apply(entry.withEffect(new Effect(Kind.RAN, result)));
      loaded.apply(entry.withEffect(new Effect(Kind.RAN, result)));

      assertArrayEquals(result, machine.preview(write, wall).result());
      assertEquals(loaded.idBytes(), machine.idBytes());
      assertArrayEquals(loaded.encodeIds(), machine.encodeIds());
    }
  }

  @Test
  void anOverdrawnNodeKeepsOnlyTheIdsOfOldHugeResults() {
    open();
    Write huge = newWrite();
    Write small = newWrite();
    offer(huge, 1, 1 << 20);
    offer(small, 1, 60_000);
    machine.shedOldResults();
    assertEquals(Kind.REPEATED, machine.preview(huge, wall).kind());

    mostBytes = 1 << 20;
    machine.shedOldResults();
    assertTrue(counted.get() < 70_000, counted + " bytes");
    reload();
    assertEquals(Kind.EXPIRED, offer(huge, 1, 0));
    assertEquals(Kind.REPEATED, offer(small, 1, 0));
  }

  @Test
  void freshIdsWorkAfterClocksThatRanAheadArePutRight() {
    open();
    List<Write> sent = new ArrayList<>(writeFor(10 * WINDOW));
    wall += HOUR;
    sent.addAll(writeFor(10 * WINDOW));
    wall -= HOUR;
    reload();
    sent.addAll(writeFor(10 * WINDOW));
    sent.forEach(write -> assertNotNull(machine.preview(write, wall), "it would run again"));
  }

  @Test
  @ExpectedToFail(
      value = "a fresh id cannot be told from a forgotten one of the same time",
      with = "but was: <EXPIRED>",
      at = "Kind.RAN")
  void freshIdsWorkWhenClocksGoBackIntoATimeThatThePartitionHasForgotten() {
    open();
    writeFor(10 * WINDOW);
    wall -= 5 * WINDOW;
    assertEquals(Kind.RAN, offer(newWrite(), 0, 8));
  }

  @Test
  void aLogFromBeforeTheSecondRulesKeepsItsVerdicts() {
    machine.apply(
        new Entry(1, 1, wall, 0, new IdRules(WINDOW, false), null, null, new byte[0], List.of()));
    writeFor(3 * WINDOW);
    wall -= HOUR;
    assertEquals(Kind.EXPIRED, offer(newWrite(), 0, 8));
    open();
    assertEquals(Kind.EXPIRED, offer(newWrite(), 0, 8));
  }

  @Test
  void largeResultsGoBeforeAnyIdDoes() {
    open();
    Write small = newWrite();
    Write unsent = newWrite();
    Write large = newWrite();
    offer(small, 0, 8);
    offer(large, 0, 100_000);
    for (int i = 0; i < 1500; i++) {
      assertEquals(Kind.RAN, offer(newWrite(), 10, 100_000));
    }
    reload();
    assertTrue(counted.get() < 30 << 20);
    assertEquals(Kind.REPEATED, offer(small, 0, 8));
    assertEquals(Kind.RAN, offer(unsent, 0, 8));
    assertEquals(Kind.EXPIRED, offer(large, 0, 8));
  }

  @Test
  @ExpectedToFail(
      value = "a partition keeps results in memory, and at most 16 MB of them",
      with = "<REPEATED> but was: <EXPIRED>")
  void aLargeResultLastsTheWholeWindow() {
    open();
    Write first = newWrite();
    offer(first, 0, 100_000);
    for (int i = 0; i < 500; i++) {
      offer(newWrite(), 10, 100_000);
    }
    assertEquals(Kind.REPEATED, offer(first, 0, 8));
  }

  @Test
  void idsFromTheFutureStopGatheringOnANodeThatIsShortOfHeap() {
    machine.apply(Entry.opening(1, 1, wall, 2000));
    for (int i = 0; i < 1000; i++) {
      offer(new Write(++clients, 1, wall + HOUR, 0, new byte[1]), 10, 8);
    }
    assertTrue(counted.get() < 10_000);
    assertEquals(Kind.RAN, offer(newWrite(), 0, 8));
    assertEquals(Kind.RAN, offer(new Write(++clients, 1, wall + HOUR, 1, new byte[1]), 0, 8));
  }

  @Test
  void aNodeThatIsShortOfHeapIsRidOfTheLargeResultsOfIdsFromTheFuture() {
    machine.apply(Entry.opening(1, 1, wall, 2000));
    Write ahead = new Write(++clients, 1, wall + HOUR, 0, new byte[1]);
    offer(ahead, 0, 1_000_000);
    offer(newWrite(), 2000, 8);
    assertTrue(counted.get() < 10_000);
    assertEquals(Kind.EXPIRED, offer(ahead, 0, 8));
  }

  @Test
  void theNodeCountsAResultAsSoonAsItIsKept() {
    open();
    offer(newWrite(), 0, 1_500_000);
    assertTrue(counted.get() >= 1_500_000);
  }

  @Test
  void underAnyClocksNoIdRunsTwiceAndAReloadedTableAgrees() {
    for (int seed = 0; seed < 40; seed++) {
      assertEquals(history(seed, false), history(seed, true), "seed " + seed);
    }
  }

  private List<Object> history(int seed, boolean reloading) {
    machine = load(Position.EMPTY, new byte[0]);
    wall = 1000 * HOUR;
    Random random = new Random(seed);
    int opensAt = seed % 2 * random.nextInt(1000);
    List<Write> sent = new ArrayList<>();
    Set<Long> ran = new HashSet<>();
    List<Object> history = new ArrayList<>();
    for (int step = 0; step < 4000; step++) {
      if (step == opensAt) {
        open();
      }
      wall += random.nextInt(150) == 0 ? random.nextLong(-HOUR, HOUR) / 4 : 0;
      long issued = wall + (random.nextInt(50) == 0 ? random.nextLong(-HOUR, HOUR) : 0);
      long client = random.nextInt(random.nextBoolean() ? 3 : 3000);
      long confirmed = client == 0 ? 0 : step - random.nextInt(100);
      sent.add(new Write(client, step, issued, confirmed, new byte[1]));
      Write write = sent.get(random.nextBoolean() ? step : random.nextInt(step + 1));
      Kind kind = offer(write, random.nextInt(random.nextInt(20) == 0 ? 30_000 : 1000), 8);
      assertTrue(kind != Kind.RAN || ran.add(write.sequence()), "seed " + seed);
      history.add(kind);
      if (reloading && step % 37 == 0) {
        reload();
      }
    }
    // Each at the very time at which it was made, when it looks fresh.
    for (Write write : sent) {
      assertTrue(
          !ran.contains(write.sequence()) || machine.preview(write, write.issuedMillis()) != null,
          "seed " + seed);
    }
    history.add(HexFormat.of().formatHex(machine.encodeIds()));
    return history;
  }

  private PartitionMachine load(Position position, byte[] ids) {
    GroupTable rows = new GroupTable(1);
    return new PartitionMachine(
        Services.bind(Counters.Stored.class),
        WINDOW,
        () -> rows,
        position,
        ids,
        new IdAccount(counted::addAndGet, () -> counted.get() > mostBytes));
  }

  private void reload() {
    byte[] ids = machine.encodeIds();
    machine.close();
    machine = load(machine.position(), ids);
    assertArrayEquals(ids, machine.encodeIds());
  }

  private void open() {
    machine.apply(Entry.opening(1, machine.position().index() + 1, wall, WINDOW));
  }

  private Write newWrite() {
    return new Write(++clients, 1, wall, 0, new byte[1]);
  }

  private List<Write> writeFor(long millis) {
    List<Write> sent = new ArrayList<>();
    for (long passed = 0; passed < millis; passed += 500) {
      sent.add(newWrite());
      assertEquals(Kind.RAN, offer(sent.get(sent.size() - 1), 500, 8));
    }
    return sent;
  }

  private Kind offer(Write write, long afterMillis, int resultBytes) {
    wall += afterMillis;
    Effect known = machine.preview(write, wall);
    Effect effect = known == null ? new Effect(Kind.RAN, new byte[resultBytes]) : known;
    Entry entry = new Entry(1, machine.position().index() + 1, wall, afterMillis, write);
    machine.apply(entry.withEffect(effect));
    return effect.kind();
  }
}
