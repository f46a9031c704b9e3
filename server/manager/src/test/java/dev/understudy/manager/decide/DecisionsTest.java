package dev.understudy.manager.decide;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.emulator.World;
import dev.understudy.env.Address;
import dev.understudy.env.Environment;
import dev.understudy.manager.ClusterPlan;
import dev.understudy.manager.Policy;
import dev.understudy.manager.health.Fleet;
import dev.understudy.manager.health.HealthJudges;
import dev.understudy.manager.health.NodeView;
import dev.understudy.manager.link.NodeLink;
import dev.understudy.manager.state.ClusterState;
import dev.understudy.manager.state.Health;
import dev.understudy.manager.state.NodeEntry;
import dev.understudy.manager.state.NodeRecord;
import dev.understudy.manager.state.Outcomes;
import dev.understudy.manager.work.Agenda;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.EntryId;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.Openings;
import dev.understudy.protocol.Proposal;
import dev.understudy.protocol.Rack;
import dev.understudy.protocol.Suspicion;
import dev.understudy.protocol.operations.Event;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * What the managers decide for one partition, whose members were nodes 0, 1 and 2 with 0 as the
 * primary. Each row says how the nodes are now, one word for each.
 */
class DecisionsTest {
  private static final EntryId FLOOR = new EntryId(1, 10);

  private enum Node {
    /** It runs in its named boot, and has just been heard. */
    UP,
    /** It is thought to run, but has not been heard since the failure. */
    QUIET,
    DOWN,
    /** It has restarted with a proof. */
    PROVEN,
    /** It has restarted without one. */
    REBOOTED
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      up       up       up       up | 0 leads [0, 1, 2]
      up       up       down     up | 0 leads [0, 1], vouchers [2]
      up       quiet    down     up | 0 leads [0, 1, 2]
      up       down     down     up | 0 leads [0, 1, 2], dismissed [1, 2], learners [3]
      up       down     down        | 0 leads [0, 1, 2], dismissed [1, 2], OFFERED
      down     up       rebooted up | 1 leads [1, 2], vouchers [0]
      down     rebooted proven   up | 2 leads [1, 2], vouchers [0]
      down     proven   down     up | 1 leads [0, 1, 2], dismissed [0, 2], learners [3]
      rebooted rebooted rebooted up | 0 leads [0, 1, 2]
      rebooted up       rebooted up | 1 leads [0, 1, 2]
      rebooted rebooted down     up | nobody leads [0, 1, 2], awaits [2]
      down     rebooted down     up | nobody leads [0, 1, 2], awaits [0, 2]
      """)
  void afterAFailure(String nodes, String decision) {
    try (Table table = new Table(nodes)) {
      assertEquals(decision, table.decide());
    }
  }

  @Test
  void aRecoveryDoesNotGoOnFromANodeThatWasLetGoSinceItAnswered() {
    try (Table table = new Table("down down down up")) {
      String before = table.decide();
      Member source = table.fleet.view(3).life();
      long version = table.state.configOf(0).version();
      table
          .planner
          .orders()
          .force(
              new OperatorOrders.Restart(
                  number(), version, source, false, source, FLOOR, List.of(source), "a test"));
      assertEquals(before, table.decide());
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      rebooted rebooted down     | 2 | nobody leads [0, 1], vouchers [2]
      down     rebooted down     | 2 | nobody leads [0, 1], vouchers [2], awaits [0]
      up       down     down  up | 2 | 0 leads [0, 1], vouchers [2], dismissed [1], learners [3]
      """)
  void afterAWriteOff(String nodes, int node, String decision) {
    try (Table table = new Table(nodes)) {
      table.decide();
      table.planner.orders().writeOff(List.of(table.fleet.view(node)), () -> {});
      assertEquals(decision, table.decide());
    }
  }

