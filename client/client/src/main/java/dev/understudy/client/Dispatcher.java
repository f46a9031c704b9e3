package dev.understudy.client;

import dev.understudy.env.Environment;
import dev.understudy.protocol.CallMessage;
import dev.understudy.protocol.Condition;
import dev.understudy.protocol.PartitionRanges;
import dev.understudy.protocol.Partitioning;
import dev.understudy.protocol.Write;
import dev.understudy.protocol.routes.Directory;
import dev.understudy.protocol.routes.RoutePage;
import dev.understudy.protocol.routes.Routes;
import dev.understudy.protocol.wire.Switchboard;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Carries open calls to their outcome: it sends them, takes the answers, and tries again. One timer
 * serves all of them, and runs only while a lane waits.
 */
final class Dispatcher implements NodeConnection.Listener {

  private static final int MAX_REISSUES = 3;

  private static final String BEHIND_FAILURE = "an earlier call on this key failed";

  /** A lambda that a failover first made would keep its calls waiting. */
  private static final Comparator<Lane> OLDEST_FIRST =
      Comparator.comparingLong(Lane::waitingSinceNanos);

  final TimeSurvey survey;
  final TimePoll poll;
  final DeferredOutcomes deferredOutcomes;
  final Shedder shedder;
  LongConsumer overloadListener = nanos -> {};
  Consumer<String> moveListener = address -> {};

  private final Environment env;
  private final ClientSettings settings;
  private final Switchboard switchboard;
  private final Routes routes;
  private final Directory directory;
  private final ClusterClock clock;
  private final NodeConnections links;
  private final LaneRouter laneRouter;
  private final OverdueLanes sweeper;
  private final OpenCalls calls = new OpenCalls();
  private final Int2ObjectHashMap<Lane> lanes = new Int2ObjectHashMap<>();
  private HeldResults heldResults;
  private long openBytes;
  private boolean ticking;
  private boolean closed;

  Dispatcher(
      Environment env,
      Switchboard switchboard,
      ClientSettings settings,
      Routes routes,
      Directory directory,
      ClusterClock clock) {
    this.env = env;
    this.settings = settings;
    this.switchboard = switchboard;
    this.routes = routes;
    this.directory = directory;
    this.clock = clock;
    deferredOutcomes = new DeferredOutcomes(env);
    heldResults = new HeldResults(env);
    links = new NodeConnections(env, switchboard, routes, clock, settings.maxConnections(), this);
    shedder = new Shedder(settings, routes, links, lanes::get, call -> drop(call, Shedder.REASON));
    laneRouter = new LaneRouter(routes, links, directory);
    sweeper = new OverdueLanes(lanes, links, shedder);
    poll = new TimePoll(env, links, clock);
    survey = new TimeSurvey(env, routes, links, directory);
  }

  /** Why a call cannot start, or null if it can. */
  @Nullable String objection(
      int commandBytes, Chain.@Nullable Member chained, long madeNanos, long now) {
    if (closed) {
      return "the client is closed";
    } else if (commandBytes > Write.MAX_COMMAND_BYTES) {
      return "the call is longer than " + Write.MAX_COMMAND_BYTES + " bytes";
    } else if (chained != null && chained.isBehindFailure()) {
      return BEHIND_FAILURE;
    } else if (calls.size() + heldResults.size() >= settings.maxOpenCalls()
        || openBytes >= settings.maxOpenBytes()) {
      return "the client has too many open calls";
    } else if (now > shedder.deadlineOf(madeNanos)) {
      return "timed out in the client, which is overloaded";
    }
    return null;
  }

  Lane lane(int partition) {
    return lanes.computeIfAbsent(partition, (int absent) -> new Lane(absent, sweeper.agenda));
  }

