package dev.understudy.process.options;

import dev.understudy.env.Identity;
import dev.understudy.env.Rights;
import dev.understudy.runtime.Security;
import dev.understudy.runtime.Tls;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that protect connections. */
public final class SecurityOptions {
  @Option(
      names = "--tls",
      paramLabel = "DIR",
      description = "Use mutual TLS, with keys from `understudy keys`.")
  private @Nullable Path keys;

  @Option(names = "--insecure", description = "Allow listening beyond loopback without TLS.")
  private boolean insecure;

  /** Loads the keys of a role, if TLS is on. */
  public Security security(Rights role) {
    boolean usesOperators = role == Rights.CLIENT && !hasPair("client") && hasPair("operator");
    return security(Identity.any(usesOperators ? Rights.OPERATOR : role));
  }

  private boolean hasPair(String name) {
    return keys != null && Files.exists(keys.resolve(name + ".pem"));
  }

  /** Loads the keys of one node or manager, if TLS is on. */
  public Security security(Identity process) {
    return new Security(keys == null ? null : Tls.load(keys, process), insecure);
  }

  /** The same options, for a process that this one starts. */
  public List<String> arguments() {
    List<String> arguments = new ArrayList<>();
    if (keys != null) {
      arguments.add("--tls=" + keys.toAbsolutePath());
    }
    if (insecure) {
      arguments.add("--insecure");
    }
    return arguments;
  }
}
