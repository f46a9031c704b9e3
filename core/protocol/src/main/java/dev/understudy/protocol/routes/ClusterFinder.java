package dev.understudy.protocol.routes;

import dev.understudy.env.Address;
import dev.understudy.env.Environment;
import dev.understudy.env.Timer;
import dev.understudy.protocol.wire.Channel;
import dev.understudy.protocol.wire.Hello;
import dev.understudy.protocol.wire.Switchboard;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Finds out which cluster a list of managers stands for. An address can pass to another cluster's
 * manager, so the first to answer is not believed. It is the cluster that answers at most of the
 * addresses or, if too few answer, the only one whose own list of managers has most of them.
 */
public final class ClusterFinder {
  /** How long a silent address keeps a minority from being believed. */
  private static final long SILENCE_NANOS = 1_000_000_000;

  private static final long FIRST_PAUSE_NANOS = 50_000_000;
  private static final long LONGEST_PAUSE_NANOS = 500_000_000;
  private static final long LONGEST_PATIENCE_NANOS = 8_000_000_000L;

  private final Environment env;
  private final Switchboard switchboard;
  private final List<Question> questions;
  private final LongConsumer then;

  /**
   * Starts asking, and goes on until it knows or is closed.
   *
   * @param switchboard one that demands no cluster yet
   * @param then takes the cluster's id, once
   */
  public ClusterFinder(
      Environment env, Switchboard switchboard, List<Address> managers, LongConsumer then) {
    this.env = env;
    this.switchboard = switchboard;
    this.then = then;
    questions = managers.stream().distinct().map(Question::new).toList();
    questions.forEach(Question::ask);
  }

  /** Why it does not know yet. */
  public String problem() {
    String each = questions.stream().map(Question::toString).collect(Collectors.joining("; "));
    return questions.stream().allMatch(question -> question.cluster == 0)
        ? each
        : "too few of these managers agree on which cluster is meant; give its current managers,"
            + " or its id (ID@HOST:PORT,...): "
            + each;
  }

  public void close() {
    questions.forEach(Question::hangUp);
  }

  private void decide(long candidate) {
    if (candidate != 0
        && isMost(questions.stream().filter(each -> each.cluster == candidate).count())) {
      finish(candidate);
    } else if (questions.stream().allMatch(each -> each.hadItsChance)) {
      long[] claimants =
          questions.stream()
              .filter(each -> each.claimsTheList)
              .mapToLong(each -> each.cluster)
              .distinct()
              .toArray();
      if (claimants.length == 1) {
        env.reached("a minority of the managers names the cluster");
        finish(claimants[0]);
      }
    }
  }

  private boolean isMost(long addresses) {
    return 2 * addresses > questions.size();
  }

  private void finish(long cluster) {
    close();
    then.accept(cluster);
  }

  /** Asks one address, again and again. */
  private final class Question implements Channel.Handler<RouteMessage> {
    private final Address address;
    private @Nullable Channel<RouteMessage> channel;
    private Timer timer = () -> {};
    private long patienceNanos = SILENCE_NANOS;
    private long pauseNanos = FIRST_PAUSE_NANOS;
    private String finding = "no answer";
    private boolean hadItsChance;
    private boolean claimsTheList;

    /** The cluster that last answered there, or 0. */
    private long cluster;

    Question(Address address) {
      this.address = address;
    }

    void ask() {
      channel = switchboard.connect(address, Hello.Purpose.ROUTES, RouteMessage.CODEC, this);
      channel.send(new RouteMessage.AskManagers());
      timer = env.schedule(patienceNanos, this::onSilence);
    }

    private void onSilence() {
      patienceNanos = Math.min(LONGEST_PATIENCE_NANOS, 2 * patienceNanos);
      end("no answer");
    }

    @Override
    public void onOpen(Channel<RouteMessage> from, Hello hello) {
      claimsTheList &= cluster == hello.cluster();
      cluster = hello.cluster();
      if (cluster == 0) {
        end("it is in no cluster yet");
      } else {
        decide(cluster);
      }
    }

    @Override
    public void onMessage(Channel<RouteMessage> from, RouteMessage message) {
      claimsTheList =
          message instanceof RouteMessage.Managers own
              && isMost(
                  questions.stream()
                      .filter(each -> own.addresses().contains(each.address))
                      .count());
      end("it is in cluster %016x".formatted(cluster));
    }

    @Override
    public void onClosed(Channel<RouteMessage> from, Channel.Ending ending, String reason) {
      end(reason);
    }

    private void end(String found) {
      hangUp();
      finding = found;
      hadItsChance = true;
      timer = env.schedule(pauseNanos, this::ask);
      pauseNanos = Math.min(LONGEST_PAUSE_NANOS, pauseNanos + FIRST_PAUSE_NANOS);
      decide(cluster);
    }

    void hangUp() {
      timer.cancel();
      if (channel != null) {
        channel.close();
      }
    }

    @Override
    public String toString() {
      return "manager " + address + ": " + finding;
    }
  }
}