  void start(Call call) {
    long now = call.startedNanos;
    Lane lane = call.lane;
    links.recentNanos = now;
    links.pace.onCall();
    env.onCall();
    call.deadlineNanos = shedder.deadlineOf(call.madeNanos);
    calls.add(call);
    openBytes += call.command.length;
    lane.add(call);
    NodeConnection link = laneRouter.aim(lane, now);
    if (link != null && clock.takeTurnToSample(now)) {
      link.send(new CallMessage.Ping());
    }
    boolean passes = (call.id == null && lane.letsReadsPass()) || lane.letsPass(call.keyHash);
    boolean isQuiet = false;
    if (link != null && passes) {
      lane.send(call, link, now);
    } else if (link != null
        && lane.isNew()
        && call.deadlineNanos - now > 2 * QuietLanes.LONGEST_NANOS
        && link.outbox.tryTakeAtOnce(now)) {
      lane.sendQuietly(call, link, now);
      isQuiet = lane.isQuiet();
    } else if (link != null) {
      if (call.chained == null || call.chained.isNext()) {
        link.outbox.giveUps.onStarted(call, now);
      }
      offer(lane, link, now);
    }
    if (lane.doubtsRoute && lane.nextLocateNanos == 0) {
      laneRouter.seek(lane, now);
    }
    // A call that joins a lane's wait for its turn changes nothing that a tick looks at.
    if ((lane.turn == null && !isQuiet) || lane.doubtsRoute) {
      sweeper.agenda.wake(lane);
    }
    if (!ticking) {
      ticking = true;
      env.schedule(links.pace.tickNanos(), this::onTick);
    }
  }

  boolean refreshRoute(int partition) {
    return !closed && laneRouter.refresh(partition, env.nanos());
  }

  private void onTick() {
    long now = env.nanos();
    links.recentNanos = now;
    links.rotate(now);
    List<Lane> troubled = sweeper.sweep(now);
    shedder.onTick(calls.size(), openBytes, now);
    links.pace.onTroubledLanes(troubled.size(), now);
    links.onOpenCalls(calls.size());
    for (Lane lane : troubled) {
      while (sweeper.isOutOfTime(lane, now)) {
        Call oldest = lane.oldest();
        if (renewTime(oldest)) {
          continue;
        }
        if (oldest.link != null) {
          oldest.link.outbox.onTimedOut();
        }
        giveUp(oldest, onTimeout(lane));
      }
      Call write = lane.oldestWrite();
      if (write != null) {
        resendIfForgotten(write, now);
      }
      if (lane.isWaiting(now) && !closed) {
        advance(lane, now);
      }
    }
    ticking = !lanes.isEmpty();
    if (ticking) {
      env.schedule(links.pace.tickNanos(), this::onTick);
    } else {
      links.pace.onTroubledLanes(0, now);
    }
  }

  /** Returns whether its caller has let its time begin anew. */
  private boolean renewTime(Call call) {
    long fromNanos = call.callback.timeCountsFromNanos();
    if (fromNanos <= call.madeNanos) {
      return false;
    }
    call.madeNanos = fromNanos;
    call.deadlineNanos = shedder.deadlineOf(fromNanos);
    return true;
  }

  private void offer(Lane lane, NodeConnection link, long now) {
    link.outbox.offer(lane, now);
    links.sendSoon(link);
  }

  private void resendIfForgotten(Call oldest, long now) {
    Lane lane = oldest.lane;
    NodeConnection link = oldest.link;
    // A link that is leaving would send nothing again, and close before the answer came.
    if (link != null
        && !link.isLeaving()
        && now - oldest.sentNanos >= links.pace.beyondUsual(CallMessage.RESEND_NANOS)
        && link.isDrained()
        && !link.mayBeBehindLargeMessages(oldest, lane.relayed, now)) {
      env.reached("client resends an unanswered call");
      lane.relayChoice++;
      lane.recallWrites();
    }
  }

  /** Sends what can be sent, and looks for a better route if there is reason to. */
  private void advance(Lane lane, long now) {
    NodeConnection link = laneRouter.aim(lane, now);
    if (link != null) {
      offer(lane, link, now);
    }
    if (sweeper.needsSearch(lane, now)) {
      laneRouter.seek(lane, now);
    }
  }

