package dev.understudy.node.session;

import dev.understudy.env.Address;
import dev.understudy.env.Environment;
import dev.understudy.log.NodeLog;
import dev.understudy.protocol.PartitionRanges;
import dev.understudy.protocol.StoredConfig;
import dev.understudy.protocol.report.ReportMessage;
import dev.understudy.protocol.wire.Switchboard;
import dev.understudy.state.NodeState;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Answers the managers' invitations, until they have admitted this boot to their cluster. */
final class Registration {
  private static final long REGISTER_PATIENCE_NANOS = 2_000_000_000L;

  private final Environment env;
  private final Switchboard switchboard;
  private final NodeLog log;
  private final NodeState state;
  private final NodeProfile identity;
  private final Managers.Listener node;
  private final ManagerGroup group;
  private final ConfigFeed feed;
  private final FirstJoin firstJoin;
  private final Runnable askToBeInvited;

  Registration(
      Environment env,
      Switchboard switchboard,
      NodeLog log,
      NodeState state,
      NodeProfile identity,
      Managers.Listener node,
      ManagerGroup group,
      ConfigFeed feed,
      List<Address> managers,
      Runnable askToBeInvited) {
    this.env = env;
    this.switchboard = switchboard;
    this.log = log;
    this.state = state;
    this.identity = identity;
    this.node = node;
    this.group = group;
    this.feed = feed;
    this.askToBeInvited = askToBeInvited;
    firstJoin = new FirstJoin(env, managers, group, askToBeInvited);
  }

  /** Until it reports, nothing else would show this node that a connection has died silently. */
  void insist() {
    env.schedule(
        REGISTER_PATIENCE_NANOS + group.spreadNanos(),
        () -> {
          if (!feed.isRegistered()) {
            group.reach().checkWhileWaiting(group.hasLeader() ? 0 : REGISTER_PATIENCE_NANOS);
            askToBeInvited.run();
            insist();
          }
        });
  }

  void onInvite(ManagerLink link, ReportMessage.Invite invite) {
    if (log.cluster() == 0 && !firstJoin.mayJoin(invite.cluster())) {
      return;
    }
    if (log.cluster() == 0 || (log.cluster() == invite.cluster() && log.epoch() < link.epoch())) {
      log.join(invite.cluster(), link.epoch(), () -> register(link, invite));
    } else {
      register(link, invite);
    }
  }

  private void register(ManagerLink link, ReportMessage.Invite invite) {
    switchboard.identify(log.cluster(), log.self());
    if (invite.cluster() != log.cluster()) {
      // That manager had no cluster yet when it greeted us, or its handshake would have said so.
      onForeignCluster(link);
      return;
    }

    // A boot that registers again, with rebuilt managers, has already answered for its losses.
    link.send(
        new ReportMessage.Register(
            invite.registeredBoot(),
            feed.isRegistered(),
            identity.rack(),
            identity.address(),
            identity.schema(),
            log.mark(),
            log.earlierBoots(),
            !feed.isRegistered() && log.lostUnknownPartitions(),
            log.provenBoots(),
            !feed.isRegistered() && log.isBehindProof(),
            node.heldPartitions(),
            node.damagedPartitions(),
            node.damagedPartitions().stream()
                .filter(each -> log.partition(each).endBeforeDamage() != null)
                .toList(),
            inStreams(),
            identity.takesStreams(),
            env.machineSigns()));
  }

  private @Nullable PartitionRanges inStreams() {
    Stream<PartitionRanges> noted =
        log.partitions().stream()
            .map(number -> log.partition(number).note())
            .filter(note -> StoredConfig.isOfStream(note) && !StoredConfig.hasEnded(note))
            .map(note -> StoredConfig.fromBytes(note).config().partitions());
    return PartitionRanges.union(Stream.concat(noted, state.regrouper().held()));
  }

  /** A registered node goes on serving, since its own managers may yet return. */
  private void onForeignCluster(ManagerLink link) {
    if (!feed.isRegistered()) {
      env.halt(
          "the manager at " + link.address + " belongs to another cluster than this directory");
    }
    link.dial();
  }
}
