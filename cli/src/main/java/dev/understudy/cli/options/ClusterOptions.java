package dev.understudy.cli.options;

import dev.understudy.cli.support.Operations;
import dev.understudy.client.ClientSettings;
import dev.understudy.env.Address;
import dev.understudy.env.Rights;
import dev.understudy.process.options.SecurityOptions;
import dev.understudy.runtime.Security;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that say how to reach a running cluster. */
public final class ClusterOptions {
  @Option(
      names = "--cluster",
      required = true,
      paramLabel = "ADDRESS",
      description = "The managers, as HOST:PORT,HOST:PORT,...")
  private String address = "";

  @Option(
      names = "--cluster-id",
      paramLabel = "ID",
      description = "Talk only to the cluster with this id, as `status` shows it.")
  private @Nullable String id;

  @Mixin private SecurityOptions security = new SecurityOptions();

  public String address() {
    return address;
  }

  public List<Address> managers() {
    return Address.parseAll(address);
  }

  public Security security(Rights role) {
    return security.security(role);
  }

  public Operations operations() {
    return new Operations(managers(), clusterId(), security(Rights.OPERATOR));
  }

  public ClientSettings clientSettings() {
    return id == null ? ClientSettings.DEFAULTS : ClientSettings.DEFAULTS.withCluster(id);
  }

  private long clusterId() {
    return clientSettings().cluster();
  }
}