  @Override
  public void onMessage(NodeConnection link, CallMessage message) {
    if (message instanceof CallMessage.Response response) {
      onResponse(link, response);
    } else if (message instanceof CallMessage.Hold hold) {
      onHold(hold);
    } else if (message instanceof CallMessage.Located answer) {
      onLocated(answer, false);
    } else if (message instanceof CallMessage.StreamLocated answer) {
      onLocated(answer);
    } else if (message instanceof CallMessage.Suspected hint) {
      onSuspected(links.existing(hint.node()));
    } else if (message instanceof CallMessage.Pong pong) {
      clock.onNodeTime(pong.clusterWallMillis(), env.nanos());
      survey.onTimeFrom(link);
      poll.onTimeFrom(link, pong.clusterWallMillis());
    } else if (message instanceof CallMessage.EarlierTime time) {
      poll.onTimeFrom(link, time.wallMillis());
    } else if (message instanceof CallMessage.Bearings bearings) {
      switchboard.onHeardLevel(bearings.level());
      directory.learnManagers(bearings.managers());
    }
  }

  private void onHold(CallMessage.Hold hold) {
    Call call = calls.get(Call.serialOf(hold.tag()));
    if (call != null) {
      call.holdMillis = Math.max(call.holdMillis, hold.millis());
    }
  }

  private void onResponse(NodeConnection link, CallMessage.Response response) {
    Call call = calls.get(Call.serialOf(response.tag()));
    if (call == null) {
      return;
    }
    links.sendSoon(link);
    Lane lane = call.lane;
    if (response.status() == CallMessage.Status.OK) {
      lane.onSuccess(call, links.recentNanos);
      long tookNanos = links.recentNanos - call.sentNanos;
      links.pace.onAnswered(tookNanos);
      if (!call.callback.isWanted()) {
        link.outbox.giveUps.onGivenUp(call, links.recentNanos);
      }
      link.outbox.onAnswered(
          tookNanos, call.id != null, shedder.patienceNanos(links.recentNanos), links.recentNanos);
      call.keepResultIfWanted(response.body().length);
      if (call.holdMillis > 0) {
        forget(call, Outcome.OK);
        heldResults.add(call, response.body());
      } else {
        finish(call, Outcome.OK, response.body());
      }
      if (lane.hasUnsent() && lane.turn == null) {
        advance(lane, env.nanos());
      }
      return;
    }
    if (response.status() != CallMessage.Status.UNCERTAIN) {
      call.doubts--;
    }
    if (call.link == link && call.tag() == response.tag()) {
      onFailure(call, link, response);
    }
  }

  private void onFailure(Call call, NodeConnection link, CallMessage.Response response) {
    Lane lane = call.lane;
    if (call.chained != null && call.chained.isBehindFailure()) {
      giveUp(call, BEHIND_FAILURE);
      return;
    }
    switch (response.status()) {
      case INVALID -> giveUp(call, new String(response.body(), StandardCharsets.UTF_8));
      case EXPIRED -> {
        if (Condition.saysEarly(response.body())) {
          onEarly(call);
        } else {
          onExpired(call, link, response.body());
        }
      }
      case OVERLOADED -> {
        overloadListener.accept(env.nanos() - call.sentNanos);
        // The link's window does not hold a stalled lane back, so it needs a pause of its own.
        if (response.isCrowded() && !lane.isStalled()) {
          onCrowded(call, link);
        } else if (response.movedTo() != null) {
          moveListener.accept(response.movedTo());
          retry(call, false, "it has moved to " + response.movedTo());
        } else {
          retry(call, true, "it is overloaded");
        }
      }
      default -> {
        lane.onMisdirected(env.nanos());
        retry(call, false, "it has no serving primary");
      }
    }
  }

  /** The partition is not at fault, so its calls keep their place and the whole link slows down. */
  private void onCrowded(Call call, NodeConnection link) {
    Lane lane = call.lane;
    lane.trouble = "its node is overloaded";
    lane.hold(call);
    link.outbox.onCrowded();
    offer(lane, link, links.recentNanos);
  }

  private void retry(Call call, boolean overloaded, String trouble) {
    Lane lane = call.lane;
    long now = env.nanos();
    lane.trouble = trouble;
    lane.backOff(overloaded, now, links.pace, env.random());
    lane.hold(call);
    if (lane.doubtsRoute && now >= lane.nextLocateNanos) {
      laneRouter.seek(lane, now);
    }
  }

  private void onEarly(Call call) {
    call.lane.onSuccess(call, links.recentNanos);
    Objects.requireNonNull(call.chained).onSettled();
    call.callback.onEarly();
    giveUp(call, "the write that it must follow has not run");
  }

