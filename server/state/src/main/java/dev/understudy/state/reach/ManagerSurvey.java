package dev.understudy.state.reach;

import dev.understudy.env.Address;
import dev.understudy.env.Environment;
import dev.understudy.env.Timer;
import dev.understudy.protocol.CallMessage;
import dev.understudy.protocol.wire.Channel;
import dev.understudy.protocol.wire.Hello;
import dev.understudy.protocol.wire.Levels;
import dev.understudy.protocol.wire.Switchboard;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps asking a cluster's nodes where its managers are, as a client does, so that it stays in
 * touch while all machines are replaced.
 */
final class ManagerSurvey implements Channel.Handler<CallMessage> {
  private static final long PERIOD_NANOS = 4_000_000_000L;

  private final Environment env;
  private final Switchboard switchboard;
  private final MemberLocations memberLocations;
  private final int partitions;
  private Timer timer;
  private int partition;

  /** Null unless an answer is due. */
  private @Nullable Channel<CallMessage> channel;

  ManagerSurvey(
      Environment env, Switchboard switchboard, MemberLocations memberLocations, int partitions) {
    this.env = env;
    this.switchboard = switchboard;
    this.memberLocations = memberLocations;
    this.partitions = partitions;
    timer = env.schedule(PERIOD_NANOS, this::ask);
  }

  /** Another node each time, since one that was removed may go on answering what it last knew. */
  private void ask() {
    timer = env.schedule(PERIOD_NANOS, this::ask);
    hangUp();
    List<Address> members = memberLocations.known(partition);
    if (!members.isEmpty()) {
      Address node = members.get(env.random().nextInt(members.size()));
      channel = switchboard.connect(node, Hello.Purpose.CALLS, CallMessage.CODEC, this);
    }
    partition = env.random().nextInt(partitions);
    memberLocations.doubt(partition);
  }

  @Override
  public void onOpen(Channel<CallMessage> opened, Hello hello) {
    if (hello.levels().built() >= Levels.SECOND) {
      opened.send(new CallMessage.AskBearings());
    } else {
      hangUp();
    }
  }

  @Override
  public void onMessage(Channel<CallMessage> from, CallMessage message) {
    if (message instanceof CallMessage.Bearings bearings) {
      memberLocations.onManagers(bearings.managers());
      hangUp();
    }
  }

  @Override
  public void onClosed(Channel<CallMessage> closed, Channel.Ending ending, String reason) {
    channel = null;
  }

  private void hangUp() {
    if (channel != null) {
      channel.close();
      channel = null;
    }
  }

  void close() {
    timer.cancel();
    hangUp();
  }
}
