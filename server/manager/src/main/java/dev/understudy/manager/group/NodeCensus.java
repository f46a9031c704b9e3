package dev.understudy.manager.group;

import dev.understudy.env.Address;
import dev.understudy.env.Environment;
import dev.understudy.manager.ClusterPlan;
import dev.understudy.manager.decide.BootHistory;
import dev.understudy.manager.link.NodeLink;
import dev.understudy.manager.state.ClusterState;
import dev.understudy.manager.state.Health;
import dev.understudy.manager.state.KnownDisk;
import dev.understudy.manager.state.NodeEntry;
import dev.understudy.manager.state.NodeRecord;
import dev.understudy.manager.state.Outcomes;
import dev.understudy.manager.state.RebuiltState;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.Rack;
import dev.understudy.protocol.Role;
import dev.understudy.protocol.report.Charter;
import dev.understudy.protocol.report.RebuildMessage;
import dev.understudy.service.schema.UpgradeRules;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Asks a cluster's nodes what they store, in rounds, and makes the managers' state of it. */
final class NodeCensus {
  private static final int ASKED_AT_ONCE = 1000;
  private static final long ASK_AGAIN_NANOS = 2_000_000_000L;
  private static final Address UNKNOWN = new Address("unknown.invalid", 0);

  final long cluster;
  private final Environment env;
  private final long emptyCluster;
  private final ManagerPoll managerPoll;
  private ClusterState remembered;
  private final Roster roster = new Roster();

  /** Removed nodes that still run, whose charters may go on listing them. */
  private final Set<Integer> removed = new TreeSet<>();

  private final Set<Integer> writtenOffMachines = new TreeSet<>();
  private final Map<Integer, Config> highest = new TreeMap<>();
  private final Map<Integer, Answer> answers = new TreeMap<>();
  private final Map<Member, Long> askedNanos = new HashMap<>();

  /** The highest version that each node has said that it stores. */
  private final Map<Member, Long> storedVersions = new HashMap<>();

  private final SchemaMemory schema = new SchemaMemory();
  private @Nullable ClusterPlan plan;
  private long epoch;
  private long highestTerm;
  private Role role = Role.UNKNOWN;

  private record Answer(Member life, RebuildMessage.Inventory inventory) {}

  /** What this manager remembers counts as one more answer, since the nodes' may be stale. */
  NodeCensus(
      Environment env, long cluster, long emptyCluster, ClusterState own, ManagerPoll managerPoll) {
    this.managerPoll = managerPoll;
    this.env = env;
    this.cluster = cluster;
    this.emptyCluster = emptyCluster;
    remembered = own;
    remember(own);
  }

  long rememberedVersion() {
    return remembered.version();
  }

  /** Takes the state of a manager, which must be the latest so far. */
  void remember(ClusterState memory) {
    if (memory.isLaidOut()) {
      remembered = memory;
      highestTerm = Math.max(highestTerm, RebuiltState.raftTermOf(memory.version()));
      plan = remembered.plan();
      role = role.orIfLater(remembered.role());
      schema.offer(remembered.enabledSchema(), remembered.schemaVersion());
      roster.add(remembered.charter(), true);
      consider(remembered.placedConfigs());
    }
  }

  /** See {@link RebuildMessage.Recall#epoch}. */
  void beginRound(long newEpoch) {
    epoch = newEpoch;
    answers.clear();
    askedNanos.clear();
  }

  void ask(List<NodeLink> links) {
    int asked = 0;
    for (NodeLink link : links) {
      // By life, since an ended one's connection may still be open.
      Long last = askedNanos.get(link.life());
      if (!answers.containsKey(link.life().node())
          && (last == null || env.nanos() - last >= ASK_AGAIN_NANOS)
          && asked++ < ASKED_AT_ONCE) {
        link.send(new RebuildMessage.Recall(cluster, epoch, emptyCluster));
        askedNanos.put(link.life(), env.nanos());
      }
    }
  }

  void onStored(Member life, List<Config> configs) {
    configs.forEach(config -> storedVersions.merge(life, config.version(), Math::max));
    consider(configs);
  }

  private void consider(List<Config> configs) {
    for (Config config : configs) {
      highest.merge(config.partition(), config, BinaryOperator.maxBy(oldestFirst()));
      highestTerm = Math.max(highestTerm, RebuiltState.raftTermOf(config.version()));
    }
  }