  /** The primary names the first boot of each node. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      up down     down up | 0 3   | 0 leads [0, 3], vouchers [1, 2], floor 10
      up down     down up | 0     | 0 leads [0, 1, 2], dismissed [1, 2], learners [3]
      up down     down    | 0     | 0 leads [0], vouchers [1, 2], TAKEN, floor 10
      up up       down up | 0 1   | 0 leads [0, 1], floor 10
      up rebooted down up | 0 1   | 0 leads [0, 1], vouchers [2]
      up up       down up | 0 1 3 | 0 leads [0, 1], vouchers [2]
      up up       up   up | 1 2   | 0 leads [0, 1, 2]
      """)
  void afterAProposal(String nodes, String members, String decision) {
    try (Table table = new Table(nodes)) {
      table.decide();
      List<Member> lives =
          Stream.of(members.split(" ")).map(node -> firstLife(Integer.parseInt(node))).toList();
      long version = table.state.configOf(0).version();
      table.planner.propose(
          firstLife(0),
          new Proposal(
              number(),
              version,
              Proposal.Kind.MEMBERS,
              lives,
              new Proposal.Basis(FLOOR, List.of(), Openings.NONE)));
      assertEquals(decision, table.decide());
      assertTrue(table.state.configOf(0).version() > version, "a refusal must be final too");
    }
  }

  @Test
  void theOnlyPossibleStandInIsTriedAgainSoonHoweverOftenItHasFailed() {
    try (Table table = new Table("up down down up")) {
      for (int failures = 0; failures < 12; failures++) {
        table.runFor(Duration.ofSeconds(3));
        assertEquals("0 leads [0, 1, 2], dismissed [1, 2], learners [3]", table.decide());
        table.drop(3);
      }
    }
  }

  /** Its primary waits longer for it each time, in the end for over 15 s. */
  @Test
  void aStandInThatHasFailedBeforeKeepsOutNoNodeThatComesUp() {
    try (Table table = new Table("up down down up down")) {
      table.decide();
      table.drop(3);
      table.runFor(Duration.ofSeconds(1));
      table.fleet.judge(table.fleet.view(4), Health.UP, Event.Kind.NODE_BACK, "is back");
      assertEquals("0 leads [0, 1, 2], dismissed [1, 2], learners [3, 4]", table.decide());
    }
  }

  @Test
  void aNodeThatIsJustBackGetsTimeToDialItsPeersBeforeItsComplaintMakesACut() {
    try (Table table = new Table("up up down")) {
      table.runFor(Duration.ofSeconds(5));
      NodeView back = table.fleet.view(2);
      table.fleet.judge(back, Health.UP, Event.Kind.NODE_BACK, "is back");
      List<Suspicion> old = List.of(new Suspicion(0, Suspicion.Reason.SILENT, firstLife(0)));

      for (boolean isCut : List.of(false, true)) {
        table.judges.suspicions().onComplaints(back, old, table.env.nanos());
        table.runFor(Duration.ofMillis(500));
        assertEquals(isCut, table.judges.cuts().isCut(0, 2));
      }
    }
  }

  /** A member that comes back and yields again displaces each former before it has got anywhere. */
  @Test
  void aFormerThatWasDisplacedLetsTheOtherHaveATurn() {
    try (Table table = new Table("up down down up")) {
      table.decide();
      table.propose(
          Proposal.Kind.MEMBERS,
          List.of(firstLife(0), firstLife(3)),
          new Proposal.Basis(FLOOR, List.of(), Openings.NONE));
      assertEquals("0 leads [0, 3], vouchers [1, 2], floor 10", table.decide());
      for (int former = 1; former <= 2; former++) {
        table.fleet.judge(table.fleet.view(former), Health.UP, Event.Kind.NODE_BACK, "is back");
      }
      table.fleet.judge(table.fleet.view(3), Health.DOWN, Event.Kind.NODE_SILENT, "is silent");
      Set<Integer> tried = new TreeSet<>();
      for (int step = 0; step < 150; step++) {
        table.runFor(Duration.ofMillis(100));
        Config config = table.state.configOf(0);
        tried.add(config.primary().node());
        if (config.member(config.primary().node()) != null) {
          table.propose(Proposal.Kind.YIELD, List.of(), null);
        }
      }
      assertTrue(tried.containsAll(List.of(1, 2)), "only these led: " + tried);
    }
  }

