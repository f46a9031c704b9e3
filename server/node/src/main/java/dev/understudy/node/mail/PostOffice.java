package dev.understudy.node.mail;

import dev.understudy.env.Address;
import dev.understudy.env.Environment;
import dev.understudy.env.Slots;
import dev.understudy.node.link.NodeClock;
import dev.understudy.node.link.NodeParts;
import dev.understudy.node.replica.Replicas;
import dev.understudy.node.replica.due.PrimaryTerm;
import dev.understudy.node.replica.due.SystemWork;
import dev.understudy.protocol.CallMessage;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.PartitionRanges;
import dev.understudy.protocol.wire.Switchboard;
import dev.understudy.state.mail.BlockedKeys;
import dev.understudy.state.mail.Parcel;
import dev.understudy.state.mail.Stamp;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/** What the primaries of one loop share to send and take messages between keys. */
public final class PostOffice {
  /** Longer than a commit takes, and shorter than a failover. */
  private static final long PATIENCE_NANOS = 200_000_000;

  /** A pause, or the patience with a node that may have died long ago. */
  private static final long BRIEF_NANOS = 30_000_000;

  private static final int PARCEL_OVERHEAD_BYTES = 128;

  final Environment env;
  final Searches searches;
  final BlockedKeys blockedKeys;
  final LoopBacklog backlog;
  final Switchboard switchboard;

  // The items of all partitions' queues, so that no partition is given references to new objects.
  final Slots<MailSender.Awaited> awaited = new Slots<>();
  final Slots<MailSender.Taken> taken = new Slots<>();
  final Slots<Recipient.Arrival> arrivals = new Slots<>();
  final Slots<Recipient.Logged> logged = new Slots<>();

  /** Counts repeats too. */
  long delivered;

  long waitingMessages;

  private final NodeClock clock;
  private final Replicas replicas;
  private final int self;
  private final PartitionLocations partitionLocations;
  private final MessageRouter messageRouter;
  private final Map<Integer, Desk> desks = new HashMap<>();

  // Each is in the order in which its streams began to wait.
  private final Set<OutStream> waitingLong = new LinkedHashSet<>();
  private final Set<OutStream> waitingBriefly = new LinkedHashSet<>();

  /** When each node last answered. */
  private final Long2LongHashMap heardNanos = new Long2LongHashMap(Long.MIN_VALUE);

  private boolean haveRoutesChanged;

  private long heldBytes;

  public PostOffice(NodeParts parts, Replicas replicas, Address own, int partitions) {
    this.replicas = replicas;
    env = parts.env();
    clock = parts.clock();
    blockedKeys = parts.state().blockedKeys();
    backlog = new LoopBacklog(blockedKeys, partitions);
    switchboard = parts.switchboard();
    self = parts.log().self().node();
    partitionLocations = new PartitionLocations(parts, own, partitions, this::onNewRoutes);
    messageRouter = new MessageRouter(parts, partitionLocations, this::onMessage);
    searches = new Searches(env, partitionLocations, messageRouter);
    replicas.addWork(Desk::new);
  }

  /** This node has been given another route for a partition, or for a stream. */
  public void onRouteChanged(int number) {
    CallMessage.StreamLocated stream = streamOf(number);
    if (stream != null) {
      partitionLocations.learn(stream);
    } else if (replicas.configOf(number) != null) {
      partitionLocations.learn(replicas.located(number));
    }
  }

  private CallMessage.@Nullable StreamLocated streamOf(int partition) {
    Config config = replicas.configOf(partition);
    return config == null || config.stream() == null
        ? null
        : new CallMessage.StreamLocated(config, replicas.addressesOf(config.nodes()));
  }

  private void onNewRoutes(PartitionRanges partitions) {
    searches.onNewRoutes(partitions);
    if (!haveRoutesChanged) {
      haveRoutesChanged = true;
      env.atEndOfTurn(this::stopWaitingForTheDeposed);
    }
  }

  private void stopWaitingForTheDeposed() {
    haveRoutesChanged = false;
    Stream.concat(waitingLong.stream(), waitingBriefly.stream())
        .filter(stream -> stream.node != primaryOf(stream.target))
        .toList()
        .forEach(OutStream::goOn);
  }

  int primaryOf(int partition) {
    return partitionLocations.primaryOf(partition);
  }

  void onHeard(int node) {
    heardNanos.put(node, clock.turnNanos());
  }

