package dev.understudy.manager.state;

import dev.understudy.env.Address;
import dev.understudy.manager.ClusterPlan;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.Mark;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.operations.Event;
import dev.understudy.protocol.report.ConfigList;
import dev.understudy.protocol.wire.Codec;
import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Records;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads a batch of format 1, whose configurations had stand-ins and heirs, and no floor. */
final class ReleasedFormats {
  private static final int RELEASED = 1;
  private static final int ALONE = 2;
  private static final int UNUSUAL = 4;
  private static final int READY_STAND_IN = 2;
  private static final Codec<Body> BODY = Records.codec(Body.class);

  private record Node(
      Member life,
      int rack,
      Address address,
      List<Mark> earlierBoots,
      int schema,
      Health health,
      boolean draining) {
    StoredNode migrated() {
      return new StoredNode(life, rack, address, earlierBoots, List.of(), schema, health, draining);
    }
  }

  /** The heirs held every committed write if the last member is listed among them. */
  private record Note(int partition, List<Integer> heirs, int outgoing) {}

  private record Body(
      ClusterPlan.@Nullable WithoutStreams plan,
      List<byte[]> newSchemas,
      byte[] enabledSchema,
      List<Node> nodes,
      List<Integer> removedNodes,
      List<Mark> marks,
      Outcomes.@Nullable LayoutStep layout,
      List<Note> notes,
      List<Event> events,
      long versionFloor,
      Outcomes.@Nullable Totals totals) {}

  private ReleasedFormats() {}

  static Outcomes firstOutcomes(Decoder in) {
    Body old = BODY.decode(in);
    Map<Integer, List<Integer>> heirs = new HashMap<>();
    old.notes.forEach(note -> heirs.put(note.partition, note.heirs));
    List<Outcomes.Outgoing> notes =
        old.notes.stream()
            .map(note -> new Outcomes.Outgoing(note.partition, note.outgoing))
            .filter(note -> note.node() != NodeIds.NONE)
            .toList();
    return Outcomes.of(
        new Outcomes.Body(
            old.plan,
            old.newSchemas,
            old.enabledSchema,
            old.nodes.stream().map(Node::migrated).toList(),
            old.removedNodes,
            old.marks,
            old.layout,
            notes,
            old.events,
            old.versionFloor,
            old.totals),
        ConfigList.decode(
            in,
            head -> List.of(config(head, in, heirs.getOrDefault(head.partition(), List.of())))));
  }

  private static Config config(ConfigList.Head head, Decoder in, List<Integer> heirs) {
    int flags = in.getByte();
    boolean unusual = (flags & UNUSUAL) != 0;
    List<Member> members = new ArrayList<>(head.members());
    List<Member> formers = new ArrayList<>(head.formers());
    List<Integer> filling = new ArrayList<>();
    List<Config.Learner> learners = new ArrayList<>();
    if (unusual && in.getBoolean()) {
      Member standIn = head.nextLife().get();
      if (in.getByte() == READY_STAND_IN) {
        members.add(standIn);
        filling.add(standIn.node());
      } else {
        learners.add(
            new Config.Learner(standIn.node(), standIn.disk(), head.members().get(0).node()));
      }
    }
    for (int left = unusual ? in.getCount() : 0; left > 0; left--) {
      learners.add(new Config.Learner((int) in.getSigned(), in.getLong(), (int) in.getSigned()));
    }
    if (heirs.contains(head.members().get(0).node())) {
      // Nothing has committed without them, so by today's rules they would never have left.
      head.formers().stream()
          .filter(
              former -> heirs.contains(former.node()) && Member.on(former.node(), members) == null)
          .forEach(members::add);
    }
    formers.removeIf(former -> Member.on(former.node(), members) != null);
    members.stream().filter(Member::isLost).forEach(formers::add);
    members.removeIf(Member::isLost);
    members.sort(Comparator.comparingInt(Member::node));
    filling.removeIf(node -> Member.on(node, members) == null);
    learners.removeIf(learner -> Member.on(learner.node(), members) != null);
    return new Config(
        head.partition(),
        head.version(),
        head.term(),
        head.primary(),
        List.copyOf(members),
        List.copyOf(learners),
        List.copyOf(formers),
        List.copyOf(filling),
        List.of(),
        Config.Evidence.NONE,
        (flags & RELEASED) != 0,
        unusual ? (int) in.getSigned() : NodeIds.NONE,
        (flags & ALONE) != 0 ? Config.Solo.TAKEN : Config.Solo.FORBIDDEN,
        unusual ? in.getSigned() : 0);
  }
}
