package dev.understudy.simulation;

import static dev.understudy.simulation.TestConsumer.GROUP;
import static java.time.Duration.ofMillis;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.api.Cursor;
import dev.understudy.client.Client;
import dev.understudy.client.groups.GroupReader;
import dev.understudy.client.groups.GroupReader.Taken;
import dev.understudy.emulator.Machine;
import dev.understudy.protocol.GroupLag;
import dev.understudy.protocol.Partitioning;
import dev.understudy.service.BoundService;
import dev.understudy.service.Services;
import dev.understudy.service.consumers.ConsumerMessage.Kind;
import dev.understudy.service.consumers.GroupCommand;
import dev.understudy.service.consumers.GroupCommand.Start;
import dev.understudy.service.consumers.GroupSettings;
import dev.understudy.service.consumers.SetAsideEvent;
import dev.understudy.service.erasure.Fences;
import dev.understudy.simulation.TestConsumer.Got;
import dev.understudy.state.machine.EraseKey;
import dev.understudy.state.machine.ManageGroup;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a consumer group gets, and what it costs when its consumers fail or leave. */
class ConsumerGroupsTest {
  private BoundService service;
  private HeapRig rig;
  private Client admin;

  private void begin(Class<?> kind, int partitions, GroupSettings settings) {
    service = Services.bind(kind);
    rig = new HeapRig(service, service, partitions, 3);
    admin = rig.connect(newMachine().start());
    assertTrue(create(settings, Start.OLDEST));
  }

  @AfterEach
  void close() {
    rig.close();
  }

  private boolean create(GroupSettings settings, Start start) {
    CompletableFuture<Object> isNew = new CompletableFuture<>();
    admin.groups().admin.create(GROUP, settings, start, isNew::complete, isNew::complete);
    return (Boolean) rig.await(isNew);
  }

  private void destroy() {
    CompletableFuture<Object> existed = new CompletableFuture<>();
    admin.groups().admin.destroy(GROUP, existed::complete, existed::complete);
    assertEquals(true, rig.await(existed));
  }

  private Machine newMachine() {
    return rig.world.add("consumer" + rig.world.machines().size());
  }

  private TestConsumer consume(Machine machine, Kind kind) {
    return new TestConsumer(rig.connect(machine.start()), kind, service.description());
  }

  private void tellEach(int keys, String text) {
    IntStream.range(0, keys)
        .mapToObj(key -> rig.send("tell", "k" + key, text, 1))
        .toList()
        .forEach(rig::await);
  }

  private GroupLag standing() {
    rig.run(6);
    return rig.status().laterCalls().groups().get(0);
  }

  private List<SetAsideEvent> setAside() {
    ManageGroup list = new ManageGroup(new GroupCommand.ListSetAside(GROUP, null));
    return SetAsideEvent.LIST.fromBytes(rig.operate(0, list, false));
  }

  private void resolve(SetAsideEvent which, boolean retries) {
    var named = new GroupCommand.Named(which.event().key(), which.event().cursor());
    rig.operate(0, new ManageGroup(new GroupCommand.Resolve(GROUP, List.of(named), retries)), true);
  }

  @ParameterizedTest
  @ValueSource(classes = {Herald.InAStore.class, Herald.ByKey.class, Herald.OnTheHeap.class})
  void consumersShareTheEventsAndAFailoverRepeatsNoneThatWasSaved(Class<?> kind) {
    begin(kind, 6, GroupSettings.DEFAULTS);
    tellEach(300, "early");
    TestConsumer one = consume(newMachine(), Kind.HANDLER);
    TestConsumer other = consume(newMachine(), Kind.POLLER);
    rig.run(1);
    tellEach(300, "middle");
    rig.run(1);
    rig.nodes.get(rig.primary()).kill();
    tellEach(300, "late");
    rig.run(1);

    assertFalse(one.got.isEmpty() || other.got.isEmpty());
    List<String> ids = Stream.concat(one.got.stream(), other.got.stream()).map(Got::id).toList();
    assertEquals(900, ids.size());
    assertEquals(900, ids.stream().distinct().count());
    assertEquals(new GroupLag(GROUP, 0, 0, 0, 0), standing());
  }

