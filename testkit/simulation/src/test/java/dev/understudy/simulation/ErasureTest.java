package dev.understudy.simulation;

import static dev.understudy.simulation.TestConsumer.GROUP;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.api.Cursor;
import dev.understudy.api.Eraser;
import dev.understudy.api.Events;
import dev.understudy.api.HeapState;
import dev.understudy.api.Key;
import dev.understudy.api.KeyState;
import dev.understudy.api.Outbox;
import dev.understudy.api.Read;
import dev.understudy.api.Rows;
import dev.understudy.api.Store;
import dev.understudy.api.Timers;
import dev.understudy.api.Write;
import dev.understudy.client.Chain;
import dev.understudy.client.Client;
import dev.understudy.client.ClientSettings;
import dev.understudy.client.RequestId;
import dev.understudy.emulator.Machine;
import dev.understudy.emulator.Remains;
import dev.understudy.env.Environment;
import dev.understudy.marks.ExpectedToFail;
import dev.understudy.protocol.CallMessage;
import dev.understudy.protocol.Condition;
import dev.understudy.protocol.operations.OperatorMessage;
import dev.understudy.protocol.wire.Hello;
import dev.understudy.protocol.wire.Levels;
import dev.understudy.service.BoundService;
import dev.understudy.service.Services;
import dev.understudy.service.call.DroppedResults;
import dev.understudy.service.call.TypedMethod;
import dev.understudy.service.consumers.ConsumerMessage.Kind;
import dev.understudy.service.consumers.GroupCommand;
import dev.understudy.service.consumers.GroupSettings;
import dev.understudy.service.consumers.SetAsideEvent;
import dev.understudy.service.erasure.Fences;
import dev.understudy.service.events.EventPage;
import dev.understudy.service.events.EventQuery;
import dev.understudy.service.events.StoredEvent;
import dev.understudy.service.rows.SystemGroups;
import dev.understudy.state.machine.EraseKey;
import dev.understudy.state.machine.ManageGroup;
import dev.understudy.state.machine.ReadKey;
import java.time.Clock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What is left of an erased key, for each kind of reader, and what cannot bring it back. */
class ErasureTest {
  private static final String ERASED = "its key has been erased";

  private @Nullable HeapRig started;
  private HeapRig rig;
  private BoundService service;

  interface Diary {
    /** Each leaves a table, an event and a timer. Returns how many the key has. */
    @Write
    int note(@Key String key, String text, int times);

    @Write
    void sendFailure(@Key String key, String to);

    @Write
    void fail(@Key String key);

    /** It notes one text before the erasure, and one behind it unless that is empty. */
    @Write
    void forget(@Key String key, String before, String behind);

    @Write
    void share(@Key String key);

    @Read
    int count(@Key String key);
  }

  abstract static class Common implements Diary {
    private final Eraser eraser;
    private final Events<String> events;
    private final Timers<Diary> timers;
    private final Outbox<Diary> outbox;
    private final Clock clock;

    Common(
        Eraser eraser,
        Events<String> events,
        Timers<Diary> timers,
        Outbox<Diary> outbox,
        Clock clock) {
      this.eraser = eraser;
      this.events = events;
      this.timers = timers;
      this.outbox = outbox;
      this.clock = clock;
    }

    abstract int add(String text);

    @Override
    public int note(String key, String text, int times) {
      for (int i = 0; i < times; i++) {
        events.emit(text);
        timers.set(
            text + add(text), clock.instant().plusSeconds(200), it -> it.note(key, "due", 1));
      }
      return count(key);
    }

    @Override
    public void sendFailure(String key, String to) {
      outbox.send(it -> it.fail(to));
    }

    @Override
    public void fail(String key) {
      throw new IllegalStateException("as wanted");
    }

    @Override
    public void forget(String key, String before, String behind) {
      note(key, before, 1);
      outbox.send(it -> it.note("friend", "has left", 1));
      eraser.eraseKey();
      note(key, behind, behind.isEmpty() ? 0 : 1);
    }

    @Override
    public void share(String key) {}
  }

