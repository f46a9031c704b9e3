package dev.understudy.manager;

import dev.understudy.env.Address;
import dev.understudy.env.ClusterAddress;
import dev.understudy.env.Environment;
import dev.understudy.env.Timer;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.operations.OperatorMessage;
import dev.understudy.protocol.operations.OperatorMessage.Leaderless;
import dev.understudy.protocol.operations.OperatorMessage.NotLeader;
import dev.understudy.protocol.operations.OperatorMessage.Refused;
import dev.understudy.protocol.operations.OperatorMessage.Reply;
import dev.understudy.protocol.operations.OperatorMessage.Request;
import dev.understudy.protocol.routes.ClusterFinder;
import dev.understudy.protocol.wire.Channel;
import dev.understudy.protocol.wire.Hello;
import dev.understudy.protocol.wire.Switchboard;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * An operator's client. It finds the leading manager and repeats a request until it is answered.
 */
public final class Operator {
  private static final long ATTEMPT_NANOS = OperatorMessage.FRESH_NANOS * 3 / 2;

  /** A recovery waits for the nodes and for several commits, and a repeat would start it again. */
  private static final long RECOVERY_NANOS = 8_000_000_000L;

  /** It may have hundreds of thousands of partitions to ask about and to commit. */
  private static final long RECOVERY_OF_ALL_NANOS = 60_000_000_000L;

  private static final long PAUSE_NANOS = 50_000_000L;

  private final Environment env;
  private final Switchboard switchboard;
  private final List<Address> managers;
  private Address target;
  private int turn;
  private @Nullable ClusterFinder finder;

  public Operator(Environment env, List<Address> managers) {
    this(env, managers, 0);
  }

  /** Talks only to the cluster with that id or, given 0, to the one that the list stands for. */
  public Operator(Environment env, List<Address> managers, long cluster) {
    if (managers.isEmpty()) {
      throw new IllegalArgumentException("no manager's address was given");
    }
    this.env = env;
    this.switchboard = new Switchboard(env, ClusterAddress.idOf(managers, cluster), Member.NOBODY);
    this.managers = List.copyOf(managers);
    this.target = managers.get(0);
  }

  /** Calls back once: with the leader's reply, or with {@link Refused} if none came in time. */
  public void ask(Request request, long timeoutNanos, Consumer<Reply> then) {
    Call call = new Call(request, env.nanos() + timeoutNanos, then);
    call.attempt();
    if (request instanceof OperatorMessage.RecoverAll) {
      call.followTheLead();
    }
  }

  private static long patienceFor(Request request) {
    if (request instanceof OperatorMessage.RecoverAll) {
      return RECOVERY_OF_ALL_NANOS;
    }
    return request instanceof OperatorMessage.Recover ? RECOVERY_NANOS : ATTEMPT_NANOS;
  }

  /** One request. Each attempt has its own connection, so a late reply is never mistaken. */
  private final class Call implements Channel.Handler<OperatorMessage> {
    private final Request request;
    private final long deadlineNanos;
    private final Consumer<Reply> then;
    private Runnable endAttempt = () -> {};
    private Timer timer = () -> {};
    private Address asked = target;
    private boolean reachedFollower;
    private boolean isSent;
    private @Nullable Leaderless leaderless;
    private int leaderlessAnswers;
    private boolean isFinished;
    private @Nullable String lastFailure;

    Call(Request request, long deadlineNanos, Consumer<Reply> then) {
      this.request = request;
      this.deadlineNanos = deadlineNanos;
      this.then = then;
    }

    void attempt() {
      asked = target;
      Channel<OperatorMessage> channel =
          switchboard.connect(asked, Hello.Purpose.OPERATIONS, OperatorMessage.CODEC, this);
      giveUpAfter(
          Math.min(ATTEMPT_NANOS, Math.max(PAUSE_NANOS, deadlineNanos - env.nanos())), channel);
    }

