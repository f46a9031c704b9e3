package dev.understudy.node.session;

import dev.understudy.env.Address;
import dev.understudy.env.Environment;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.routes.ClusterFinder;
import dev.understudy.protocol.wire.Switchboard;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Keeps a blank node out of another cluster, whose leader has come by one of the addresses. */
final class FirstJoin {
  private static final long COMPLAIN_AFTER_NANOS = 5_000_000_000L;

  private final Environment env;
  private final List<Address> managers;
  private final ManagerGroup group;
  private final Runnable onFound;
  private @Nullable ClusterFinder finder;
  private long found;

  /** The callback runs when an invitation that was not taken may be worth another try. */
  FirstJoin(Environment env, List<Address> managers, ManagerGroup group, Runnable onFound) {
    this.env = env;
    this.managers = managers;
    this.group = group;
    this.onFound = onFound;
  }

  boolean mayJoin(long cluster) {
    // The greetings mostly settle it, which spares a starting fleet a second set of connections.
    long greeted =
        group.all().stream()
            .filter(link -> link.cluster() == cluster && managers.contains(link.address))
            .count();
    if (found == cluster || 2 * greeted > managers.size()) {
      if (finder != null) {
        finder.close();
      }
      found = cluster;
    } else if (finder == null) {
      find();
    }
    return found == cluster;
  }

  private void find() {
    ClusterFinder asking =
        new ClusterFinder(
            env,
            new Switchboard(env, 0, Member.NOBODY),
            managers,
            cluster -> {
              found = cluster;
              onFound.run();
            });
    finder = asking;
    env.schedule(
        COMPLAIN_AFTER_NANOS,
        () -> {
          if (found == 0) {
            env.log(Environment.Level.WARN, "this node is in no cluster yet: " + asking.problem());
          }
        });
  }
}