  @ParameterizedTest
  @EnumSource(Kind.class)
  void whatASilentConsumerHeldGoesToAnotherUnderTheSameIds(Kind kind) {
    begin(Herald.Lasting.class, 3, GroupSettings.DEFAULTS);
    Machine machine = newMachine();
    tellEach(20, "first");
    List<String> held = new ArrayList<>();
    TestConsumer.takeOnce(
        rig.connect(machine.start()).groups().read(GROUP, kind),
        events -> events.forEach(each -> held.add(each.id.toString())));
    rig.run(1);
    assertEquals(20, held.size());
    tellEach(20, "second");
    rig.world.cut(List.of(machine), rig.nodes);
    TestConsumer heir = consume(newMachine(), kind);
    rig.run(17);

    for (int key = 0; key < 20; key++) {
      assertEquals(List.of("first", "second"), heir.valuesOf("k" + key));
    }
    assertTrue(heir.got.stream().map(Got::id).toList().containsAll(held));
  }

  @Test
  void aKeyThatTwoPrimariesGaveToANewHandlerGoesOnAfterAFailure() {
    begin(Herald.Lasting.class, 1, GroupSettings.DEFAULTS);
    rig.call("tell", "ann", "first", 1);
    TestConsumer consumer = consume(newMachine(), Kind.HANDLER);
    consumer.fails = event -> consumer.got.size() == 1;
    // A new reader gathers for a while before it hands anything over.
    rig.world.runFor(ofMillis(50));
    assertEquals(List.of(), consumer.got);
    rig.nodes.get(rig.primary()).kill();
    rig.call("tell", "ann", "second", 1);
    rig.run(5);

    assertEquals(List.of("first", "first", "second"), consumer.valuesOf("ann"));
  }

  @ParameterizedTest
  @EnumSource(Kind.class)
  void aFailingEventHoldsUpNoOtherKeyAndIsSetAside(Kind kind) {
    begin(Herald.Lasting.class, 1, GroupSettings.DEFAULTS);
    TestConsumer consumer = consume(newMachine(), kind);
    consumer.fails = event -> event.value().equals("bad");
    rig.call("tell", "ann", "bad", 1);
    // Far more than a node buffers for a group.
    for (int i = 0; i < 30; i++) {
      rig.call("tell", "ann", "x".repeat(1000), 300);
    }
    rig.run(2);
    tellEach(10, "fine");
    rig.world.runFor(ofMillis(100));
    assertEquals(List.of("fine"), consumer.valuesOf("k9"));
    assertTrue(standing().lagMillis() > 2000);

    rig.run(45);
    assertEquals(new GroupLag(GROUP, 0, 1, 0, 0), standing());
    assertEquals(9011, consumer.got.stream().distinct().count());
    assertEquals(9010, consumer.got.stream().filter(consumer.fails.negate()).count());
    assertTrue(rig.alarms.toString().contains("has set aside an event"));
    assertTrue(rig.status().warnings().toString().contains("consumers failed pushes"));
  }

  @Test
  void stuckKeysWithLongBacklogsHoldUpNoOther() {
    begin(Herald.Lasting.class, 1, GroupSettings.DEFAULTS);
    TestConsumer consumer = consume(newMachine(), Kind.POLLER);
    consumer.fails = event -> event.value().equals("bad");
    for (int key = 0; key < 60; key++) {
      rig.call("tell", "stuck" + key, "bad", 1000);
    }
    rig.run(3);
    rig.call("tell", "ann", "fine", 3);
    rig.run(3);
    assertEquals(List.of("fine", "fine", "fine"), consumer.valuesOf("ann"));
  }

  @Test
  void aBatchIsBoundedInBytes() {
    begin(Herald.Lasting.class, 3, GroupSettings.DEFAULTS);
    tellEach(20, "x".repeat(200_000));
    List<Taken> batch = takeOnce(newReader(Kind.POLLER));
    assertEquals(5, batch.size());
  }

  @Test
  void whatDidNotFitIntoABatchIsNotHandedOutAfterItsErasure() {
    begin(Herald.Lasting.class, 3, GroupSettings.DEFAULTS);
    tellEach(20, "x".repeat(200_000));
    GroupReader reader = newReader(Kind.POLLER);
    acknowledge(takeOnce(reader));

    for (int i = 0; i < 20; i++) {
      String key = "k" + i;
      rig.operate(Partitioning.partitionOf(key, 3), new EraseKey(key, 0), true);
    }
    rig.world.runFor(Duration.ofMillis(Fences.ANSWER_MILLIS));

    assertEquals(List.of(), takeOnce(reader).stream().map(each -> each.event.key()).toList());
  }