  static class InTables extends Common {
    private final Store store;

    InTables(
        Store store,
        Events<String> events,
        Timers<Diary> timers,
        Outbox<Diary> outbox,
        Clock clock) {
      super(store, events, timers, outbox, clock);
      this.store = store;
    }

    @Override
    int add(String text) {
      int count = count("") + 1;
      store.own("count").put(new byte[0], Rows.key(count));
      store.own("note " + count).put(new byte[] {-1, -1}, text.getBytes(UTF_8));
      return count;
    }

    @Override
    public int count(String key) {
      byte[] row = store.own("count").get(new byte[0]);
      return row == null ? 0 : (int) Rows.number(row);
    }

    @Override
    public void share(String key) {
      store.rows("everybody").put(key.getBytes(UTF_8), new byte[0]);
    }
  }

  /** The next version, which tells an added service. */
  static final class Telling extends InTables {
    private final Outbox<AddedServiceTest.Sums> sums;

    Telling(
        Store store,
        Events<String> events,
        Timers<Diary> timers,
        Outbox<Diary> outbox,
        Clock clock,
        Outbox<AddedServiceTest.Sums> sums) {
      super(store, events, timers, outbox, clock);
      this.sums = sums;
    }

    @Override
    public void share(String key) {
      sums.send(it -> it.add(key, 1));
    }
  }

  static final class ByKey extends Common implements KeyState<List<String>> {
    private List<String> notes = new ArrayList<>();

    ByKey(
        Eraser eraser,
        Events<String> events,
        Timers<Diary> timers,
        Outbox<Diary> outbox,
        Clock clock) {
      super(eraser, events, timers, outbox, clock);
    }

    @Override
    int add(String text) {
      notes.add(text);
      return notes.size();
    }

    @Override
    public int count(String key) {
      return notes.size();
    }

    @Override
    public List<String> save() {
      return notes;
    }

    @Override
    public void load(List<String> state) {
      notes = state;
    }
  }

  static final class OnTheHeap extends Herald.Plain implements HeapState<Integer> {
    OnTheHeap(Eraser unused, Events<String> events) {
      super(events);
    }

    @Override
    public Integer save() {
      return 0;
    }

    @Override
    public void load(Integer state) {}
  }

  private void begin(Class<?> kind, boolean onDisks) {
    service = Services.bind(kind);
    rig = onDisks ? HeapRig.onDisks(service, 1) : new HeapRig(service, service);
    started = rig;
  }

  @AfterEach
  void close() {
    if (started != null) {
      started.close();
    }
  }

  private ReadKey.Page read(ReadKey command) {
    return ReadKey.Page.CODEC.fromBytes(rig.operate(0, command, false));
  }

  private List<ReadKey.Row> rowsOf(String key) {
    List<ReadKey.Row> rows = new ArrayList<>();
    for (ReadKey next = new ReadKey(key); next != null; ) {
      ReadKey.Page page = read(next);
      rows.addAll(page.rows());
      next = page.next();
    }
    return rows;
  }

  private boolean tryErase(String key) {
    EraseKey erase = new EraseKey(key, read(new ReadKey(key)).erasures());
    return EraseKey.isDone(rig.operate(0, erase, true));
  }

  private void erase(String key, boolean isOperator) {
    if (isOperator) {
      assertTrue(tryErase(key));
      rig.world.runFor(Duration.ofMillis(Fences.ANSWER_MILLIS));
    } else {
      assertEquals(null, rig.call("forget", key, "last words", ""));
    }
  }

  private Client newClient() {
    return rig.connect(rig.world.add("reader" + rig.world.machines().size()).start());
  }

  private EventPage events(@Nullable String key, Cursor after) {
    byte[] query = new EventQuery(List.of(new EventQuery.Part(key, after, 1000)), true).encode();
    CallMessage request = new CallMessage.ReadRequest(0, 0, false, query);
    return EventPage.ANSWER.fromBytes(rig.sendRaw(0, Hello.Purpose.CALLS, request).body()).get(0);
  }