  /** A write that is known never to have been applied can safely take a later time of issue. */
  private void onExpired(Call call, NodeConnection link, byte[] horizon) {
    long horizonMillis = horizon.length >= Long.BYTES ? ByteBuffer.wrap(horizon).getLong() : 0;
    clock.onHorizon(horizonMillis, env.nanos());
    // The partition has committed this answer like any other.
    call.lane.onSuccess(call, links.recentNanos);
    if (call.explicit || call.doubts > 0 || call.reissues == MAX_REISSUES) {
      call.doubts += call.explicit ? 1 : 0;
      long aheadSeconds = (horizonMillis - clock.millis(env.nanos())) / 1000;
      String cause =
          ": the clocks have been put back, and the partition takes ids dated now again in %d s";
      if (call.explicit && call.chained != null) {
        call.chained.onSettled();
      }
      call.callback.onExpired();
      giveUp(
          call,
          "the request id has expired" + (aheadSeconds > 0 ? cause.formatted(aheadSeconds) : ""));
      return;
    }
    env.reached("client reissues an expired id");
    if (call.reissues > 0 && horizonMillis >= clock.millis(env.nanos())) {
      // A fresh reading did not help: the clocks were ahead once, and the horizon still is.
      env.reached("client reissues an id beyond the horizon");
      call.reissues++;
      call.redate(horizonMillis + 1);
      call.lane.hold(call);
      advance(call.lane, env.nanos());
      return;
    }
    if (call.reissues++ == 0) {
      clock.distrust();
    }
    call.redate(clock.millis(env.nanos()));
    link.send(new CallMessage.Ping());
    retry(call, false, "the request id has expired");
  }

  /** Returns whether the answer was news. */
  boolean onLocated(CallMessage.Located answer, boolean fromManager) {
    boolean news = routes.learn(answer, fromManager);
    if (news && routes.wantsReload(answer.partition())) {
      directory.wantPage(RoutePage.pageOf(answer.partition()));
    }
    if (news) {
      survey.onRoute(answer.partition());
    }
    Lane lane = lanes.get(answer.partition());
    if (lane != null && (news || !fromManager)) {
      onAnswer(lane, news, answer.route() == null);
    }
    return news;
  }

  private void onLocated(CallMessage.StreamLocated answer) {
    boolean news = routes.learn(answer);
    PartitionRanges partitions = answer.partitions();
    if (news) {
      survey.onRoutes(partitions);
    }
    List<Lane> affected = new ArrayList<>();
    if (lanes.size() < partitions.size()) {
      for (Lane lane : lanes.values()) {
        if (partitions.contains(lane.partition)) {
          affected.add(lane);
        }
      }
    } else {
      for (int at = 0; at < partitions.size(); at++) {
        Lane lane = lanes.get(partitions.at(at));
        if (lane != null) {
          affected.add(lane);
        }
      }
    }
    // Each is sent at once, and the node runs them in that order.
    affected.sort(OLDEST_FIRST);
    for (Lane lane : affected) {
      onAnswer(lane, news, false);
    }
  }

  private void onAnswer(Lane lane, boolean news, boolean clueless) {
    if (lane.isEmpty() && !lane.hasTimedOut()) {
      return;
    } else if (!news) {
      laneRouter.onNoNews(lane, clueless);
      return;
    }
    lane.onNewRoute();
    sweeper.agenda.wake(lane);
    if (!lane.isEmpty()) {
      advance(lane, env.nanos());
    }
  }

  @Override
  public void onLost(NodeConnection link, boolean undelivered, String reason) {
    if (link.isIdle()) {
      return;
    }
    List<Lane> affected = lanesAt(link);
    for (Lane lane : affected) {
      lane.recall(undelivered);
      lane.trouble = reason;
      lane.doubtsRoute = true;
    }
    // Seeking can lose further links, and a chain of thousands would overflow the stack.
    env.atEndOfTurn(
        () ->
            affected.stream()
                .filter(lane -> !lane.isEmpty())
                .forEach(lane -> laneRouter.seek(lane, env.nanos())));
  }

  private List<Lane> lanesAt(NodeConnection link) {
    return lanes.values().stream().filter(lane -> lane.target == link && !lane.isEmpty()).toList();
  }