    /** The manager's time for a request began before this, so it ends before the attempt does. */
    @Override
    public void onOpen(Channel<OperatorMessage> channel, Hello hello) {
      if (switchboard.cluster() == 0 && managers.equals(List.of(asked))) {
        switchboard.identify(hello.cluster(), Member.NOBODY);
      }
      // A manager that is in no cluster yet has nothing of another's to show or to change.
      if (hello.cluster() == 0 || hello.cluster() == switchboard.cluster()) {
        channel.send(request);
        isSent = true;
        giveUpAfter(patienceFor(request), channel);
        return;
      }
      endAttempt.run();
      if (finder == null) {
        finder =
            new ClusterFinder(
                env, switchboard, managers, found -> switchboard.identify(found, Member.NOBODY));
      }
      awaitCluster(finder);
    }

    /** A leader that has frozen or lost its power looks like one that is still at work. */
    void followTheLead() {
      Consumer<Reply> onAnswer =
          reply -> {
            if (!isFinished
                && isSent
                && reply instanceof OperatorMessage.History
                && !target.equals(asked)) {
              retry(target, "it no longer leads");
            }
            followTheLead();
          };
      env.schedule(
          ATTEMPT_NANOS,
          () -> {
            if (!isFinished) {
              ask(new OperatorMessage.AskHistory(0, 1), RECOVERY_NANOS, onAnswer);
            }
          });
    }

    private void awaitCluster(ClusterFinder asking) {
      if (switchboard.cluster() != 0) {
        attempt();
      } else if (env.nanos() >= deadlineNanos) {
        finish(new Refused(asking.problem()));
      } else {
        env.schedule(PAUSE_NANOS / 10, () -> awaitCluster(asking));
      }
    }

    private void giveUpAfter(long patience, Channel<OperatorMessage> channel) {
      timer.cancel();
      timer = env.schedule(patience, () -> onSilence(patience));
      endAttempt =
          () -> {
            isSent = false;
            timer.cancel();
            channel.close();
          };
    }

    /** An attempt that the deadline cut short says less than the one before it. */
    private void onSilence(long waitedNanos) {
      if (waitedNanos < ATTEMPT_NANOS && lastFailure != null) {
        fail(lastFailure);
      } else {
        retry(null, "no answer");
      }
    }

    @Override
    public void onMessage(Channel<OperatorMessage> channel, OperatorMessage message) {
      if (message instanceof NotLeader redirect) {
        reachedFollower = true;
        retry(redirect.leader(), "it does not lead");
      } else if (message instanceof Leaderless waiting && leaderlessAnswers++ < managers.size()) {
        // This one may only be cut off from a leader that the others have.
        leaderless = waiting;
        retry(null, "it has no leader");
      } else if (message instanceof Reply reply) {
        finish(reply);
      }
    }

    @Override
    public void onClosed(Channel<OperatorMessage> channel, Channel.Ending ending, String reason) {
      // Once the cluster is known, a rejection may only mean that the address has changed hands.
      if (ending == Channel.Ending.REJECTED && switchboard.cluster() == 0) {
        finish(new Refused(asked + ": " + reason));
      } else {
        retry(null, reason);
      }
    }

    private void retry(@Nullable Address hint, String reason) {
      lastFailure = asked + ": " + reason;
      if (env.nanos() >= deadlineNanos) {
        fail(lastFailure);
        return;
      }
      endAttempt.run();
      if (hint == null) {
        turn = (turn + 1) % managers.size();
      }
      target = hint == null ? managers.get(turn) : hint;
      env.schedule(hint == null ? PAUSE_NANOS : PAUSE_NANOS / 10, this::attempt);
    }

    private void fail(String failure) {
      String summary = reachedFollower ? "no manager leads" : "no manager answers";
      finish(
          Objects.requireNonNullElse(
              leaderless, new Refused(summary + " (last tried " + failure + ")")));
    }

    private void finish(Reply reply) {
      isFinished = true;
      endAttempt.run();
      then.accept(reply);
    }
  }
}
