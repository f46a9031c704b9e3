package dev.understudy.process.recording;

import dev.understudy.env.Environment;
import dev.understudy.manager.ManagerOptions;
import dev.understudy.node.NodeOptions;
import dev.understudy.process.ManagerRole;
import dev.understudy.process.NodeRole;
import dev.understudy.process.ProcessRole;
import dev.understudy.protocol.Observer;
import dev.understudy.service.Service;
import dev.understudy.state.DiskStore;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What is to run on a loop: a manager, or a node with its service. */
public record Program(Setup setup, @Nullable Service service) {
  public static Program of(ManagerOptions options) {
    return new Program(new Setup(null, 0, new byte[0], "", options), null);
  }

  public static Program of(
      NodeOptions options, Service service, int diskWorkers, String description) {
    return new Program(
        new Setup(options, diskWorkers, service.schema(), description, null), service);
  }

  /** Without an observer, the role counts for its metrics. */
  public ProcessRole start(Environment env, @Nullable Observer observer) {
    NodeOptions node = setup.node();
    return node == null
        ? new ManagerRole(env, Objects.requireNonNull(setup.manager()), observer)
        : new NodeRole(
            env,
            node,
            Objects.requireNonNull(service),
            setup.diskWorkers() == 0 ? null : new DiskStore(setup.diskWorkers()),
            setup.description(),
            observer);
  }
}