  /** Rebooted members could take over only by hearing the primary. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      up up       rebooted up | 1 leads [1, 2], vouchers [0]
      up rebooted rebooted up | 0 leads [0, 1, 2], dismissed [1, 2], learners [3]
      """)
  void afterThePrimaryIsCutFromBothBackups(String nodes, String decision) {
    try (Table table = new Table(nodes)) {
      table.runFor(Duration.ofSeconds(1));
      List<Suspicion> complaints =
          Stream.of(1, 2)
              .map(table.fleet::view)
              .map(view -> new Suspicion(view.node(), Suspicion.Reason.SILENT, view.life()))
              .toList();
      table.judges.suspicions().onComplaints(table.fleet.view(0), complaints, table.env.nanos());
      table.runFor(Duration.ofMillis(500));
      assertEquals(decision, table.decide());
    }
  }

  ClusterPlan plan(int nodes) {
    return new ClusterPlan(1, 3, nodes);
  }

  private int number() {
    return plan(1).firstNumber();
  }

  private Config.@Nullable OfStream stream() {
    return plan(1).newStream(number(), 1);
  }

  private static Member firstLife(int node) {
    return new Member(node, 100 + node, 1);
  }

  private final class Table implements AutoCloseable, ClusterState.Listener, Planner.Replies {
    final World world = new World(1);
    final Environment env = world.add("manager").start();
    final ClusterState state = new ClusterState(env::nanos, this);
    final Fleet fleet;
    final HealthJudges judges;
    final Planner planner;
    private long index;

    Table(String row) {
      List<Node> nodes =
          Stream.of(row.split(" +"))
              .map(word -> Node.valueOf(word.toUpperCase(Locale.ROOT)))
              .toList();
      Outcomes founding = new Outcomes();
      founding.plan = plan(nodes.size());
      founding.newSchemas.add(new byte[] {1});
      founding.enabledSchema = new byte[] {1};
      Outcomes failure = new Outcomes();
      for (int node = 0; node < nodes.size(); node++) {
        founding.nodes.add(record(node, Node.UP));
        failure.nodes.add(record(node, nodes.get(node)));
      }
      state.apply(1, ++index, founding);
      Outcomes layout = new Outcomes();
      layout.layout = state.nextLayoutStep();
      layout.configs.add(
          Config.settled(
                  number(),
                  1,
                  firstLife(0),
                  List.of(firstLife(0), firstLife(1), firstLife(2)),
                  Config.Solo.FORBIDDEN)
              .withStream(stream()));
      state.apply(1, ++index, layout);
      state.apply(1, ++index, failure);
      Agenda agenda = new Agenda(env);
      fleet = new Fleet(state, agenda, life -> null, 1);
      judges = HealthJudges.of(fleet);
      planner = new Planner(state, agenda, judges, this::commit, Policy.DEFAULTS, this);
      for (int node = 0; node < nodes.size(); node++) {
        if (nodes.get(node) != Node.QUIET && nodes.get(node) != Node.DOWN) {
          fleet.onHeard(fleet.view(node));
        }
      }
    }

    private static NodeRecord record(int node, Node how) {
      boolean restarted = how == Node.PROVEN || how == Node.REBOOTED;
      return new NodeRecord(
          restarted ? new Member(node, 100 + node, 2) : firstLife(node),
          Rack.of(node),
          new Address("n" + node, 1),
          List.of(),
          how == Node.PROVEN ? List.of(1L) : List.of(),
          0,
          how == Node.DOWN ? Health.DOWN : Health.UP,
          false);
    }

    /** The live nodes answer whatever they are asked meanwhile. */
    void runFor(Duration time) {
      Duration step = Duration.ofMillis(100);
      for (long steps = time.dividedBy(step); steps > 0; steps--) {
        for (NodeView view : fleet.views()) {
          if (view.health().isAlive()) {
            fleet.onHeard(view);
            fleet.onAnswer(view, state.configOf(0).version());
          }
        }
        world.runFor(step);
      }
    }

    void drop(int node) {
      List<Member> subjects = List.of(firstLife(node));
      planner.propose(
          firstLife(0),
          new Proposal(number(), state.configOf(0).version(), Proposal.Kind.DROP, subjects, null));
    }

    void propose(Proposal.Kind kind, List<Member> subjects, Proposal.@Nullable Basis basis) {
      Config config = state.configOf(0);
      planner.propose(
          config.primary(), new Proposal(number(), config.version(), kind, subjects, basis));
    }

    String decide() {
      world.runFor(Duration.ofMillis(50));
      Config config = state.configOf(0);
      assertEquals(stream(), config.stream());
      int primary = config.primary().node();
      boolean led =
          primary != NodeIds.NONE
              && state.entry(primary).record().life().equals(config.primary())
              && state.entry(primary).record().health().isAlive();
      return (led ? primary + " leads " : "nobody leads ")
          + config.members().stream().map(Member::node).toList()
          + part("vouchers", config.evidence().vouchers())
          + part("dismissed", config.dismissed())
          + part("learners", config.learners().stream().map(Config.Learner::node).toList())
          + part("awaits", AwaitedWitnesses.by(config, state).absent())
          + (config.solo() == Config.Solo.FORBIDDEN ? "" : ", " + config.solo())
          + (config.evidence().floor().equals(FLOOR) ? ", floor " + FLOOR.index() : "");
    }

    private static String part(String name, List<Integer> nodes) {
      return nodes.isEmpty() ? "" : ", " + name + " " + nodes;
    }

    private long commit(byte[] command) {
      long committed = ++index;
      env.schedule(
          0,
          () -> {
            state.apply(1, committed, Outcomes.decode(command));
            planner.onApplied(committed);
          });
      return committed;
    }

    @Override
    public void onNode(NodeEntry entry, NodeRecord before) {}

    @Override
    public void onConfig(Config config, Config before) {}

    @Override
    public void onRegistered(NodeLink link, List<Integer> held) {}

    @Override
    public void invite(NodeLink link) {}

    @Override
    public void close() {
      world.close();
    }
  }
}