  private Comparator<Config> oldestFirst() {
    return Comparator.comparingLong(remembered.doubts()::rank).thenComparingLong(Config::version);
  }

  private Claims claims() {
    return new Claims(Objects.requireNonNull(plan), highest.values(), oldestFirst());
  }

  void onInventory(Member life, RebuildMessage.Inventory inventory) {
    highestTerm = Math.max(highestTerm, RebuiltState.raftTermOf(inventory.knownVersion()));
    onPromised(inventory.epoch());
    if (remembered.removed().wasRemoved(life, inventory.syncedVersion() != 0)
        && !knowsMore(inventory)) {
      removed.add(life.node());
      return;
    }
    role = role.orIfLater(inventory.role());
    Charter charter = inventory.charter();
    if (charter != null) {
      plan = ClusterPlan.decode(charter.plan()).orElse(plan);
      roster.add(
          charter,
          RebuiltState.raftTermOf(latestVersion(inventory))
              >= RebuiltState.raftTermOf(remembered.version()));
      schema.offer(charter.schema(), charter.schemaVersion());
    }
    if (inventory.askedEpoch() == epoch) {
      answers.put(life.node(), new Answer(life, inventory));
    }
  }

  private static long latestVersion(RebuildMessage.Inventory inventory) {
    return Math.max(inventory.syncedVersion(), inventory.knownVersion());
  }

  private boolean knowsMore(RebuildMessage.Inventory inventory) {
    return latestVersion(inventory) > remembered.version()
        || remembered.hasForgotten(inventory.knownVersion());
  }

  /** Without the nodes that are listed only by those who missed their removal. */
  private Set<Integer> currentRoster() {
    Set<Integer> nodes = new TreeSet<>(roster.nodes());
    List<Charter> later =
        inventories().stream()
            .filter(this::knowsMore)
            .flatMap(each -> Stream.ofNullable(each.charter()))
            .toList();
    for (NodeRecord last : remembered.removed().removedNodes()) {
      if (later.stream().noneMatch(charter -> charter.lists(last.node()))) {
        nodes.remove(last.node());
      }
    }
    return nodes;
  }

  /** A node is promised to that epoch, perhaps since it answered. */
  void onPromised(long promised) {
    if (promised != epoch) {
      highestTerm = Math.max(highestTerm, promised);
    }
  }

  /** Of any group but the one that this round is for. */
  long highestTerm() {
    return highestTerm;
  }

  boolean hasRegisteredNode() {
    return answers.values().stream().anyMatch(answer -> answer.inventory.syncedVersion() != 0);
  }

  /** Whether a node obeys a leader, and no other has been promised to a later group. */
  boolean hasLedNode() {
    long latest = inventories().stream().mapToLong(each -> each.epoch()).max().orElse(0);
    return inventories().stream().anyMatch(each -> each.led() && each.epoch() == latest);
  }

  /** The nodes that have restarted with less than a manager remembers them to have synced. */
  List<Integer> rolledBack() {
    return answers.values().stream()
        .filter(this::isRolledBack)
        .map(answer -> answer.life.node())
        .toList();
  }

  /** A disk that is later than the manager's memory has been judged by managers that knew more. */
  private boolean isRolledBack(Answer answer) {
    KnownDisk last = lastOnDisk(answer.life);
    return last != null
        && answer.inventory.syncedVersion() == 0
        && !last.record().life().equals(answer.life)
        && storedVersions.getOrDefault(answer.life, 0L) <= remembered.version()
        && BootHistory.isRolledBack(
            last.record(),
            Math.max(last.markPosition(), managerPoll.markOf(last.record().life())),
            answer.inventory.earlierBoots());
  }

  private @Nullable KnownDisk lastOnDisk(Member life) {
    NodeEntry entry = remembered.find(life.node());
    return remembered
        .removed()
        .lastOnDisk(
            life, entry == null ? null : new KnownDisk(entry.record(), entry.markPosition()));
  }

  /**
   * Those whose disks the partition waited for, if that is the configuration that is remembered.
   */
  private List<Member> displacedIn(Config config) {
    int partition = config.partition();
    return remembered.hasConfig(partition)
            && remembered.config(partition).version() == config.version()
        ? remembered.notes(partition).displaced()
        : List.of();
  }

