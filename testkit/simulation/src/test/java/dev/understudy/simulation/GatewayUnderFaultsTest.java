package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.client.ClientSettings;
import dev.understudy.client.RequestId;
import dev.understudy.emulator.Machine;
import dev.understudy.emulator.SeededRandom;
import dev.understudy.inbox.Message;
import dev.understudy.protocol.CallMessage;
import dev.understudy.simulation.gateway.EmulatedGateway;
import dev.understudy.simulation.gateway.OnceAndInOrder;
import dev.understudy.simulation.gateway.RedisProgram;
import dev.understudy.simulation.trace.Step;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

/**
 * The gateway's pipelines between Redis libraries and a whole cluster, under drawn faults. For more
 * seeds, give {@code -Dgateway.seeds=1000}, and {@code -Dgateway.first=N} to begin elsewhere.
 */
class GatewayUnderFaultsTest {
  private static final int FAULTS = 8;
  private static final int KEPT_MESSAGES = 10_000;

  @TestFactory
  Stream<DynamicTest> commandsTakeEffectOnceAndInOrder() {
    return Seeds.sideBySide(
        Long.getLong("gateway.first", 1),
        Long.getLong("gateway.seeds", 20),
        GatewayUnderFaultsTest::run);
  }

  private static void run(long seed) {
    long idWindowMillis = seed % 2 == 0 ? 5000 : 300_000;
    try (Story story =
        new Story(
            seed,
            "fleet.partitions",
            3,
            "workload.keep",
            KEPT_MESSAGES,
            "settings.inbox_state",
            List.of("store", "key", "heap").get((int) (seed % 3)),
            "settings.id_window",
            idWindowMillis + "ms")) {
      new Episode(story, new SeededRandom(seed)).run(idWindowMillis);
    } catch (AssertionError | RuntimeException failure) {
      throw new AssertionError("seed " + seed + ": " + failure.getMessage(), failure);
    }
  }

  private static final class Episode {
    private final Story story;
    private final SeededRandom random;
    private final Machine machine;
    private final EmulatedGateway gateway;
    private final List<RedisProgram> programs = new ArrayList<>();

    Episode(Story story, SeededRandom random) {
      this.story = story;
      this.random = random;
      // A client with room for few calls refuses as an overloaded one does.
      var settings =
          new ClientSettings(pick(1, 4, 30) * 1_000_000_000L, pick(150, 100_000), 1 << 30, 9, true);
      machine = story.world.add("gateway");
      gateway =
          new EmulatedGateway(
              machine, story.cluster.managerAddresses, settings, pick(100_000, 1 << 24));
      for (RedisProgram.Library library : RedisProgram.Library.values()) {
        programs.add(
            new RedisProgram(
                library, gateway, random, this::drawId, story.client.client::clusterMillis));
      }
    }

    void run(long idWindowMillis) {
      for (int i = 0; i < FAULTS; i++) {
        pass(pick(100, 3000, 6000));
        Runnable undo = drawFault();
        pass(pick(100, 1500, 6000, 6000, 33_000));
        undo.run();
      }
      for (int millis = 0; !hasSettled(); millis += RedisProgram.STEP_MILLIS) {
        assertTrue(millis < 60_000, "a command is unanswered, or the gateway still holds room");
        step(false);
      }
      for (RedisProgram program : programs) {
        for (String user : program.users()) {
          OnceAndInOrder.check(
              program, user, bodiesOf(user), idWindowMillis, body -> hasResult(user, body));
        }
      }
    }

    private boolean hasResult(String user, String body) {
      Predicate<String> isIt = Pattern.compile(user + "\\W+" + body + "\\b").asPredicate();
      return story.count(
              Seen.event(
                  Step.Applied.class,
                  step -> step.status() == CallMessage.Status.OK && isIt.test(step.call())))
          > 0;
    }

    private boolean hasSettled() {
      return programs.stream().allMatch(RedisProgram::isDone) && gateway.holdsNothing();
    }

    /** Returns what ends it. */
    private Runnable drawFault() {
      List<Host> nodes = story.cluster.nodes;
      List<Host> hit =
          switch (random.nextInt(5)) {
            case 0 -> story.cluster.managers;
            case 1, 2 -> nodes;
            default -> List.of(nodes.get(random.nextInt(nodes.size())));
          };
      List<Machine> machines = hit.stream().map(host -> host.loops.get(0)).toList();
      Duration sync = Duration.ofNanos(story.world.hardware().syncNanos());
      return switch (random.nextInt(7)) {
        case 0 -> strike(hit, host -> host.hold(Machine::kill), Host::release);
        case 1 -> strike(hit, host -> host.hold(Machine::powerLoss), Host::release);
        case 2 -> strike(machines, Machine::pause, Machine::resume);
        case 3 -> strike(machines, Machine::isolate, Machine::rejoin);
        case 4 ->
            strike(
                machines,
                each -> each.drive().slow(Duration.ofMillis(800)),
                each -> each.drive().slow(sync));
        case 5 -> story.world.cutOneWay(machines, List.of(machine));
        default -> story.world.cut(machines, List.of(machine));
      };
    }

    private static <T> Runnable strike(List<T> hit, Consumer<T> harm, Consumer<T> undo) {
      hit.forEach(harm);
      return () -> hit.forEach(undo);
    }

    private void pass(int millis) {
      for (int left = millis; left > 0; left -= RedisProgram.STEP_MILLIS) {
        switch (random.nextInt(4000)) {
          case 0 -> gateway.kill();
          case 1, 2 -> gateway.stop();
          default -> {}
        }
        step(true);
      }
    }

    private void step(boolean busy) {
      gateway.supervise();
      programs.forEach(program -> program.step(busy));
      story.run(Duration.ofMillis(RedisProgram.STEP_MILLIS));
    }

    private RequestId drawId() {
      RequestId id = story.client.client.newId();
      long ageMillis = random.nextInt(50) == 0 ? 600_000 : 0;
      return new RequestId(id.client(), id.sequence(), id.issuedMillis() - ageMillis);
    }

    private List<String> bodiesOf(String user) {
      return ((List<?>) story.client.send("list", user, KEPT_MESSAGES).result())
          .stream()
              .map(Message.class::cast)
              .sorted(Comparator.comparingLong(Message::id))
              .map(Message::body)
              .toList();
    }

    private int pick(int... choices) {
      return choices[random.nextInt(choices.length)];
    }
  }
}
