package dev.understudy.manager.state;

import dev.understudy.env.Address;
import dev.understudy.env.MachineSigns;
import dev.understudy.manager.ClusterPlan;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.Mark;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.Role;
import dev.understudy.protocol.operations.Event;
import dev.understudy.protocol.report.ConfigList;
import dev.understudy.protocol.wire.Codec;
import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.protocol.wire.MalformedException;
import dev.understudy.protocol.wire.Records;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One command in the Raft log, or one chunk of a snapshot. It holds outcomes, never requests, so
 * applying it decides nothing.
 */
public final class Outcomes {
  /**
   * In a configuration's version, term, {@code forcedAt} or {@code born}: the version that this
   * batch gets.
   */
  public static final long THIS_VERSION = -1;

  private static final int FORMAT = 3;

  /**
   * The plan's count of streams, {@link #nextStream}, and then format 3. It is for either alone.
   */
  private static final int STREAMS_FORMAT = 4;

  private static final Codec<Body> BODY = Records.codec(Body.class);

  public @Nullable ClusterPlan plan;
  public final List<byte[]> newSchemas = new ArrayList<>();

  /** Empty if it does not change. */
  public byte[] enabledSchema = {};

  public final List<NodeRecord> nodes = new ArrayList<>();
  public final List<Integer> removedNodes = new ArrayList<>();
  public final List<Mark> marks = new ArrayList<>();
  public @Nullable LayoutStep layout;
  public final List<Config> configs = new ArrayList<>();

  /** A configuration that comes without notes has none. */
  public final List<PartitionNotes> notes = new ArrayList<>();

  public final List<Event> events = new ArrayList<>();

  /** Versions up to this one were issued by managers that have since lost their memory. */
  public long versionFloor;

  public Doubts.@Nullable Raised doubt;

  /** Nodes that have known of nothing that the managers have forgotten, or are written off. */
  public final List<Integer> heard = new ArrayList<>();

  /** See {@link Doubts#hasEndedUnheard}. */
  public final Set<Member> endedUnheard = new LinkedHashSet<>();

  /** See {@link Doubts#areConfirmed}. */
  public boolean doubtsConfirmed;

  Doubts.@Nullable Saved savedDoubts;
  public final List<KnownDisk> replacedDisks = new ArrayList<>();

  /** The managers that a rebuild has listed without knowing their numbers. */
  public final List<Address> unseatedManagers = new ArrayList<>();

  /** Those of them that have got a seat since. */
  public final List<Address> seatedManagers = new ArrayList<>();

  /** The ids of the operators' commands that the founding of this group has carried out. */
  public final List<Long> rebuildOrders = new ArrayList<>();

  /** The feature level that is enabled from here on, or 0 if it does not change. */
  public int level;

  /** No stream has had this number or a higher one. It is 0 but in a whole state. */
  int nextStream;

  /** Null if it does not change. */
  public @Nullable Role role;

  /** A backup has every write from before this time. It is 0 if it does not change. */
  public long backupMillis;

  @Nullable Totals totals;

  /**
   * The next partitions of the first placement. The checksum catches a build that places otherwise.
   */
  public record LayoutStep(int partitions, long checksum) {}

  /** Ends a snapshot with what a replay would have derived. Last changes are in order of node. */
  record Totals(
      long version,
      long schemaVersion,
      long reconfigurations,
      int placed,
      List<Long> lastChanges) {}

  record Outgoing(int partition, int node) {}

  /** What follows the configurations from format 3. */
  private record Rest(
      List<PartitionNotes> notes,
      Doubts.@Nullable Raised doubt,
      List<Integer> heard,
      List<Member> endedUnheard,
      boolean doubtsConfirmed,
      Doubts.@Nullable Saved savedDoubts,
      List<KnownDisk> replacedDisks,
      List<Address> unseatedManagers,
      List<Address> seatedManagers,
      List<Integer> zonesOfNodes,
      int level,
      @Nullable Role role,
      List<Long> rebuildOrders,
      long backupMillis,
      List<MachineSigns> machinesOfNodes) {
    static final Codec<Rest> CODEC = Records.growing(Rest.class);

    /** It starts with its length, and the earlier layout with a number of notes, which is less. */
    static Rest from(byte[] bytes) {
      Decoder in = new Decoder(bytes);
      return in.getVar() == in.remaining()
          ? CODEC.fromBytes(bytes)
          : UnsizedRest.CODEC.fromBytes(bytes).toRest();
    }
  }

  /** The earlier of the two released layouts of format 3. */
  private record UnsizedRest(
      List<PartitionNotes> notes,
      Doubts.@Nullable Raised doubt,
      List<Integer> heard,
      List<Member> endedUnheard,
      boolean doubtsConfirmed,
      Doubts.@Nullable Saved savedDoubts,
      List<DiskWithoutZone> replacedDisks,
      List<Address> unseatedManagers,
      List<Address> seatedManagers) {
    static final Codec<UnsizedRest> CODEC = Records.codec(UnsizedRest.class);

    Rest toRest() {
      return new Rest(
          notes,
          doubt,
          heard,
          endedUnheard,
          doubtsConfirmed,
          savedDoubts,
          replacedDisks.stream()
              .map(disk -> new KnownDisk(disk.node.inZone(0), disk.markPosition))
              .toList(),
          unseatedManagers,
          seatedManagers,
          List.of(),
          0,
          null,
          List.of(),
          0,
          List.of());
    }
  }

