package dev.understudy.process.code;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import javax.management.JMException;
import javax.management.MBeanServer;
import javax.management.ObjectInstance;
import javax.management.ObjectName;
import org.jspecify.annotations.Nullable;

/**
 * Gives an MBean's name to the newest of the service's classes that ask for it. A process may load
 * those several times, and their code cannot know that it has taken the name already.
 */
public final class MBeanNames {
  /** By the {@link LeashedLoader#rank} of its holder. */
  private static final Map<Name, Long> HELD = new ConcurrentHashMap<>();

  private record Name(MBeanServer server, ObjectName name) {}

  private MBeanNames() {}

  /** Stands in for {@link MBeanServer#registerMBean}. Only rewritten classes call it. */
  public static ObjectInstance register(MBeanServer server, Object bean, @Nullable ObjectName name)
      throws JMException {
    Class<?> caller =
        StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE).getCallerClass();
    long rank = ((LeashedLoader) caller.getClassLoader()).rank;
    HELD.keySet().removeIf(each -> !each.server.isRegistered(each.name));
    long holder = name == null ? rank : HELD.getOrDefault(new Name(server, name), rank);
    if (holder > rank) {
      return server.getObjectInstance(name);
    } else if (holder < rank) {
      server.unregisterMBean(name);
    }
    ObjectInstance registered = server.registerMBean(bean, name);
    HELD.put(new Name(server, registered.getObjectName()), rank);
    return registered;
  }
}
