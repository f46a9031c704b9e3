package dev.understudy.workload.load;

import dev.understudy.client.Client;
import dev.understudy.env.Environment;
import dev.understudy.workload.history.RequestLog;
import dev.understudy.workload.scenario.Burst;
import dev.understudy.workload.scenario.Traffic;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.PrimitiveIterator;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;

/**
 * One client's share of a load. Call each phase on the client's loop, in order, and only once every
 * client has finished the one before. No phase waits for ever.
 */
public final class LoadDriver {
  /** How long open requests are waited for at the end of a phase. */
  public static final long PATIENCE_NANOS = 30_000_000_000L;

  static final long MAX_OPEN_BYTES = 128 << 20;

  final Caller caller;
  private final List<RequestLog> logs = new ArrayList<>();
  private final Load load;
  private final Traffic traffic;
  private final int index;
  private final Environment env;
  private final Client client;
  private final LongSupplier clock;
  private final RandomGenerator random;
  private final RealCalls realCalls;

  LoadDriver(
      Load load,
      int index,
      Environment env,
      Client client,
      LongSupplier clock,
      RandomGenerator random) {
    this.load = load;
    this.traffic = load.scenario.workload();
    this.index = index;
    this.env = env;
    this.client = client;
    this.clock = clock;
    this.random = random;
    caller =
        new Caller(
            load,
            load.part.global(index),
            client,
            clock,
            new Draw(load, random),
            load.sharedOn(env));
    logs.add(caller.log);
    Application<Object> application = load.application();
    caller.actors = application == null ? null : new Actors(application, load, caller, env);
    realCalls = new RealCalls(load, index, caller);
  }

  List<RequestLog> logs() {
    return logs;
  }

  /**
   * For a cluster that may hold data already: one client does this before all else. Unless the
   * users are known to be empty, the load takes fresh ones, {@code u0.N} for {@code u0}.
   */
  public void claimUsers(Runnable done) {
    new UserClaim(env, client, load, caller.draw, done).start();
  }

  /** Preloads with a few requests open, a message to each user in turn. */
  public void preload(Runnable done) {
    preload(index, FixedWork.Pace.GENTLE, 1, (user, count) -> fill(user), done);
  }

  /** The same, and then prepares an application's users for those clients, which start late. */
  public void preloadAlsoFor(List<Integer> absent, Runnable done) {
    if (absent.isEmpty() || caller.actors == null) {
      preload(done);
    } else {
      Runnable next = () -> preloadAlsoFor(absent.subList(1, absent.size()), done);
      preload(absent.get(0), FixedWork.Pace.GENTLE, 1, (user, count) -> fill(user), next);
    }
  }

  /** Preloads as fast as the cluster allows. */
  public void preloadInBulk(Runnable done) {
    if (load.workload instanceof InboxWorkload) {
      FillRuns runs = new FillRuns(load, caller, load.sharedOn(env).chunks());
      logs.add(runs.log);
      preload(
          index,
          FixedWork.Pace.BULK,
          FillRuns.LONGEST_RUN,
          (user, count) -> runs.send(user, count, clock.getAsLong()),
          done);
    } else {
      preload(index, FixedWork.Pace.BULK, 1, (user, count) -> fill(user), done);
    }
  }

  private interface Filler {
    void send(int user, int count);
  }

  private void fill(int user) {
    if (caller.actors == null) {
      caller.send(load.filler, user, Long.MIN_VALUE);
    } else {
      caller.actors.prepare(user);
    }
  }

  /** Goes round one client's users, with so many messages to each in a round. */
  private void preload(
      int client, FixedWork.Pace pace, int perRound, Filler filler, Runnable done) {
    long users = (load.users - client + load.clients() - 1L) / load.clients();
    long rounds = caller.actors != null ? 1 : (traffic.preload() + perRound - 1L) / perRound;
    PrimitiveIterator.OfLong turns = LongStream.range(0, users * rounds).iterator();
    new FixedWork(
            env,
            caller,
            clock,
            pace,
            () -> {
              if (!turns.hasNext()) {
                return false;
              }
              long turn = turns.nextLong();
              filler.send(
                  (int) (turn % users * load.clients() + client),
                  (int) Math.min(perRound, traffic.preload() - turn / users * perRound));
              return true;
            },
            done)
        .start();
  }