  /** Its calls stay where they are, since the complaint may be wrong. */
  private void onSuspected(@Nullable NodeConnection link) {
    if (link != null && !link.isSuspected()) {
      link.onSuspected();
      for (Lane lane : lanesAt(link)) {
        lane.doubtsRoute = true;
        sweeper.agenda.wake(lane);
        laneRouter.seek(lane, env.nanos());
      }
    }
  }

  private void giveUp(Call call, String reason) {
    if (call.link != null) {
      links.sendSoon(call.link);
    }
    finish(call, call.outcomeWithoutAnswer(), reason.getBytes(StandardCharsets.UTF_8));
  }

  @Override
  public boolean isWorthSending(Call call, long now) {
    Lane lane = call.lane;
    renewTime(call);
    if (now > call.deadlineNanos && lane.waitsForTurn(now)) {
      shedder.shed(call, now);
    } else if (now > call.deadlineNanos) {
      drop(call, onTimeout(lane));
    } else if (call.chained != null && call.chained.isBehindFailure()) {
      drop(call, BEHIND_FAILURE);
    } else if (!call.callback.isWanted()) {
      Objects.requireNonNull(lane.target).outbox.giveUps.onGivenUp(call, now);
      drop(call, "its caller has gone");
    } else {
      redateIfStale(call, now);
      return true;
    }
    return false;
  }

  /** An expired write is replicated like any other, so a long backlog would be carried twice. */
  private void redateIfStale(Call call, long now) {
    RequestId old = call.id;
    if (old != null
        && clock.isStale(old.issuedMillis(), now)
        && !call.explicit
        && call.doubts == 0) {
      env.reached("client dates a waiting write afresh");
      call.redate(clock.millis(now));
    }
  }

  /** Returns the reason for the caller. */
  private String onTimeout(Lane lane) {
    lane.onTimeout();
    String cause = routes.route(lane.partition) == null ? directory.problem() : lane.trouble;
    return "timed out at partition " + lane.partition + ": " + cause;
  }

  /** Gives up a call that waits to be sent. Its caller hears of it later. */
  private void drop(Call call, String reason) {
    Outcome outcome = call.outcomeWithoutAnswer();
    forget(call, outcome);
    deferredOutcomes.add(call.callback, outcome, reason.getBytes(StandardCharsets.UTF_8));
  }

  private void finish(Call call, Outcome outcome, byte[] body) {
    forget(call, outcome);
    call.callback.onDone(outcome, body);
  }

  private void forget(Call call, Outcome outcome) {
    calls.remove(call.serial);
    openBytes -= call.command.length;
    boolean wasQuiet = call.lane.isQuiet();
    call.lane.remove(call);
    if (call.lane.isEmpty() && (wasQuiet || !call.lane.isCalm()) && !call.lane.hasTimedOut()) {
      lanes.remove(call.lane.partition);
    }
    if (call.chained != null) {
      call.chained.onDone(outcome);
    }
  }

  /**
   * Gives its open calls to the dispatcher of the cluster that has taken over, and ends. An attempt
   * without an answer stays in doubt. A call without a key keeps its partition's number.
   */
  void handOver(Dispatcher next) {
    List<Call> open = new ArrayList<>();
    for (Lane lane : lanes.values()) {
      while (!lane.isEmpty()) {
        open.add(lane.oldest());
        lane.remove(lane.oldest());
      }
    }
    lanes.clear();
    next.heldResults = heldResults;
    heldResults = new HeldResults(env);
    close();
    next.overloadListener = overloadListener;
    next.shedder.takeRulesOf(shedder);
    open.sort(Comparator.comparingLong(call -> call.serial));
    for (Call call : open) {
      call.lane =
          next.lane(
              call.key == null
                  ? call.lane.partition
                  : Partitioning.partitionOf(call.key, next.routes.partitions()));
      call.startedNanos = env.nanos();
      next.start(call);
    }
  }

  void close() {
    closed = true;
    survey.stop();
    links.close();
    for (Lane lane : List.copyOf(lanes.values())) {
      while (!lane.isEmpty()) {
        giveUp(lane.oldest(), "the client was closed");
      }
    }
    heldResults.giveUp("the client was closed");
  }
}