  @Test
  void aSlowReaderStillGetsEachEventOnceAndInOrder() {
    begin(Herald.Lasting.class, 1, GroupSettings.DEFAULTS);
    IntStream.range(0, 5).forEach(at -> rig.call("tell", "ann", "x".repeat(250_000), 1));
    GroupReader reader = newReader(Kind.POLLER);
    List<Taken> first = takeOnce(reader);
    assertEquals(4, first.size());
    rig.run(1);

    List<Taken> rest = takeOnce(reader);

    assertEquals(1, rest.size());
    assertTrue(rest.get(0).event.cursor().isAfter(first.get(3).event.cursor()));
  }

  @Test
  void aSlowReaderGetsTheEventsOfANodeThatAnswersLast() {
    begin(Herald.Lasting.class, 3, GroupSettings.DEFAULTS);
    rig.nodes.get(rig.primary()).degradeNetwork(0, Duration.ofMillis(20));
    GroupReader reader = newReader(Kind.POLLER);
    rig.run(1);
    List<Taken> all = new ArrayList<>();
    for (int turn = 0; turn < 6; turn++) {
      tellEach(20, "hello");
      rig.run(1);
      List<Taken> batch = takeOnce(reader);
      acknowledge(batch);
      all.addAll(batch);
    }

    assertEquals(20, all.stream().map(each -> each.event.key()).distinct().count(), "keys");
    assertEquals(all.size(), all.stream().map(each -> each.id).distinct().count(), "events");
  }

  @Test
  void aFailureGivesBackItsKeyThoughAnotherConsumerHasAcknowledgedTheEvent() {
    begin(Herald.Lasting.class, 1, GroupSettings.DEFAULTS);
    Stream.of("one", "two").forEach(text -> rig.call("tell", "ann", text, 1));
    GroupReader reader = newReader(Kind.HANDLER);
    Taken first = takeOnce(reader).get(0);
    assertEquals(1, acknowledge(List.of(first)));
    reader.reject(first, "it fails");
    assertEquals(1, takeOnce(reader).size());
  }

  @Test
  void aRetriedEventThatFailsGivesBackTheLaterOnesOfItsKey() {
    begin(Herald.Lasting.class, 1, new GroupSettings(2000, 0, 0));
    setAsideOne();
    resolve(setAside().get(0), true);
    rig.run(1);
    rig.call("tell", "ann", "later", 1);
    TestConsumer consumer = consume(newMachine(), Kind.HANDLER);
    consumer.fails = event -> event.value().equals("bad");
    rig.run(5);
    assertTrue(consumer.valuesOf("ann").contains("later"));
  }

  @Test
  void aRetriedEventIsNotDeliveredOnceItsRowHasGone() {
    begin(Herald.Lasting.class, 1, new GroupSettings(2000, 0, 0));
    setAsideOne();
    SetAsideEvent event = setAside().get(0);
    resolve(event, true);
    rig.run(1);
    resolve(event, false);
    TestConsumer consumer = consume(newMachine(), Kind.HANDLER);
    rig.run(1);
    assertEquals(List.of(), consumer.got);
  }

  @Test
  void anotherClientsAcknowledgementsCountAfterEveryMoveOfThePrimary() {
    begin(Herald.Lasting.class, 3, GroupSettings.DEFAULTS);
    GroupReader reader = newReader(Kind.POLLER);
    for (int node = 0; node < 3; node++) {
      rig.leave(node);
      rig.run(2);
      tellEach(12, "away");
      rig.run(1);
      assertEquals(12, acknowledge(takeOnce(reader)));
      rig.run(1);
      rig.restart(node, service);
      rig.run(10);
      tellEach(12, "back");
      rig.run(1);
      assertEquals(12, acknowledge(takeOnce(reader)));
      rig.run(1);
    }
  }

  private GroupReader newReader(Kind kind) {
    return rig.connect(newMachine().start()).groups().read(GROUP, kind);
  }