  private record DiskWithoutZone(StoredNode node, long markPosition) {}

  /** Its notes are those of the formats before 3. */
  record Body(
      ClusterPlan.@Nullable WithoutStreams plan,
      List<byte[]> newSchemas,
      byte[] enabledSchema,
      List<StoredNode> nodes,
      List<Integer> removedNodes,
      List<Mark> marks,
      @Nullable LayoutStep layout,
      List<Outgoing> notes,
      List<Event> events,
      long versionFloor,
      @Nullable Totals totals) {}

  /** Has a new state remember a node that was removed. */
  public void addRemoved(NodeRecord last) {
    nodes.add(last);
    removedNodes.add(last.node());
  }

  public boolean isEmpty() {
    return plan == null
        && layout == null
        && versionFloor == 0
        && level == 0
        && role == null
        && backupMillis == 0
        && heard.isEmpty()
        && seatedManagers.isEmpty()
        && !doubtsConfirmed
        && enabledSchema.length == 0
        && nodes.isEmpty()
        && removedNodes.isEmpty()
        && marks.isEmpty()
        && configs.isEmpty()
        && events.isEmpty();
  }

  public byte[] encode() {
    Encoder out = new Encoder(256);
    if (plan != null && (plan.streams() > 0 || nextStream > 0)) {
      out.putByte(STREAMS_FORMAT).putVar(plan.streams()).putVar(nextStream);
    } else {
      out.putByte(FORMAT);
    }
    BODY.encode(
        new Body(
            plan == null ? null : plan.withoutStreams(),
            newSchemas,
            enabledSchema,
            nodes.stream().map(StoredNode::of).toList(),
            removedNodes,
            marks,
            layout,
            List.of(),
            events,
            versionFloor,
            totals),
        out);
    ConfigList.CODEC.encode(configs, out);
    Rest.CODEC.encode(
        new Rest(
            notes,
            doubt,
            heard,
            List.copyOf(endedUnheard),
            doubtsConfirmed,
            savedDoubts,
            replacedDisks,
            unseatedManagers,
            seatedManagers,
            nodes.stream().map(node -> node.rack().zone()).toList(),
            level,
            role,
            rebuildOrders,
            backupMillis,
            nodes.stream().map(NodeRecord::machine).toList()),
        out);
    return out.toBytes();
  }

  public static Outcomes decode(byte[] bytes) {
    Decoder in = new Decoder(bytes);
    int format = in.getByte();
    if (format == 1) {
      return ReleasedFormats.firstOutcomes(in);
    } else if (format < 1 || format > STREAMS_FORMAT) {
      throw new MalformedException(
          "the managers' log has format "
              + format
              + ", and this build reads 1 to "
              + STREAMS_FORMAT);
    }
    int streams = format == STREAMS_FORMAT ? in.getVarInt() : 0;
    int nextStream = format == STREAMS_FORMAT ? in.getVarInt() : 0;
    Body body = BODY.decode(in);
    Outcomes batch = of(body, ConfigList.CODEC.decode(in));
    batch.nextStream = nextStream;
    if (batch.plan != null) {
      batch.plan = batch.plan.withoutStreams().with(streams);
    }
    if (format >= FORMAT) {
      Rest rest = Rest.from(Arrays.copyOfRange(bytes, bytes.length - in.remaining(), bytes.length));
      batch.notes.addAll(rest.notes());
      batch.doubt = rest.doubt();
      batch.level = rest.level();
      batch.role = rest.role();
      batch.backupMillis = rest.backupMillis();
      batch.rebuildOrders.addAll(rest.rebuildOrders());
      batch.heard.addAll(rest.heard());
      batch.endedUnheard.addAll(rest.endedUnheard());
      batch.doubtsConfirmed = rest.doubtsConfirmed();
      batch.savedDoubts = rest.savedDoubts();
      batch.replacedDisks.addAll(rest.replacedDisks());
      batch.unseatedManagers.addAll(rest.unseatedManagers());
      batch.seatedManagers.addAll(rest.seatedManagers());
      for (int i = 0; i < rest.zonesOfNodes().size(); i++) {
        batch.nodes.set(i, body.nodes().get(i).inZone(rest.zonesOfNodes().get(i)));
      }
      for (int i = 0; i < rest.machinesOfNodes().size(); i++) {
        batch.nodes.set(i, batch.nodes.get(i).on(rest.machinesOfNodes().get(i)));
      }
    }
    return batch;
  }

  static Outcomes of(Body body, List<Config> configs) {
    Outcomes batch = new Outcomes();
    batch.plan = body.plan() == null ? null : body.plan().with(0);
    batch.newSchemas.addAll(body.newSchemas());
    batch.enabledSchema = body.enabledSchema();
    body.nodes().forEach(node -> batch.nodes.add(node.inZone(0)));
    batch.removedNodes.addAll(body.removedNodes());
    batch.marks.addAll(body.marks());
    batch.layout = body.layout();
    body.notes()
        .forEach(note -> batch.notes.add(new PartitionNotes(note.partition(), note.node())));
    batch.events.addAll(body.events());
    batch.versionFloor = body.versionFloor();
    batch.totals = body.totals();
    batch.configs.addAll(configs);
    return batch;
  }
}