  /** Whether an absent manager might spare a partition the wait for an operator. */
  boolean leavesAvoidableDoubt() {
    RebuiltState rebuilt = rebuilt(epoch);
    List<Integer> images = rolledBack();
    Claims claims = claims();
    return !claims.leftovers().isEmpty()
        || claims.owners.stream()
            .filter(config -> !rebuilt.isLatest(config, displacedIn(config)))
            .flatMap(
                config -> Stream.concat(config.members().stream(), displacedIn(config).stream()))
            .anyMatch(member -> !member.isLost() && !images.contains(member.node()));
  }

  List<Integer> answeredNodes() {
    return answers.keySet().stream().filter(node -> !NodeIds.isLogKeeper(node)).toList();
  }

  /** Whether a manager is left that remembers the cluster. */
  boolean isRemembered() {
    return remembered.isLaidOut();
  }

  /** False until a node that stores the charter has answered, or this manager remembers it. */
  boolean knowsTheCluster() {
    return plan != null && !answeredNodes().isEmpty();
  }

  boolean knowsTheSchema() {
    return schema.isKnown(inventories());
  }

  private List<RebuildMessage.Inventory> inventories() {
    return answers.values().stream().map(Answer::inventory).toList();
  }

  /** The machines that have neither answered in this round nor been written off, ascending. */
  List<Integer> awaitedMachines() {
    List<Integer> awaited = awaitedOf(currentRoster());
    return awaited.isEmpty() ? awaitedOf(everyone()) : awaited;
  }

  void writeOff(List<Integer> machines) {
    writtenOffMachines.addAll(machines);
  }

  boolean isWrittenOff(int machine) {
    return writtenOffMachines.contains(machine);
  }

  /**
   * How many partitions would wait for an operator, if the nodes that have not answered are gone.
   */
  long partitionsInDoubt() {
    RebuiltState rebuilt = rebuilt(epoch);
    return Objects.requireNonNull(plan).partitions()
        - claims().owners.stream()
            .filter(each -> rebuilt.goesOn(each, displacedIn(each)))
            .mapToLong(Config::partitionCount)
            .sum();
  }

  private RebuiltState rebuilt(long newEpoch) {
    Map<Integer, RebuiltState.Disk> disks = new TreeMap<>();
    answers.forEach((node, answer) -> disks.put(node, diskOf(answer)));
    return new RebuiltState(Objects.requireNonNull(plan), newEpoch, disks, knowsEveryRecovery());
  }

  /**
   * The managers that are left may have missed one, which then only its nodes can tell of. If the
   * others were a majority, those nodes may be unknown too. Then only a partition goes on that
   * serves without any manager, so that a rebuild brings no history back.
   */
  private Predicate<Config> knowsEveryRecovery() {
    boolean haveAllAnswered = isRemembered() && everyone().stream().noneMatch(this::owesAnAnswer);
    boolean knowsEveryNode = managerPoll.meetsEveryMajority(cluster);
    return last -> haveAllAnswered && (knowsEveryNode || servesAnyway(last));
  }

  private boolean servesAnyway(Config last) {
    return last.members().contains(last.primary())
        && last.members().stream().allMatch(this::hasRunOn);
  }

  private boolean hasRunOn(Member member) {
    Answer answer = answers.get(member.node());
    return answer != null && answer.life.equals(member);
  }

  private RebuiltState.Disk diskOf(Answer answer) {
    if (answer.inventory.behindProof() || isRolledBack(answer)) {
      return new RebuiltState.Disk(answer.life.disk(), Set.of(), partition -> false);
    }
    Set<Integer> held = Set.copyOf(answer.inventory.held());
    return new RebuiltState.Disk(
        answer.life.disk(),
        Set.copyOf(answer.inventory.intact()),
        partition -> !held.contains(partition));
  }

