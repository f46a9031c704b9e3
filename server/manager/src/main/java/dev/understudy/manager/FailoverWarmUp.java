package dev.understudy.manager;

import dev.understudy.env.Address;
import dev.understudy.env.Environment;
import dev.understudy.manager.decide.Planner;
import dev.understudy.manager.health.Fleet;
import dev.understudy.manager.health.HealthJudges;
import dev.understudy.manager.health.NodeView;
import dev.understudy.manager.serve.ConfigPusher;
import dev.understudy.manager.state.ClusterState;
import dev.understudy.manager.state.Health;
import dev.understudy.manager.state.NodeEntry;
import dev.understudy.manager.state.NodeRecord;
import dev.understudy.manager.state.Outcomes;
import dev.understudy.manager.work.Agenda;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.NodeAddress;
import dev.understudy.protocol.Rack;
import dev.understudy.protocol.Suspicion;
import dev.understudy.protocol.report.Debt;
import dev.understudy.protocol.report.ReportMessage;
import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Fails a rack of a small made-up fleet, so that the JVM has loaded and compiled the deciding code
 * before a real failure needs it. A follower would otherwise first run that code as the new leader,
 * with writes waiting. The made-up fleet has its own state, and neither a log nor a connection.
 */
final class FailoverWarmUp implements ClusterState.Listener {
  static final int PARTITIONS = 1200;

  private static final int NODES = 20;
  private static final int RACKS = 5;
  private static final int EXCHANGES = 60;
  private static final int CONFIGS_PER_PUSH = 25;

  /** The verdicts come in the first half, and then the nodes that had to be probed answer. */
  private static final long HALF_NANOS = 30_000_000;

  private final ClusterState state;
  private final Agenda agenda;
  private final HealthJudges judges;
  private final ConfigPusher pusher;
  private final Planner planner;
  private long index;

  FailoverWarmUp(Environment env, byte[] schema, boolean inStreams) {
    state = new ClusterState(env::nanos, this);
    layOut(schema, inStreams);
    agenda = new Agenda(env);
    judges = HealthJudges.of(new Fleet(state, agenda, life -> null, 1));
    pusher = new ConfigPusher(state, agenda, judges.fleet(), 1, 1, state::charter, () -> 1);
    planner = new Planner(state, agenda, judges, this::commit, Policy.DEFAULTS, pusher);
  }

  /**
   * Takes a few short turns of the loop, and then calls back.
   *
   * @param spreads whether a node of another rack goes too, so that some partitions need a stand-in
   */
  void run(boolean spreads, Runnable then) {
    Predicate<NodeView> fails =
        view -> view.record().rack().number() == 0 || (spreads && view.node() == 1);
    Fleet fleet = judges.fleet();
    List<Suspicion> lost =
        fleet.views().stream()
            .filter(fails)
            .map(view -> new Suspicion(view.node(), Suspicion.Reason.SILENT, view.life()))
            .toList();
    List<NodeView> survivors = fleet.views().stream().filter(fails.negate()).toList();
    for (NodeView view : survivors.subList(0, survivors.size() * 3 / 4)) {
      fleet.onHeard(view);
      judges.suspicions().onComplaints(view, lost, agenda.now());
    }
    exchangeMessages(lost);
    agenda.after(
        HALF_NANOS,
        () -> {
          survivors.forEach(fleet::onHeard);
          agenda.after(
              HALF_NANOS,
              () -> {
                agenda.end();
                then.run();
              });
        });
  }

  /** Encodes and decodes what a leader and its nodes say to each other in a failure. */
  private void exchangeMessages(List<Suspicion> lost) {
    List<Config> configs =
        state.plan().numbers().limit(CONFIGS_PER_PUSH).mapToObj(state::config).toList();
    List<NodeAddress> addresses = state.addresses(configs);
    List<ReportMessage> messages =
        List.of(
            new ReportMessage.Complaints(lost.subList(0, 1)),
            new ReportMessage.Probe(1),
            new ReportMessage.Configs(configs),
            new ReportMessage.Synced(
                1,
                1,
                index,
                0,
                false,
                PARTITIONS,
                addresses,
                new byte[0],
                List.of(),
                1,
                null,
                1,
                1),
            new ReportMessage.Ack(index),
            new ReportMessage.Reported(1, 1, 1, 1, Debt.NONE, NODES, addresses, 1, 1));
    for (int node = 0; node < EXCHANGES; node++) {
      Encoder out = new Encoder(256);
      messages.forEach(message -> ReportMessage.CODEC.encode(message, out));
      for (Decoder in = new Decoder(out.toBytes()); in.remaining() > 0; ) {
        ReportMessage.CODEC.decode(in);
      }
    }
  }

  int reconfiguredPartitions() {
    return state.underReplicated();
  }

  @Override
  public void onNode(NodeEntry entry, @Nullable NodeRecord before) {}

  @Override
  public void onConfig(Config config, @Nullable Config before) {
    if (before != null) {
      pusher.onConfig(config, before);
    }
  }

  private void layOut(byte[] schema, boolean inStreams) {
    Outcomes founding = new Outcomes();
    founding.plan =
        inStreams
            ? new ClusterPlan(2 * PARTITIONS, 3, NODES).withoutStreams().with(PARTITIONS)
            : new ClusterPlan(PARTITIONS, 3, NODES);
    founding.newSchemas.add(schema);
    founding.enabledSchema = schema;
    for (int node = 0; node < NODES; node++) {
      Address address = new Address("rehearsal", 1 + node);
      founding.nodes.add(
          new NodeRecord(
              new Member(node, 1, 1),
              Rack.of(node % RACKS),
              address,
              List.of(),
              List.of(),
              0,
              Health.UP,
              false));
    }
    state.apply(1, ++index, founding);
    Outcomes layout = new Outcomes();
    layout.layout = state.nextLayoutStep();
    state.apply(1, ++index, layout);
  }

  private long commit(byte[] command) {
    long committed = ++index;
    agenda.after(
        0,
        () -> {
          state.apply(1, committed, Outcomes.decode(command));
          planner.onApplied(committed);
        });
    return committed;
  }
}