  private List<String> keysInFeed(Cursor after) {
    EventPage page = events(null, after);
    assertEquals(EventPage.Verdict.HOLDS, page.verdict());
    return page.events().stream()
        .map(StoredEvent::key)
        .filter(key -> !key.equals("friend"))
        .toList();
  }

  @ParameterizedTest
  @CsvSource({
    "false, true, true",
    "false, true, false",
    "false, false, true",
    "false, false, false",
    "true, true, true",
    "true, false, false"
  })
  void allThatTheKeyOwnsGoesAndNothingElse(boolean isByKey, boolean onDisks, boolean isOperator) {
    begin(isByKey ? ByKey.class : InTables.class, onDisks);
    rig.call("note", "ann", "stored", 100);
    rig.call("note", "anna", "kept", 2);
    rig.call("sendFailure", "anna", "ann");
    // By now the disk store has those in a file.
    rig.run(70);
    rig.restartAll(service);
    rig.call("note", "ann", "recent", 2);
    assertEquals(1, rig.status().laterCalls().failed());
    int othersRows = rowsOf("anna").size();
    Cursor first = events("ann", Cursor.OLDEST).events().get(0).cursor();

    erase("ann", isOperator);

    assertEquals(List.of(), rowsOf("ann"));
    assertEquals(0, rig.call("count", "ann"));
    assertEquals(List.of(), events("ann", Cursor.OLDEST).events());
    assertEquals(EventPage.Verdict.LOST, events("ann", first).verdict());
    assertEquals(List.of("anna", "anna"), keysInFeed(first));
    assertEquals(othersRows, rowsOf("anna").size());
    rig.run(140);
    assertEquals(0, rig.status().laterCalls().failed());
    assertEquals(List.of(), rowsOf("ann"));
    assertEquals(4, rig.call("count", "anna"));
    assertEquals(isOperator ? 0 : 1, rig.call("count", "friend"));
    assertEquals(1, rig.call("note", "ann", "anew", 1));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void noWriteFromBeforeBringsItBackOnAnyPrimary(boolean isOperator) {
    service = Services.bind(InTables.class);
    rig = HeapRig.onAllDisks(service);
    started = rig;
    RequestId answered = rig.newId();
    List<RequestId> delayed = Stream.generate(rig::newId).limit(4).toList();
    assertEquals(1, rig.await(rig.send(answered, "note", "ann", "secret", 1)));

    erase("ann", isOperator);

    assertEquals(1, rig.await(rig.send(answered, "note", "ann", "secret", 1)));
    assertErased(rig.await(rig.send(delayed.get(0), "note", "ann", "secret", 1)));
    rig.nodes.get(rig.primary()).kill();
    assertErased(rig.await(rig.send(delayed.get(1), "note", "ann", "secret", 1)));
    rig.restartAll(service);
    assertErased(rig.await(rig.send(delayed.get(2), "note", "ann", "secret", 1)));
    assertEquals(1, rig.await(rig.send(delayed.get(3), "note", "bob", "not erased", 1)));
    assertEquals(List.of(), rowsOf("ann"));
  }

  @Test
  void norOnANodeThatDoesNotYetHostAnAddedService() {
    begin(InTables.class, false);
    int older = (rig.primary() + 1) % 3;
    BoundService several =
        Services.bind(List.of(InTables.class, AddedServiceTest.Alone.class), Map.of());
    rig.restart((older + 1) % 3, several);
    rig.restart((older + 2) % 3, several);
    giveThePrimaryTo((older + 1) % 3);
    RequestId delayed = rig.newId();
    rig.run(1);
    erase("ann", false);

    giveThePrimaryTo(older);

    assertErased(rig.await(rig.send(delayed, "note", "ann", "secret", 1)));
  }

  @Test
  void aMessageThatWaitsForAServiceWhichTheNodeDoesNotKnowStays() {
    begin(InTables.class, false);
    int older = (rig.primary() + 1) % 3;
    BoundService several =
        Services.bind(List.of(Telling.class, AddedServiceTest.Alone.class), Map.of());
    rig.restart((older + 1) % 3, several);
    rig.restart((older + 2) % 3, several);
    giveThePrimaryTo((older + 1) % 3);
    rig.call("share", "ann");
    rig.run(2);
    giveThePrimaryTo(older);

    erase("ann", false);

    rig.restart(older, several);
    rig.run(70);
    assertEquals(
        List.of("Sums"),
        rowsOf("ann").stream()
            .map(row -> Objects.requireNonNull(SystemGroups.parse(row.group())).service())
            .toList());
  }

  private void giveThePrimaryTo(int wanted) {
    if (rig.primary() != wanted) {
      List<Machine> others = new ArrayList<>(rig.nodes);
      others.remove(wanted);
      others.forEach(Machine::pause);
      rig.run(5);
      others.forEach(Machine::resume);
      rig.awaitWhole();
    }
    assertEquals(wanted, rig.primary());
  }

  private static void assertErased(Object answer) {
    assertTrue(String.valueOf(answer).contains(ERASED), String.valueOf(answer));
  }

  @Test
  void writesThatAreOpenTogetherKeepTheirSidesOfTheErasure() {
    begin(InTables.class, false);
    List<CompletableFuture<Object>> answers =
        List.of(
            rig.send("note", "ann", "uncommitted", 3),
            rig.send("forget", "ann", "last words", "first words"),
            rig.send("note", "ann", "behind", 1));

    assertEquals(2, rig.await(answers.get(2)));
    assertEquals(2, events("ann", Cursor.OLDEST).events().size());
    // Two each of tables, timers and events, the count, and the head of the events.
    assertEquals(8, rowsOf("ann").size());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneCallersIdsOfOneMillisecondKeepTheirOrder(boolean isAtLevelThree) {
    if (isAtLevelThree) {
      beginAtLevelThree();
    } else {
      begin(InTables.class, false);
    }
    List<RequestId> ids = List.of(rig.newId(), rig.newId(), rig.newId());
    rig.await(rig.send(ids.get(1), "forget", "ann", "last words", ""));

    assertErased(rig.await(rig.send(ids.get(0), "note", "ann", "earlier", 1)));
    assertEquals(1, rig.await(rig.send(ids.get(2), "note", "ann", "later", 1)));
  }

  @Test
  void aKeyTakesWritesAgainWhenTheClocksAreSetBack() {
    begin(InTables.class, false);
    RequestId delayed = rig.newId();
    erase("ann", true);
    rig.world.machines().forEach(machine -> machine.clock().jump(Duration.ofHours(-1)));
    rig.run(30);

    assertEquals(1, rig.callFromNewClient("note", "ann", "anew", 1));
    assertErased(rig.await(rig.send(delayed, "note", "ann", "secret", 1)));
  }

  /** As a UUID from a clock that is so far ahead. */
  private RequestId idOfClock(long aheadMillis) {
    RequestId now = rig.newId();
    return new RequestId(now.sequence(), 1, now.issuedMillis() + aheadMillis);
  }

  @ParameterizedTest
  @ValueSource(ints = {-990, 0, 990})
  void theFenceIsExactForAllAllowedClocks(int erasersAheadMillis) {
    begin(InTables.class, false);
    RequestId earlier = idOfClock(990);

    rig.await(rig.send(idOfClock(erasersAheadMillis), "forget", "ann", "last words", ""));

    assertEquals(1, rig.await(rig.send(idOfClock(-990), "note", "ann", "fresh", 1)));
    assertErased(rig.await(rig.send(earlier, "note", "ann", "secret", 1)));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRetryOfTheErasureIsAnsweredNoSooner(boolean failsOver) {
    begin(InTables.class, false);
    Client other = newClient();
    int primary = rig.primary();
    RequestId erasing = idOfClock(0);
    var unused = rig.send(erasing, "forget", "ann", "last words", "");
    rig.world.runFor(Duration.ofMillis(50));
    if (failsOver) {
      rig.nodes.get(primary).kill();
    }

    rig.await(rig.send(other, erasing, "forget", new Object[] {"ann", "last words", ""}));

    assertEquals(1, rig.await(rig.send(idOfClock(-990), "note", "ann", "fresh", 1)));
  }

  /** A primary of release 0.7 would enforce a fence that lies ahead, and answer at once. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void belowLevelFourNoFenceLiesAhead(boolean isOperator) {
    beginAtLevelThree();
    RequestId delayed = rig.newId();
    rig.run(1);
    if (isOperator) {
      assertTrue(tryErase("ann"));
    } else {
      var unused = rig.send("forget", "ann", "last words", "");
    }
    rig.world.runFor(Duration.ofMillis(50));

    assertEquals(1, rig.await(rig.send(idOfClock(0), "note", "ann", "fresh", 1)));
    assertErased(rig.await(rig.send(delayed, "note", "ann", "secret", 1)));
  }

  private void beginAtLevelThree() {
    service = Services.bind(InTables.class);
    rig = HeapRig.atLevel(service, Levels.THIRD);
    started = rig;
  }

  @Test
  void theirWaitIsNotTakenForAnOverload() {
    begin(InTables.class, false);
    Client client = newClient();
    client.setTimeoutNanos(Duration.ofSeconds(5).toNanos());
    List<CompletableFuture<Object>> notes = new ArrayList<>();
    for (int i = 0; i < 1000; i++) {
      var unused = rig.send(client, null, "forget", new Object[] {"gone" + i, "last words", ""});
      notes.add(rig.send(client, null, "note", new Object[] {"user" + i, "fresh", 1}));
      rig.world.runFor(Duration.ofMillis(10));
    }

    notes.forEach(note -> assertEquals(1, rig.await(note)));
  }

  @Test
  void aClientThatClosesDuringTheWaitReportsNoSuccess() {
    begin(InTables.class, false);
    Client client = newClient();
    CompletableFuture<Object> erasure =
        rig.send(client, null, "forget", new Object[] {"ann", "last words", ""});
    rig.world.runFor(Duration.ofMillis(500));

    client.close();

    assertEquals("the client was closed", erasure.getNow("open"));
  }

  @Test
  void whatIsOrderedBehindTheErasurePassesWhateverItsDate() {
    begin(InTables.class, false);
    Environment gateway = rig.world.add("gateway").start();
    List<RequestId> ids = Stream.generate(() -> idOfClock(0)).limit(7).toList();
    rig.call("note", "ann", "first", 1);
    rig.await(rig.send(ids.get(1), "note", "ann", "second", 1));
    rig.await(rig.send(ids.get(2), "forget", "ann", "last words", ""));

    assertErased(callBehind(gateway, ids.get(0), ids.get(1), "note", "ann", "secret", 1));
    assertEquals("1", callBehind(gateway, ids.get(3), ids.get(2), "note", "ann", "behind", 1));
    rig.nodes.get(rig.primary()).kill();
    assertEquals("2", callBehind(gateway, ids.get(4), ids.get(3), "note", "ann", "behind", 1));
    assertEquals("2", callBehind(gateway, ids.get(5), ids.get(4), "count", "ann"));
    assertEquals("3", callBehind(gateway, ids.get(6), ids.get(5), "note", "ann", "behind", 1));
  }

  /** As {@code ID id AFTER after} does. */
  private String callBehind(
      Environment env, RequestId id, RequestId after, String name, Object... arguments) {
    TypedMethod method = service.contract().method(name);
    CompletableFuture<byte[]> answer = new CompletableFuture<>();
    rig.connect(env)
        .startIn(
            Chain.ofOne(),
            Condition.behind(
                new Condition.Predecessor(after.client(), after.sequence(), after.issuedMillis())),
            method.signature().write(),
            id,
            method.key(arguments),
            method.encode(arguments),
            (outcome, body) -> answer.complete(body),
            env.nanos());
    byte[] result = rig.await(answer);
    return DroppedResults.is(result)
        ? new String(result, UTF_8)
        : String.valueOf(method.decode(result));
  }

  @Test
  void aWriteThatItsClientHeldKeepsTheTimeAtWhichItWasMade() {
    begin(InTables.class, false);
    Machine machine = rig.world.add("held");
    ClientSettings patient = ClientSettings.DEFAULTS.withTimeoutNanos(3_600_000_000_000L);
    Client held = Client.start(machine.start(), List.of(rig.manager.address()), patient, () -> {});
    rig.await(held::isReady);
    machine.pause();
    List<CompletableFuture<Object>> answers =
        Stream.of("ann", "bob")
            .map(key -> rig.send(held, null, "note", new Object[] {key, "held", 1}))
            .toList();
    erase("ann", false);
    // The partition forgets the ids of that time.
    rig.run(400);
    rig.call("note", "carl", "later", 1);

    machine.resume();

    assertErased(rig.await(answers.get(0)));
    assertEquals(1, rig.await(answers.get(1)));
  }

  @Test
  void aStepBackOfTheTimeLowersAllFencesForGood() {
    begin(InTables.class, false);
    RequestId longAgo = idOfClock(-60_000);
    erase("ann", true);
    stepBack(25);
    assertEquals(1, rig.callFromNewClient("note", "bob", "fresh", 1));
    rig.nodes.get(rig.primary()).kill();

    // By now the time is about that of the erasure again.
    rig.run(16);
    for (int count = 1; count < 6; count++) {
      assertEquals(count, rig.callFromNewClient("note", "ann", "fresh", 1));
      rig.run(1);
    }

    assertErased(rig.await(rig.send(longAgo, "note", "ann", "secret", 1)));
  }

  @Test
  @ExpectedToFail(value = "only a write lowers the fences", with = ERASED, at = "fresh")
  void aStepBackThatNoWriteHasMetDropsNoFreshWrite() {
    begin(InTables.class, false);
    erase("ann", true);
    stepBack(25);
    // The time is then that of the erasure again.
    rig.run(18);

    assertEquals(1, rig.callFromNewClient("note", "ann", "fresh", 1));
  }

  @Test
  @ExpectedToFail(value = "its date is one that fresh writes have", with = "^1 ==>")
  void noWriteFromBeforeBringsItBackAfterAStepBack() {
    begin(InTables.class, false);
    rig.run(30);
    RequestId before = idOfClock(-15_000);
    erase("ann", true);
    stepBack(25);
    assertEquals(1, rig.callFromNewClient("note", "bob", "fresh", 1));
    rig.run(4);

    assertErased(rig.await(rig.send(before, "note", "ann", "secret", 1)));
  }

  private void stepBack(int seconds) {
    rig.world.machines().forEach(machine -> machine.clock().jump(Duration.ofSeconds(-seconds)));
    rig.run(2);
    rig.ask(new OperatorMessage.AcceptClocks(), OperatorMessage.Reply.class);
    rig.run(3);
  }

  @Test
  void aDelayedWriteIsDroppedThoughThePrimarysClockIsBehindItsMakers() {
    begin(InTables.class, false);
    rig.call("note", "ann", "first", 1);
    rig.world.machines().forEach(machine -> machine.clock().jump(Duration.ofMillis(-500)));
    rig.world.runFor(Duration.ofMillis(200));
    RequestId delayed = rig.newId();
    rig.world.runFor(Duration.ofMillis(5));
    erase("ann", false);

    assertErased(rig.await(rig.send(delayed, "note", "ann", "secret", 1)));
    assertEquals(1, rig.call("note", "ann", "anew", 1));
  }

  @Test
  void aSecondErasureDoesNotPutTheMomentOfTheFirstBack() {
    begin(InTables.class, false);
    rig.call("note", "ann", "first", 1);
    rig.world.machines().forEach(machine -> machine.clock().jump(Duration.ofMillis(-500)));
    rig.world.runFor(Duration.ofMillis(200));
    RequestId delayed = rig.newId();
    rig.world.runFor(Duration.ofMillis(5));
    erase("ann", false);
    erase("ann", true);

    assertErased(rig.await(rig.send(delayed, "note", "ann", "secret", 1)));
  }

  @Test
  void watchersHearOfItAndGetNoEventThatTheyHadMissed() {
    begin(InTables.class, false);
    Client client = newClient();
    Follower waiting = new Follower(client, "ann", Cursor.OLDEST);
    Follower busy = new Follower(client, "bob", Cursor.OLDEST);
    Stream.of("ann", "bob").forEach(key -> rig.call("note", key, "seen", 1));
    rig.run(1);
    busy.stop();
    rig.call("note", "bob", "missed", 1);

    Stream.of("ann", "bob").forEach(key -> erase(key, false));
    rig.world.runFor(Duration.ofMillis(20));
    Follower back = new Follower(client, "bob", busy.cursors.get(0));
    rig.run(1);

    assertEquals(List.of("seen"), waiting.values);
    assertEquals(EventPage.Verdict.LOST, waiting.verdict);
    assertEquals(List.of(), back.values);
    assertEquals(EventPage.Verdict.LOST, back.verdict);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aConsumerGroupNeitherKeepsNorGetsItsEvents(boolean isOperator) {
    begin(InTables.class, false);
    CompletableFuture<Object> created = new CompletableFuture<>();
    newClient()
        .groups()
        .admin
        .create(
            GROUP,
            new GroupSettings(2000, 500, 1000),
            GroupCommand.Start.OLDEST,
            created::complete,
            created::complete);
    rig.await(created);
    TestConsumer failing = new TestConsumer(newClient(), Kind.HANDLER, service.description());
    failing.fails = event -> true;
    rig.call("note", "ann", "set aside", 1);
    rig.run(10);
    failing.reader.close();
    ManageGroup list = new ManageGroup(new GroupCommand.ListSetAside(GROUP, null));
    assertEquals(1, SetAsideEvent.LIST.fromBytes(rig.operate(0, list, false)).size());
    rig.call("note", "bob", "kept", 1);
    rig.call("note", "ann", "unread", 100);

    erase("ann", isOperator);

    TestConsumer next = new TestConsumer(newClient(), Kind.HANDLER, service.description());
    rig.run(10);
    assertEquals(List.of(), next.valuesOf("ann"));
    assertEquals(List.of("kept"), next.valuesOf("bob"));
    assertEquals(List.of(), SetAsideEvent.LIST.fromBytes(rig.operate(0, list, false)));
    assertEquals(0, rig.status().laterCalls().groups().get(0).lagMillis());
  }

  @Test
  void aHugeKeyIsReadInPagesAndErasedInSteps() {
    begin(InTables.class, true);
    IntStream.range(0, 5).forEach(unused -> rig.call("note", "ann", "x".repeat(2000), 300));
    rig.call("note", "bob", "kept", 1);
    assertEquals(3 * 1500 + 2, rowsOf("ann").size());

    assertFalse(tryErase("ann"));
    assertEquals(1500, rig.call("count", "ann"));
    assertTrue(tryErase("ann"));

    assertEquals(List.of(), rowsOf("ann"));
    assertEquals(List.of("bob"), keysInFeed(Cursor.OLDEST));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void sharedRowsAreRefused(boolean onDisks) {
    begin(InTables.class, onDisks);
    rig.call("note", "ann", "kept", 1);
    rig.call("share", "ann");
    rig.run(70);

    String refusal = String.valueOf(rig.call("forget", "ann", "more", ""));

    assertTrue(refusal.contains("@GroupsAreKeys"), refusal);
    assertFalse(tryErase("ann"));
    assertEquals(2, rig.call("count", "ann"));
  }

  @Test
  void aHeapStateIsRefused() {
    begin(Herald.OnTheHeap.class, false);
    rig.call("tell", "ann", "kept", 1);

    assertNotNull(read(new ReadKey("ann")).objection());
    assertFalse(tryErase("ann"));
    assertEquals(1, events("ann", Cursor.OLDEST).events().size());
    String mistake =
        assertThrows(IllegalArgumentException.class, () -> Services.bind(OnTheHeap.class))
            .getMessage();
    assertTrue(mistake.contains("cannot have an Eraser"), mistake);
  }

  /** Partitions share files, of which others keep using some parts and replacing the rest. */
  @ParameterizedTest
  @ValueSource(strings = {"memory", "disk"})
  void deletedBytesLeaveEveryDiskWithinTheAge(String store) {
    try (Story story =
        new Story(1, "fleet.partitions", 12, "settings.store", store, "settings.log_age", "20s")) {
      IntStream.range(0, 60)
          .forEach(user -> story.client.send("append", "u" + user, "kept").result());
      for (int round = 0; round < 6; round++) {
        String user = "gone" + round;
        story.client.send("append", user, "a secret".repeat(round % 2 == 0 ? 1 : 2000)).result();
        writeFor(story, 11 + round, round);
        assertTrue(isOnADisk(story, "a secret"));

        story.client.send("delete", user, 1L).result();
        writeFor(story, 20, round);

        assertFalse(isOnADisk(story, "a secret"), user);
      }
      story.nodes().forEach(node -> story.stop(story.nodes().indexOf(node), Machine::powerLoss));
      List.of(0, 1, 2).forEach(story::start);
      IntStream.range(6, 60)
          .forEach(user -> assertEquals(1, story.client.send("unread", "u" + user).result()));
    }
  }

  /** No node runs for a fifth of the age, after which its log would begin a new file. */
  @ParameterizedTest
  @CsvSource({"memory, PLAIN", "disk, COMPRESSED"})
  void restartsDoNotPutThatOff(String store, Remains stored) {
    String secret = "a secret, ".repeat(20);
    try (Story story =
        new Story(
            1,
            "settings.store",
            store,
            "settings.store_cache",
            "512KB",
            "settings.log_age",
            "60s")) {
      for (int user = 0; user < 100; user++) {
        story.client.send("append", "u" + user, "kept for long, ".repeat(2000)).result();
      }
      story.client.send("append", "gone", secret.repeat(20)).result();
      writeFor(story, 100, 1);
      assertEquals(stored, remainsOf(story, secret));

      story.client.send("delete", "gone", 1L).result();
      for (int second = 0; second < 60; second += 3) {
        story.stop(second / 3 % 3, Machine::kill);
        story.start(second / 3 % 3);
        writeFor(story, 3, 1);
      }

      assertFalse(isOnADisk(story, secret));
    }
  }

  private static void writeFor(Story story, int seconds, int users) {
    for (int second = 0; second < seconds; second++) {
      IntStream.range(0, users).forEach(user -> story.client.send("append", "u" + user, "more"));
      story.run(Duration.ofSeconds(1));
    }
  }

  private static boolean isOnADisk(Story story, String text) {
    return remainsOf(story, text).isFound();
  }

  private static Remains remainsOf(Story story, String text) {
    return story.nodes().stream()
        .map(node -> Remains.of(text.getBytes(UTF_8), node.drive()))
        .max(Comparator.naturalOrder())
        .orElseThrow();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void deletedBytesLeaveCompressedBlocksToo(int streams) {
    String secret = "a secret, ".repeat(20);
    try (Story story =
        new Story(
            1,
            "fleet.partitions",
            1 + streams,
            "settings.streams",
            streams,
            "settings.store",
            "disk",
            "settings.store_cache",
            "512KB",
            "settings.log_age",
            "20s")) {
      for (int user = 0; user < 100; user++) {
        story.client.send("append", "u" + user, "kept for long, ".repeat(2000)).result();
      }
      writeFor(story, 20, 1);
      story.client.send("append", "gone", secret.repeat(20)).result();
      writeFor(story, 40, 1);
      assertEquals(Remains.COMPRESSED, remainsOf(story, secret));

      story.client.send("delete", "gone", 1L).result();
      writeFor(story, 20, 1);

      assertFalse(isOnADisk(story, secret));
    }
  }

  @Test
  void theCheckersHoldThroughARecovery() {
    NarrowExcusesTest.assertHolds(
        NarrowExcusesTest.with(
            NarrowExcusesTest.lossAt(3),
            "erasures",
            "recover",
            "backup",
            "inbox_timers",
            "inbox_events",
            "consumers"),
        "a key is erased",
        "an operator recovers a partition");
  }
}