  /** Runs the warm-up from that time on the common clock, then the duration, then the drain. */
  public void run(long warmupStartNanos, Runnable done) {
    run(traffic, warmupStartNanos, done);
  }

  /** The same with another rate or duration. What an earlier round measured is forgotten. */
  public void run(Traffic round, long warmupStartNanos, Runnable done) {
    long zero = warmupStartNanos + round.warmupNanos();
    long end = zero + round.durationNanos();
    load.lastRound = round;
    // A client that starts again after a fault does not make up for the time that it was down.
    long from = Math.max(warmupStartNanos, clock.getAsLong());
    caller.meter.measure(zero, end);
    if (caller.actors != null) {
      caller.actors.serve(index % load.users);
    }
    List<Arrivals> streams = new ArrayList<>();
    streams.add(
        new Arrivals(
            random,
            load.rateOf(round) / load.clients(),
            from,
            end,
            () -> load.mix.draw(random),
            () -> load.zipf.draw(random)));
    for (Burst burst : load.scenario.bursts()) {
      int users = load.part.share(burst.users());
      long start = zero + burst.atNanos();
      streams.add(
          new Arrivals(
              random,
              burst.rate() * users / burst.users() / load.clients(),
              Math.max(from, start),
              Math.min(end, start + burst.forNanos()),
              () -> load.filler,
              () -> random.nextInt(users)));
    }
    realCalls.schedule(env, clock.getAsLong(), zero, end);
    Runnable ended =
        () -> {
          client.setTimeoutNanos(Long.MAX_VALUE);
          done.run();
        };
    TimedRun run = new TimedRun(env, caller, clock, streams, end, ended);
    if (round.timeoutNanos() > 0) {
      client.setTimeoutNanos(round.timeoutNanos());
      run.leaveLimitsToClient();
    }
    run.keepOpen(
        new Part(index + 1, load.clients()).share(load.part.share(round.inFlight())),
        now -> caller.send(load.mix.draw(random), load.zipf.draw(random), now));
    run.start(from);
  }

  /** Reads back this client's share of all the users that were written. */
  public void readBack(Runnable done) {
    readBack(FixedWork.Pace.GENTLE, done);
  }

  /** The same, as fast as the cluster allows. */
  public void readBackInBulk(Runnable done) {
    readBack(FixedWork.Pace.BULK, done);
  }

  private void readBack(FixedWork.Pace pace, Runnable done) {
    Iterator<Integer> users = load.written.share(index, load.clients());
    Iterator<String> realKeys = realCalls.keys();
    new FixedWork(
            env,
            caller,
            clock,
            pace,
            () -> {
              if (realKeys.hasNext()) {
                caller.readBack(load.workload.readBack(caller.draw.of(realKeys.next())), 0);
                return true;
              } else if (!users.hasNext()) {
                return false;
              }
              int user = users.next();
              caller.readBack(load.workload.readBack(caller.draw.of(user)), user);
              return true;
            },
            done)
        .start();
  }

  /** Has the first client make an application's check, after the read-back. */
  public void check(Runnable done) {
    Actors actors = caller.actors;
    if (actors == null || index > 0) {
      done.run();
      return;
    }
    actors.check();
    new FixedWork(env, caller, clock, FixedWork.Pace.GENTLE, () -> false, done).start();
  }

  /** Kills an application's actors, as the death of this client's process would. */
  public void killActors() {
    if (caller.actors != null) {
      caller.actors.kill();
    }
  }

  /** It is that of all the clients on this one's loop. */
  public Meter meter() {
    return caller.meter;
  }
}