  /** The whole state, once nobody is awaited. */
  Outcomes state(long newEpoch, long wallMillis) {
    Set<Integer> everyone = everyone();
    Outcomes batch = new Outcomes();
    batch.enabledSchema = schema.toEnable(inventories());
    answers.keySet().retainAll(everyone);
    everyone.forEach(node -> batch.nodes.add(record(node, batch)));
    remembered.removed().removedNodes().stream()
        .filter(last -> !everyone.contains(last.node()))
        .forEach(batch::addRemoved);
    List<Config.Gap> forgotten =
        remembered
            .doubts()
            .gapsAround(inventories().stream().map(each -> each.knownVersion()).toList());
    RebuiltState rebuilt = rebuilt(newEpoch);
    Claims claims = claims();
    claims.owners.forEach(last -> rebuilt.addAfter(last, displacedIn(last), forgotten, batch));
    claims
        .leftovers()
        .forEach(each -> batch.configs.add(rebuilt.unknown(each, holders(each, everyone))));
    remembered.removed().replacedDisks().stream()
        .filter(disk -> disk.isRemoved() || everyone.contains(disk.record().node()))
        .forEach(batch.replacedDisks::add);
    if (role.isKnown()) {
      batch.role = role;
    }
    rebuilt.complete(batch, wallMillis, nextStream());
    return batch;
  }

  private int nextStream() {
    Stream<Integer> held = inventories().stream().flatMap(each -> each.held().stream());
    return Stream.concat(held, highest.keySet().stream())
        .map(number -> number + 1)
        .reduce(remembered.nextStreamIfAny(), Math::max);
  }

  /** A node that was written off may hold anything. */
  private List<Integer> holders(int partition, Set<Integer> nodes) {
    return nodes.stream()
        .filter(
            node ->
                !answers.containsKey(node)
                    || answers.get(node).inventory.held().contains(partition))
        .toList();
  }

  /** No boot is registered and every node is down, until it registers as after a restart. */
  private NodeRecord record(int node, Outcomes batch) {
    NodeEntry entry = remembered.find(node);
    Answer answer = answers.get(node);
    byte[] runs =
        entry == null ? batch.enabledSchema : remembered.schemas().get(entry.record().schema());
    Rack rack = entry == null ? Rack.of(0) : entry.record().rack();
    Address address = entry == null ? UNKNOWN : entry.record().address();
    if (answer != null) {
      rack = answer.inventory.rack();
      address = answer.inventory.address();
      runs = answer.inventory.schema();
    }
    // A node that will be refused must have no say in what is enabled next.
    boolean fits =
        !NodeIds.isLogKeeper(node) && UpgradeRules.objection(runs, batch.enabledSchema) == null;
    int number = numberOf(fits ? runs : batch.enabledSchema, batch.newSchemas);
    Member life = new Member(node, answer == null ? 0 : answer.life.disk(), Member.LOST);
    boolean draining = entry != null && entry.record().draining();
    return new NodeRecord(life, rack, address, List.of(), List.of(), number, Health.DOWN, draining);
  }

  private static int numberOf(byte[] schema, List<byte[]> schemas) {
    for (int number = 0; number < schemas.size(); number++) {
      if (Arrays.equals(schemas.get(number), schema)) {
        return number;
      }
    }
    schemas.add(schema);
    return schemas.size() - 1;
  }

  /** A charter may be older than a configuration, or be missing from nodes that hold data. */
  private Set<Integer> everyone() {
    Set<Integer> nodes = currentRoster();
    highest.values().stream()
        .flatMapToInt(config -> Arrays.stream(config.nodeIds()))
        .filter(node -> !removed.contains(node))
        .forEach(nodes::add);
    if (!removed.isEmpty() && plan != null) {
      // A removed node may be the last to store a stream that has ended, and is named in it.
      claims().owners.forEach(config -> Arrays.stream(config.nodeIds()).forEach(nodes::add));
    }
    answers.forEach(
        (node, answer) -> {
          if (!answer.inventory.held().isEmpty()) {
            nodes.add(node);
          }
        });
    return nodes;
  }

  /**
   * A log keeper may have gone with its manager's disk. It is never the only one to know of a
   * recovery, and a partition that names it as a witness waits for an operator without its answer.
   */
  private boolean owesAnAnswer(int node) {
    return !answers.containsKey(node) && !removed.contains(node) && !NodeIds.isLogKeeper(node);
  }

  private List<Integer> awaitedOf(Set<Integer> nodes) {
    return nodes.stream()
        .filter(this::owesAnAnswer)
        .map(NodeIds::machine)
        .filter(machine -> !isWrittenOff(machine))
        .distinct()
        .sorted()
        .toList();
  }
}