  private List<Taken> takeOnce(GroupReader reader) {
    List<Taken> taken = new ArrayList<>();
    TestConsumer.takeOnce(reader, taken::addAll);
    rig.run(1);
    return taken;
  }

  /** Through a client that reads nothing. */
  private Object acknowledge(List<Taken> events) {
    CompletableFuture<Object> count = new CompletableFuture<>();
    admin
        .groups()
        .acknowledge(GROUP, events.stream().map(each -> each.id).toList(), count::complete);
    return rig.await(count);
  }

  private void setAsideOne() {
    TestConsumer failing = consume(newMachine(), Kind.HANDLER);
    failing.fails = event -> true;
    rig.call("tell", "ann", "bad", 1);
    rig.run(3);
    failing.reader.close();
  }

  @Test
  void aFailingEventIsSetAsideThoughNoTermLastsThatLong() {
    begin(Herald.Lasting.class, 1, GroupSettings.DEFAULTS);
    TestConsumer consumer = consume(newMachine(), Kind.HANDLER);
    consumer.fails = event -> event.value().equals("bad");
    Stream.of("bad", "fine").forEach(text -> rig.call("tell", "ann", text, 1));
    for (int term = 0; term < 5; term++) {
      rig.run(10);
      rig.restart(rig.primary(), service);
    }
    assertEquals(1, setAside().size());
    assertTrue(consumer.valuesOf("ann").contains("fine"));
  }

  @Test
  void anOperatorRetriesOrDiscardsWhatOutlastsItsTimeAndAFailover() {
    begin(Herald.Forgetful.class, 1, new GroupSettings(2000, 0, 60_000));
    TestConsumer consumer = consume(newMachine(), Kind.HANDLER);
    consumer.fails = event -> true;
    Stream.of("one", "two", "three").forEach(text -> rig.call("tell", "ann", text, 1));
    rig.run(15);
    rig.restart(rig.primary(), service);
    List<Got> failed = consumer.got.stream().distinct().toList();
    List<SetAsideEvent> kept = setAside();
    assertEquals(
        List.of("it fails at one", "it fails at two", "it fails at three"),
        kept.stream().map(SetAsideEvent::failure).toList());

    resolve(kept.get(2), true);
    rig.run(3);
    assertFalse(setAside().get(2).isRetried(), "it has failed again");
    consumer.got.clear();
    consumer.fails = event -> false;
    resolve(kept.get(1), false);
    resolve(kept.get(0), true);
    resolve(kept.get(2), true);
    assertEquals(new GroupLag(GROUP, 0, 0, 0, 0), standing());
    assertEquals(List.of(failed.get(0), failed.get(2)), consumer.got);
  }

  @Test
  void anEventThatEndsItsConsumersTakesNoOtherWithIt() {
    begin(Herald.Lasting.class, 1, new GroupSettings(2000, 0, 0));
    tellEach(5, "fine");
    rig.call("tell", "ann", "bad", 1);
    tellEach(5, "fine too");
    List<Object> handled = new ArrayList<>();
    for (int life = 0; life < 30; life++) {
      var reader = admin.groups().read(GROUP, Kind.POLLER);
      TestConsumer.takeOnce(
          reader,
          events -> {
            if (events.stream().noneMatch(each -> each.event.key().equals("ann"))) {
              events.forEach(each -> handled.add(each.id));
              reader.acknowledge(events, () -> {});
            }
          });
      rig.world.runFor(ofMillis(600));
      reader.close();
    }
    assertEquals(10, handled.size());
    assertEquals(List.of("ann"), setAside().stream().map(each -> each.event().key()).toList());
  }

  @Test
  void eventsWaitForAnAbsentGroupOnlySoLongAndItIsToldOfTheRest() {
    begin(Herald.Forgetful.class, 2, new GroupSettings(2000, 0, 40_000));
    tellEach(8, "too old");
    rig.run(30);
    tellEach(8, "held");
    rig.run(20);
    GroupLag abandoned = standing();
    assertEquals(List.of(8L, 8L), List.of(abandoned.dropped(), abandoned.untold()));
    assertTrue(rig.status().warnings().toString().contains("8 events have expired"));
    assertTrue(rig.alarms.toString().contains("has missed events"));

    TestConsumer late = consume(newMachine(), Kind.HANDLER);
    assertEquals(new GroupLag(GROUP, 0, 0, 8, 0), standing());
    assertEquals(8, late.losses.stream().mapToLong(each -> each.expired()).sum());
    assertEquals(List.of("held"), late.got.stream().map(Got::value).distinct().toList());
    assertEquals(8, late.got.size());
    rig.run(11);
    Follower reader = new Follower(admin, "k0", Cursor.OLDEST);
    rig.run(1);
    assertEquals(List.of(), reader.values);
  }