  boolean hasJustHeard(int node) {
    return heardNanos.get(node) > clock.turnNanos() - PATIENCE_NANOS;
  }

  public void onTick() {
    messageRouter.onTick();
    blockedKeys.expire(clock.turnNanos());
    backlog.onTick(clock.turnNanos() / 1_000_000);
    expire(waitingLong, PATIENCE_NANOS);
    expire(waitingBriefly, BRIEF_NANOS);
  }

  private void expire(Set<OutStream> waiting, long nanos) {
    while (!waiting.isEmpty() && clock.turnNanos() - waiting.iterator().next().sinceNanos > nanos) {
      waiting.iterator().next().onTimeOut();
    }
  }

  /** How many messages the partitions led here have yet to settle. */
  public long waitingMessages() {
    return waitingMessages;
  }

  public long deliveredMessages() {
    return delivered;
  }

  public int connections() {
    return messageRouter.connections();
  }

  private void onMessage(MailMessage message, MessageRouter.Way back) {
    if (message instanceof MailMessage.Batch batch) {
      replicas.bringIntoUse(batch.target());
      Desk desk = desks.get(batch.target());
      if (desk != null) {
        desk.recipient.onBatch(batch, back);
      } else {
        back.send(
            new MailMessage.Receipt(
                batch.source(), batch.target(), MailMessage.Outcome.ELSEWHERE, Stamp.NONE, 0, 0));
      }
    } else if (message instanceof MailMessage.Receipt receipt) {
      Desk desk = desks.get(receipt.source());
      if (desk != null) {
        desk.sender.onReceipt(receipt);
      }
    } else if (message instanceof MailMessage.Hold hold) {
      blockedKeys.hold(hold.target(), hold.keyHashes(), clock.turnNanos() + hold.nanos());
    } else if (message instanceof MailMessage.Probe probe) {
      int partition = probe.partition();
      CallMessage.StreamLocated stream = streamOf(partition);
      if (stream != null) {
        back.send(new MailMessage.StreamWhereabouts(stream));
      }
      back.send(
          new MailMessage.Whereabouts(
              replicas.located(partition), self, replicas.leads(partition), probe.detour()));
    } else if (message instanceof MailMessage.StreamWhereabouts answer) {
      partitionLocations.learn(answer.located());
    } else if (message instanceof MailMessage.Whereabouts answer) {
      onHeard(answer.node());
      searches.onAnswer(answer);
    }
  }

  void watch(OutStream stream, boolean briefly) {
    stream.sinceNanos = clock.turnNanos();
    (briefly ? waitingBriefly : waitingLong).add(stream);
  }

  void unwatch(OutStream stream) {
    if (!waitingLong.remove(stream)) {
      waitingBriefly.remove(stream);
    }
  }

  static int weightOf(Parcel parcel) {
    return PARCEL_OVERHEAD_BYTES + parcel.value().length;
  }

  void countHeld(int bytes) {
    heldBytes += bytes;
  }

  /** Further parcels wait in the store. */
  boolean hasRoom() {
    return heldBytes < replicas.budget.shareBytes();
  }

  boolean isHalfFull() {
    return heldBytes > replicas.budget.shareBytes() / 2;
  }

  /** One term of a partition that is led here. */
  private final class Desk implements SystemWork {
    final MailSender sender;
    final Recipient recipient;
    private final BlockedKeySenders feeders;
    private final int partition;

    Desk(PrimaryTerm primaryTerm) {
      partition = primaryTerm.partition();
      sender = new MailSender(PostOffice.this, primaryTerm);
      feeders = new BlockedKeySenders(PostOffice.this, partition);
      recipient = new Recipient(PostOffice.this, primaryTerm, feeders);
      desks.put(partition, this);
    }

    @Override
    public void onRan(Entry entry) {
      sender.onRan(entry);
      feeders.onRan(entry);
    }

    @Override
    public void onSystemOutcome(Entry own, long index) {
      recipient.onOutcome(own, index);
    }

    @Override
    public void onApplied(long index) {
      sender.onApplied(index);
      recipient.onApplied(index);
    }

    @Override
    public boolean awaitsTheState() {
      return recipient.awaitsTheState();
    }

    @Override
    public long idleUntilMillis() {
      return sender.isIdle() && recipient.isIdle() && feeders.isIdle() ? NEVER : 0;
    }

    @Override
    public void abandon() {
      desks.remove(partition, this);
      sender.abandon();
      feeders.forget();
      recipient.abandon();
    }
  }
}