  @Test
  void nearlyFullDisksKeepNothingForAnAbsentGroup() {
    begin(Herald.Forgetful.class, 1, GroupSettings.DEFAULTS);
    rig.nodes.forEach(node -> node.drive().resize(10_000_000_000L));
    tellEach(8, "held");
    rig.run(20);
    assertEquals(0, standing().dropped());
    rig.nodes.forEach(node -> node.drive().holdBallast(9_700_000_000L));
    rig.run(20);
    assertEquals(3, rig.status().nearlyFull());
    assertEquals(8, standing().dropped());
  }

  @Test
  void aDestroyedGroupEndsItsConsumersAndLeavesNothingToTheNext() {
    begin(Herald.Lasting.class, 1, new GroupSettings(2000, 0, 0));
    TestConsumer consumer = consume(newMachine(), Kind.HANDLER);
    consumer.fails = event -> true;
    rig.call("tell", "ann", "old", 1);
    assertEquals(1, standing().failed());
    assertFalse(create(GroupSettings.DEFAULTS, Start.NOW));
    destroy();
    rig.run(6);
    assertEquals("there is no consumer group 'pushes'", consumer.ending);
    assertEquals(List.of(), rig.status().laterCalls().groups());

    assertTrue(create(GroupSettings.DEFAULTS, Start.NOW));
    TestConsumer next = consume(newMachine(), Kind.HANDLER);
    rig.call("tell", "ann", "new", 1);
    assertEquals(new GroupLag(GROUP, 0, 0, 0, 0), standing());
    assertEquals(List.of("new"), next.valuesOf("ann"));
  }

  @Test
  void aGroupThatIsMadeWhileItsNameIsBeingDestroyedGetsNoEarlierEvent() {
    begin(Herald.Lasting.class, 12, GroupSettings.DEFAULTS);
    tellEach(60, "old");
    // The destruction reaches the home, and then waits for the partitions of another node.
    Machine destroyer = newMachine();
    Client slow = rig.connect(destroyer.start());
    CompletableFuture<Object> existed = new CompletableFuture<>();
    slow.groups().admin.destroy(GROUP, existed::complete, existed::complete);
    int home = Partitioning.partitionOf(GROUP, 12);
    destroyer.degradeNetwork(0, ofMillis(200));
    while (exists(home)) {
      rig.world.runFor(ofMillis(10));
    }
    assertTrue(create(GroupSettings.DEFAULTS, Start.NOW));
    assertFalse(existed.isDone());
    assertEquals(true, rig.await(existed));
    TestConsumer consumer = consume(newMachine(), Kind.HANDLER);
    tellEach(60, "new");
    rig.run(3);
    assertEquals(Collections.nCopies(60, "new"), consumer.got.stream().map(Got::value).toList());
  }

  private boolean exists(int partition) {
    byte[] answer =
        rig.operate(partition, new ManageGroup(new GroupCommand.Describe(GROUP)), false);
    return GroupCommand.Describe.Answer.CODEC.fromBytes(answer).settings() != null;
  }

  @Test
  void idlePartitionsCostAConsumerNoMessages() {
    begin(Herald.Lasting.class, 600, GroupSettings.DEFAULTS);
    Machine machine = newMachine();
    TestConsumer consumer = consume(machine, Kind.HANDLER);
    tellEach(2000, "hello");
    rig.run(5);
    assertEquals(2000, consumer.got.size());
    long before = rig.world.events();
    rig.run(10);
    long with = rig.world.events() - before;
    machine.kill();
    destroy();
    rig.run(5);
    before = rig.world.events();
    rig.run(10);
    long without = rig.world.events() - before;
    assertTrue(with - without < 600, with + " events, and " + without + " without the group");
  }
}
